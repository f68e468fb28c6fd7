package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// newObservation has the members n1, n2 and so on with roles. All of them run, and so does the new node n9.
func newObservation(roles ...replication.NodeRole) observation {
	status := &replication.Status{Cluster: "old", Node: "n1", Version: "v1", UnixMicroseconds: 1000e6}
	status.Control = replication.Control{
		Phase: replication.PhaseReady, FeatureVersion: version.Version4,
		Configuration: replication.Configuration{Epoch: 1, Primary: "old", Mode: replication.ModeStandalone},
	}
	added := &replication.Status{Node: "n9"}
	added.Membership.Members = []replication.RaftMember{{Name: "n9", PeerAddress: "peer9"}}
	o := observation{current: status, nodes: []cluster.NodeView{{Address: "client9", Status: added}}}
	for index, role := range roles {
		member := replication.RaftMember{
			Name: fmt.Sprint("n", index+1), PeerAddress: fmt.Sprint("peer", index+1), Role: role,
		}
		status.Membership.Members, status.ConnectedPeers = append(status.Membership.Members, member),
			append(status.ConnectedPeers, member.Name)
		own := &replication.Status{Node: member.Name, Membership: status.Membership}
		o.nodes = append(o.nodes, cluster.NodeView{Address: fmt.Sprint("client", index+1), Status: own})
	}
	return o
}

func TestStepsContinueFromTheMembership(t *testing.T) {
	const voter, learner, leaving, removed = replication.NodeVoter, replication.NodeLearner, replication.NodeLeaving,
		replication.NodeRemoved
	replace := Request{Added: []string{"n4"}, Removed: []string{"n2"}}
	inMigration := func(o *observation) { o.current.Control.Configuration.Mode = replication.ModeAsync }
	for _, test := range []struct {
		roles    []replication.NodeRole
		request  Request
		modify   func(*observation)
		expected string
	}{
		{[]replication.NodeRole{voter, voter, voter}, Request{Added: []string{"n9"}}, nil,
			"add n9 as a learner, make n9 a voter."},
		{[]replication.NodeRole{voter, voter, voter, learner}, replace, nil, "make n4 a voter, drain n2, remove n2."},
		{[]replication.NodeRole{voter, voter}, Request{Removed: []string{"n2"}}, nil, "drain n2, remove n2."},
		{[]replication.NodeRole{voter, voter}, Request{Removed: []string{"n2", "n1"}}, nil, "without n1 the cluster"},
		{[]replication.NodeRole{voter, voter, voter}, Request{Removed: []string{"n2"}}, nil, "without n2 the cluster"},
		{[]replication.NodeRole{voter, leaving, voter, voter}, replace, nil, "remove n2."},
		{[]replication.NodeRole{voter, removed, voter, voter}, replace, inMigration, "."},
		{[]replication.NodeRole{voter, voter, voter, learner}, Request{Removed: []string{"n4"}}, inMigration,
			"drain n4, remove n4."},
		{[]replication.NodeRole{voter, voter, voter, learner}, replace, inMigration,
			"cluster old cannot change its members: it is in a migration"},
		{[]replication.NodeRole{voter, voter, voter}, replace, nil, "no endpoint answers as node n4"},
		{[]replication.NodeRole{voter, voter, voter}, Request{Removed: []string{"n7"}}, nil,
			`"n7" is not among the members`},
		{[]replication.NodeRole{voter, voter, voter, removed}, replace, nil, "member n4 is removed"},
		{
			[]replication.NodeRole{voter, voter, voter, voter}, Request{Removed: []string{"n2"}},
			func(o *observation) {
				o.current.Control.FeatureVersion = version.Version3
			}, "cluster old cannot change its members: it is at feature version 3",
		},
		{
			[]replication.NodeRole{voter, voter, voter}, Request{Added: []string{"n9"}},
			func(o *observation) { o.nodes = o.nodes[:2] }, "no endpoint answers as node n2, which runs",
		},
		{
			[]replication.NodeRole{voter, voter, voter, voter, voter}, Request{Removed: []string{"n2"}},
			func(o *observation) {
				o.current.ConnectedPeers = []string{"n2", "n3"}
			}, "the voters n1, n3, n4, n5 would have no quorum without n4 and n5",
		},
	} {
		o := newObservation(test.roles...)
		if test.modify != nil {
			test.modify(&o)
		}
		steps, members, err := o.planSteps(test.request)
		actual := strings.Join(o.describeResult(members, steps).Steps, ", ") + "."
		if err != nil {
			actual = err.Error()
		}
		if !strings.HasPrefix(actual, test.expected) {
			t.Errorf("the request %+v with the roles %v gave %q, expected %q", test.request, test.roles, actual,
				test.expected)
		}
	}
}

func TestTopologyListsTheVotersAndKeepsTheRest(t *testing.T) {
	o := newObservation(replication.NodeVoter, replication.NodeLeaving, replication.NodeVoter, replication.NodeLearner)
	o.current.Membership.IsChanged = true
	o.current.Control.Topology = kv.Topology{Version: 2000, Gateways: []kv.Server{{Name: "g", Address: "gateway"}},
		Clusters: []kv.ClusterTopology{
			{Name: "old", Protocol: "v1",
				Nodes: []kv.Server{{Name: "n1", Address: "alias1"}, {Name: "n2", Address: "alias2"}}},
		}}
	next := o.getNextTopology()
	expected := []kv.Server{{Name: "n1", Address: "alias1"}, {Name: "n3", Address: "client3"}}
	if !slices.Equal(next.ListNodes("old"), expected) || next.Version != 2001 || len(next.Gateways) != 1 ||
		next.IsNodesOnly {
		t.Errorf("the topology is %+v, expected version 2001 with the gateway and the nodes %v", next, expected)
	}
	o.current.Control.Topology = *next
	if o.getNextTopology() != nil {
		t.Error("a current topology is published again")
	}
}

func TestTopologyVersionIgnoresOneWrongClock(t *testing.T) {
	o := newObservation(replication.NodeVoter, replication.NodeVoter, replication.NodeVoter)
	o.current.Membership.IsChanged = true
	for _, node := range o.nodes {
		node.Status.UnixMicroseconds = 1000e6
	}
	o.current.UnixMicroseconds = 9000e6
	if version := o.getNextTopology().Version; version != 1000 {
		t.Errorf("the topology has version %d, expected 1000", version)
	}
}

func TestFirstChangeIsPrecededByATopology(t *testing.T) {
	o := newObservation(replication.NodeVoter, replication.NodeVoter, replication.NodeVoter, replication.NodeVoter)
	next := o.getNextTopology()
	if next == nil || len(next.ListNodes("old")) != 4 || !next.IsNodesOnly {
		t.Fatalf("the topology is %+v, expected one with only the 4 voters", next)
	}
	o.current.Control.Topology.Clusters = []kv.ClusterTopology{{Name: "old", Nodes: next.ListNodes("old")[:3]}}
	if next := o.getNextTopology(); next != nil {
		t.Errorf("the topology is %+v, expected the orchestrator's to stay", next)
	}
}
