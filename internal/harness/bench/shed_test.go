package bench

import (
	"maps"
	"testing"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestShedCountsAddUpAcrossNodesAndRestarts(t *testing.T) {
	newNode := func(address string, shedCount int64) cluster.NodeView {
		return cluster.NodeView{
			Address: address, Status: &replication.Status{
				Groups: []replication.GroupClients{{Group: "greedy", ShedCount: shedCount}, {Group: "light"}},
			},
		}
	}
	var counter shedCounter
	for _, shedCount := range []int64{5, 5, 9, 2} {
		counter.recordView(cluster.View{
			Nodes: []cluster.NodeView{newNode("restarted", shedCount), newNode("steady", 100), {Address: "down"}},
		})
	}
	if expected := map[string]int64{"greedy": 111, "light": 0}; !maps.Equal(counter.totals, expected) {
		t.Errorf("the totals are %v, expected %v", counter.totals, expected)
	}
}
