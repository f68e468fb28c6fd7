package etcd

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// warnsOfCompaction inspects a member with the JSON strings arguments on its command line.
func warnsOfCompaction(t *testing.T, arguments string) bool {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte(`{"cmdline": [` + arguments + `]}`))
	}))
	t.Cleanup(server.Close)
	i := inspection{Connections: &Connections{}}
	i.httpClients[protocol.Target] = newHTTPClient(plan.TLSFiles{}, network.DialTCP)
	i.members[protocol.Target] = []inspectedMember{{member: &member{address: server.Listener.Addr().String()}}}
	i.checkCompaction(t.Context(), protocol.Target)
	if len(i.findings) != 1 || i.findings[0].Remedy != "" {
		t.Fatalf("the findings are %+v, expected one that does not fail", i.findings)
	}
	return i.findings[0].IsWarning
}

const listenArguments = `"etcd", "--listen-client-urls", "http://127.0.0.1:2379"`

func TestInspectionPassesNoConfigurationThatItCannotRead(t *testing.T) {
	for arguments, expected := range map[string]bool{
		`"etcd"`: true, listenArguments + `, "--config-file", "etcd.yaml"`: true,
		listenArguments + `, "--auto-compaction-retention=0"`: false,
	} {
		if actual := warnsOfCompaction(t, arguments); actual != expected {
			t.Errorf("with the command line %s the warning is %t, expected %t", arguments, actual, expected)
		}
	}
}

func TestKnownIssueInspectionMissesAVariableBesideFlags(t *testing.T) {
	testsupport.ExpectFailure(t, "bug-preflight-passes-what-it-cannot-see", !warnsOfCompaction(t, listenArguments),
		"a member whose environment can enable automatic compaction passes")
}

func TestInspectionComparesTheSourcesRequestLimitWithTheGateways(t *testing.T) {
	for limit, expectedCount := range map[int64]int{kv.MaxRequestBytes: 0, kv.MaxRequestBytes + 1: 1} {
		var i inspection
		i.members[protocol.Source] = []inspectedMember{{member: &member{}, limits: memberLimits{requestBytes: limit}}}
		i.checkGatewayLimit()
		if len(i.findings) != expectedCount ||
			expectedCount > 0 && !strings.Contains(i.findings[0].Message, "gateway") {
			t.Errorf("the limit %d has the findings %+v, expected %d", limit, i.findings, expectedCount)
		}
	}
}
