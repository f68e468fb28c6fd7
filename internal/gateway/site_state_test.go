package gateway

import (
	"testing"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func newLinkedState(source, target, primary kv.ClusterName, mode replication.Mode) *replication.Control {
	return &replication.Control{
		Configuration: replication.Configuration{Epoch: 7, Primary: primary, Mode: mode},
		Link: replication.Link{
			State:   replication.LinkFollowing,
			Members: []replication.Member{{Name: source, Instance: 1}, {Name: target}},
		},
	}
}

func newAnsweringView(name kv.ClusterName) cluster.View {
	return cluster.View{Nodes: []cluster.NodeView{{Status: &replication.Status{Cluster: name, Instance: 1}}}}
}

func TestGatewayWithAnEarlierPlanReportsThePresentTarget(t *testing.T) {
	planned := plan.Site{Source: plan.Cluster{Name: "a"}, Target: plan.Cluster{Name: "b"}}
	second := newLinkedState("b", "c", "c", replication.ModeSync)
	for name, test := range map[string]struct {
		state    *replication.Control
		reached  []kv.ClusterName
		expected bool
	}{
		"the present source":        {second, []kv.ClusterName{"b"}, false},
		"both":                      {second, []kv.ClusterName{"b", "c"}, false},
		"the present target":        {second, []kv.ClusterName{"c"}, true},
		"it and the retired source": {second, []kv.ClusterName{"a", "c"}, true},
		"no state":                  {nil, []kv.ClusterName{"b"}, true},
	} {
		var views []cluster.View
		for _, reached := range test.reached {
			views = append(views, newAnsweringView(reached))
		}
		if actual := reachesOnlyTarget(planned, test.state, views); actual != test.expected {
			t.Errorf("%s: reachesOnlyTarget returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestGatewayListsItsPlannedSourceOnlyWhileTheSiteHasIt(t *testing.T) {
	for name, test := range map[string]struct {
		state    *replication.Control
		expected bool
	}{
		"migrating":                 {newLinkedState("a", "b", "b", replication.ModeSync), false},
		"cancelled":                 {newLinkedState("a", "b", "a", replication.ModeStandalone), false},
		"retired to another target": {newLinkedState("a", "c", "c", replication.ModeStandalone), true},
		"next migration":            {newLinkedState("b", "c", "b", replication.ModeAsync), true},
		"no state":                  {nil, true},
	} {
		if actual := isSourceDropped("a", test.state, newAnsweringView("a"), "b"); actual != test.expected {
			t.Errorf("%s: isSourceDropped returned %t, expected %t", name, actual, test.expected)
		}
	}
}
