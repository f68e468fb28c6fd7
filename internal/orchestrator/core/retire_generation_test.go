package core

import (
	"testing"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// A deposed leader that resumes after the retire's decision takes that epoch for a lost one, and raises the
// orchestrator generation.
func TestRetireReconcilesALaterGenerationOnlyWhileItsCleanupIsPending(t *testing.T) {
	retired := replication.Configuration{Epoch: 6, Primary: "target", Mode: replication.ModeStandalone}
	for _, c := range []struct {
		name        string
		generation  replication.Generation
		preparation replication.Preparation
		operation   *Operation
		expected    bool
	}{
		{"later generation in the cleanup", 2, replication.PreparationPartial, &Operation{}, true},
		{"own generation", 1, replication.PreparationPartial, &Operation{}, false},
		{"after the cleanup", 2, replication.PreparationNone, &Operation{}, false},
		{"preparation of the next migration", 2, replication.PreparationPartial, nil, false},
	} {
		status := &replication.Status{Cluster: "target"}
		status.Control.Phase, status.Control.Configuration = replication.PhaseReady, retired
		status.Control.Link.Keyspace, status.Control.Generation, status.Adapter.Preparation = 7, c.generation,
			c.preparation
		observed := &observedSite{
			record: Record{
				Transition: replication.Transition{To: retired}, Applied: true, Generation: 1, Keyspace: 7,
				Operation: c.operation,
			},
			configuration: retired,
			source: &observedCluster{
				Cluster: plan.Cluster{Name: "source"}, role: RoleSource, latest: &replication.Status{},
			},
			target: &observedCluster{Cluster: plan.Cluster{Name: "target"}, role: RoleTarget, latest: status},
		}
		observed.primary, observed.standby = observed.target, observed.source
		if actual := observed.needsReconciliation(); actual != c.expected {
			t.Errorf("%s: needsReconciliation is %v, expected %v", c.name, actual, c.expected)
		}
	}
}
