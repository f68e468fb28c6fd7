package cluster

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestOldStatusFencesOnlyAStandalonePrimaryBesideAnUnresponsiveCluster(t *testing.T) {
	newNode := func(epoch replication.Epoch, mode replication.Mode, age time.Duration) NodeView {
		control := replication.Control{
			Phase:         replication.PhaseReady,
			Configuration: replication.Configuration{Epoch: epoch, Primary: "old", Mode: mode},
		}
		return NodeView{Age: age, Status: &replication.Status{Cluster: "old", Leader: "n1", Control: control}}
	}
	stopped, restored := newNode(4, replication.ModeAsync, time.Minute), newNode(2, replication.ModeAsync, 0)
	for _, mode := range []replication.Mode{replication.ModeStandalone, replication.ModeAsync} {
		for _, witnesses := range [][]NodeView{{stopped}, {stopped, restored}} {
			fence := findFence(View{Nodes: witnesses},
				View{Nodes: []NodeView{newNode(2, mode, 0)}})
			if expected := mode == replication.ModeStandalone && len(witnesses) == 1; (fence != nil) != expected {
				t.Errorf("%s primary and %d witnesses: the fence is %+v, expected one: %t", mode, len(witnesses), fence,
					expected)
			}
		}
	}
}

func TestEmptiedMinorityDoesNotPreventAFence(t *testing.T) {
	newNode := func(epoch replication.Epoch, age time.Duration) NodeView {
		control := replication.Control{
			Phase: replication.PhaseReady, Configuration: replication.Configuration{Epoch: epoch, Primary: "old"},
		}
		return NodeView{Age: age, Status: &replication.Status{Cluster: "old", Leader: "n1", Control: control}}
	}
	stopped, emptied := newNode(4, time.Minute), NodeView{Status: &replication.Status{Recovering: true}}
	connected := NodeView{Status: &replication.Status{Recovering: true, ConnectedPeers: []string{"n2"}}}
	for index, witnesses := range [][]NodeView{
		{stopped, stopped, emptied}, {stopped, emptied, emptied}, {stopped, stopped, connected},
	} {
		fence := findFence(View{Nodes: witnesses}, View{Nodes: []NodeView{newNode(1, 0)}})
		if expected := index == 0; (fence != nil) != expected {
			t.Errorf("case %d: the fence is %+v, expected one: %t", index, fence, expected)
		}
	}
}

// The whole site has been reverted to before its migration, and the source answers before the target. These are also
// the views of a source that was reverted alone, which must be fenced.
func TestKnownIssueOldStatusFencesTheSourceOfARevertedSite(t *testing.T) {
	newView := func(name kv.ClusterName, epoch replication.Epoch, age time.Duration) View {
		control := replication.Control{
			Phase: replication.PhaseReady, Configuration: replication.Configuration{Epoch: epoch, Primary: name},
		}
		return View{Nodes: []NodeView{
			{Age: age, Status: &replication.Status{Cluster: name, Leader: "n1", Control: control}},
		}}
	}
	fence := findFence(newView("new", 4, time.Minute), newView("old", 1, 0))
	testsupport.ExpectFailure(t, "bug-reverted-site-is-fenced", fence != nil, "the site's only primary is fenced")
}
