//go:build external

package compatibility

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestEtcd3ThroughMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	node := startProgram(t, "node",
		append([]string{"testdata/etcd3_load.js", testsite.FindTool(t, "etcd3/node_modules")}, s.listEndpoints()...)...)
	s.migrateUnderLoad(newCompactor(t, newEtcdClient(t, clientv3.Config{Endpoints: s.listEndpoints()})),
		load{name: "npm etcd3", countRounds: func() (int, error) { return len(node.getOutput()), node.checkRunning() }})

	testsupport.RequireNoError(t, node.Stdin.Close())
	select {
	case <-node.Exited():
	case <-time.After(waitTimeout):
		t.Fatal("the idle watch delivered no event")
	}
	if !slices.Contains(node.getOutput(), "done") {
		t.Fatal(node.checkRunning())
	}
}

// The client has the hosts of TestEtcd3ThroughMigration after its last step, but none of that test's settings.
func TestKnownIssueStoppedHostsFailADefaultNpmClient(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	stopped, release, err := testbed.ReserveAddresses(len(s.Source.Endpoints))
	testsupport.RequireNoError(t, err)
	t.Cleanup(release)
	arguments := []string{"testdata/etcd3_stopped_hosts.js", testsite.FindTool(t, "etcd3/node_modules")}
	node := startProgram(t, "node", slices.Concat(arguments, stopped, s.ListGateways())...)
	node.waitForLines(t, 2)
	var failedReadCount, missingWatchCount int
	_, err = fmt.Sscan(strings.Join(node.getOutput(), " "), &failedReadCount, &missingWatchCount)
	testsupport.RequireNoError(t, err)
	testsupport.ExpectFailure(t, "bug-stock-client-timers", failedReadCount+missingWatchCount > 0,
		"%d reads failed, and %d watches were not created within 2 s", failedReadCount, missingWatchCount)
}
