//go:build external

package compatibility

import (
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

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
