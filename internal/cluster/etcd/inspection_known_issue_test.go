package etcd

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueInspectionPassesAConfigurationFileUnread(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte(`{"cmdline": ["etcd", "--config-file", "automatic-compaction.yaml"]}`))
	}))
	t.Cleanup(server.Close)
	i := inspection{Connections: &Connections{}}
	i.httpClients[protocol.Target] = newHTTPClient(plan.TLSFiles{}, network.DialTCP)
	i.members[protocol.Target] = []inspectedMember{{member: &member{address: server.Listener.Addr().String()}}}
	i.checkCompaction(t.Context(), protocol.Target)
	testsupport.ExpectFailure(t, "known-issue-tests",
		len(i.findings) == 1 && i.findings[0].Remedy == "" && !i.findings[0].IsWarning,
		"a member whose file can enable automatic compaction has the findings %+v", i.findings)
}
