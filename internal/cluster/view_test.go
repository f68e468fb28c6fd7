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

func TestViewListsChangedVotersUnlessItUsesAliases(t *testing.T) {
	leader := &replication.Status{Cluster: "old", Node: "n1", IsLeader: true}
	leader.Membership = replication.Membership{IsChanged: true, Members: []replication.RaftMember{
		{Name: "n1"}, {Name: "n2", Role: replication.NodeRemoved}, {Name: "n3"},
	}}
	leader.Control.Topology.Clusters = []replication.ClusterTopology{
		{Name: "old", Nodes: []replication.Server{{Name: "n1", Address: "a1"}, {Name: "n3", Address: "a3"}}},
	}
	for addresses, expectedCount := range map[[2]string]int{{"a1", "a2"}: 2, {"a1", "a3"}: 0, {"alias", "a2"}: 0} {
		view := View{Nodes: []NodeView{{Address: addresses[0], Status: leader}, {Address: addresses[1]}}}
		if actual := view.ListChangedVoters(); len(actual) != expectedCount {
			t.Errorf("a view of %q lists the voters %q, expected %d", addresses, actual, expectedCount)
		}
	}
}
