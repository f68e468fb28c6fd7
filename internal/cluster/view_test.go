package cluster

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestLatestStatusIsTheLeadersOrTheMostAdvancedFollowers(t *testing.T) {
	newStatus := func(node, leader string, term uint64, sequence replication.Sequence) NodeView {
		return NodeView{
			Status: &replication.Status{
				Node: node, Leader: leader, IsLeader: node == leader, Term: term,
				Position: replication.Position{Sequence: sequence},
			},
		}
	}
	for expected, nodes := range map[string][]NodeView{
		"leader": {newStatus("leader", "leader", 1, 1), newStatus("follower", "leader", 1, 2)},
		"advanced": {
			newStatus("behind", "leader", 1, 1), newStatus("advanced", "leader", 1, 2), newStatus("isolated", "", 1, 3),
		},
		"current": {newStatus("deposed", "deposed", 1, 1), newStatus("current", "leader", 2, 1)},
		"":        {newStatus("isolated", "", 1, 1)},
	} {
		for range 2 {
			if latest, found := (View{nodes}).GetLatest(); found != (expected != "") ||
				found && latest.Node != expected {
				t.Errorf("the latest status is %+v, expected that of %q", latest, expected)
			}
			slices.Reverse(nodes)
		}
	}
}
