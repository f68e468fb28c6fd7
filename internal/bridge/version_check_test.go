package bridge

import (
	"testing"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestOnlyANewerClusterOfTheSiteStopsTheProcess(t *testing.T) {
	newNode := func(keyspace kv.KeyspaceID, featureVersion version.Number) cluster.NodeView {
		return cluster.NodeView{Status: &replication.Status{Control: replication.Control{
			Phase: replication.PhaseReady, Link: replication.Link{Keyspace: keyspace}, FeatureVersion: featureVersion,
		}}}
	}
	own, upgraded, foreign := newNode(1, version.Current), newNode(1, version.Current+1), newNode(2, version.Current+1)
	check := versionCheck{supported: map[kv.KeyspaceID]bool{}}
	for index, step := range []struct {
		nodes     []cluster.NodeView
		isStopped bool
	}{
		{[]cluster.NodeView{upgraded}, true}, {[]cluster.NodeView{foreign, own}, false},
		{[]cluster.NodeView{foreign}, false}, {[]cluster.NodeView{foreign, upgraded}, true},
	} {
		if err := check.checkNodes(step.nodes); (err != nil) != step.isStopped {
			t.Errorf("step %d returned %v, expected isStopped = %t", index, err, step.isStopped)
		}
	}
}
