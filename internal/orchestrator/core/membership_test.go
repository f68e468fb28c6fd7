package core

import (
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// observeChangedCluster has replaced n3 by n4. Each node's address is its name, and the topology lists the nodes
// listed.
func observeChangedCluster(planned, answering, listed string, lastRole replication.NodeRole) *observedCluster {
	status := replication.Status{Cluster: "old", Version: "v1", Leader: "n1",
		Membership: replication.Membership{IsChanged: true, Members: []replication.RaftMember{
			{Name: "n1"}, {Name: "n2"}, {Name: "n3", Role: replication.NodeRemoved}, {Name: "n4", Role: lastRole},
		}}}
	described := replication.ClusterTopology{Name: "old"}
	for _, name := range strings.Fields(listed) {
		described.Nodes = append(described.Nodes, replication.Server{Name: name, Address: name})
	}
	status.Control.Topology.Clusters = []replication.ClusterTopology{described}
	var views []NodeView
	for _, name := range strings.Fields(planned) {
		view := NodeView{Address: name}
		status.Node = name
		if strings.Contains(answering, name) {
			view.Status = new(status)
		}
		views = append(views, view)
	}
	return summarizeCluster(plan.Cluster{Name: "old", Version: codec.V1, Endpoints: strings.Fields(planned)},
		RoleSource, views)
}

func TestPlanMustListTheVotersOfAChangedCluster(t *testing.T) {
	for _, test := range []struct {
		planned, answering, listed string
		lastRole                   replication.NodeRole
		passes                     bool
	}{
		{"n1 n2 n4", "n1 n2 n4", "n1 n2 n4", replication.NodeVoter, true},
		{"n1 n2 n4", "n1 n4", "n1 n4", replication.NodeVoter, true},
		{"n1 n2 n3", "n1 n2", "n1 n2 n4", replication.NodeVoter, false},
		{"n1 n2 n3", "n1 n2 n3", "n1 n2", replication.NodeVoter, false},
		{"n1 n2 n3 n4", "n1 n2 n4", "n1 n2 n4", replication.NodeVoter, false},
		{"n1 n2", "n1 n2", "n1 n2", replication.NodeLearner, false},
	} {
		if failed := observeChangedCluster(test.planned, test.answering, test.listed,
			test.lastRole).checkMembership(); (failed == nil) != test.passes {
			t.Errorf("the gate for %+v gave %v", test, failed)
		}
	}
}

func TestEarlierPlanDoesNotUndoTheTopologyOfAChange(t *testing.T) {
	observed := observeChangedCluster("n1 n2 n3", "n1 n2", "n1 n2 n4", replication.NodeVoter)
	described := observed.describeTopology(&observed.latest.Control.Topology)
	if actual := described.ListAddresses(); !slices.Equal(actual, []string{"n1", "n2", "n4"}) {
		t.Errorf("the topology lists %q, expected the voters", actual)
	}
}

// A restarted node reports the membership that it had stored, which may precede the end of a change.
func TestMembershipOfAClusterWithoutALeaderIsNotJudged(t *testing.T) {
	observed := observeChangedCluster("n1 n2 n4", "n1 n2 n4", "n1 n2 n4", replication.NodeLearner)
	for _, status := range observed.recent {
		status.Leader, status.Recovering = "", true
	}
	observed = summarizeCluster(observed.Cluster, RoleSource, observed.views)
	if failed := observed.checkMembership(); failed != nil || observed.checkHealth() == nil {
		t.Errorf("the membership gate gave %v and the health gate %v, expected only the latter to fail", failed,
			observed.checkHealth())
	}
}
