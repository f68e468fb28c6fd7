package orchestrator

import (
	"testing"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// fixedCluster speaks neither of our protocols.
type fixedCluster struct {
	Cluster
	status *replication.Status
}

func (c fixedCluster) GetView() cluster.View {
	return cluster.View{Nodes: []cluster.NodeView{{Status: c.status}}}
}

func TestObserverReportsTheClustersOfItsOpener(t *testing.T) {
	site := plan.Site{Source: plan.Cluster{Name: "old"}, Target: plan.Cluster{Name: "new"}}
	observation := newObserverWithOpener(site, func(planned plan.Cluster) Cluster {
		return fixedCluster{status: &replication.Status{Cluster: planned.Name}}
	}).GetObservation()
	source, target := observation[core.RoleSource][0].Status.Cluster, observation[core.RoleTarget][0].Status.Cluster
	if source != "old" || target != "new" {
		t.Errorf("the observation has source %q and target %q, expected old and new", source, target)
	}
}
