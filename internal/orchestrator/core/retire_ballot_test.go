package core

import (
	"testing"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// A deposed leader that resumes after the retire's decision takes that epoch for a lost one, and raises the ballot.
func TestRetireAdoptsALaterBallotOnlyWhileItsCleanupIsPending(t *testing.T) {
	retired := replication.Configuration{Epoch: 6, Primary: "target", Mode: replication.ModeStandalone}
	for _, c := range []struct {
		name        string
		ballot      replication.Ballot
		preparation replication.Preparation
		operation   *Operation
		expected    bool
	}{
		{"later ballot in the cleanup", 2, replication.PreparationPartial, &Operation{}, true},
		{"own ballot", 1, replication.PreparationPartial, &Operation{}, false},
		{"after the cleanup", 2, replication.PreparationNone, &Operation{}, false},
		{"preparation of the next migration", 2, replication.PreparationPartial, nil, false},
	} {
		status := &replication.Status{Cluster: "target"}
		status.Control.Phase, status.Control.Configuration = replication.PhaseReady, retired
		status.Control.Link.Keyspace, status.Control.Ballot, status.Adapter.Preparation = 7, c.ballot, c.preparation
		facts := &siteFacts{
			record:        Record{Transition: replication.Transition{To: retired}, Applied: true, Ballot: 1, Keyspace: 7, Operation: c.operation},
			configuration: retired,
			source:        &clusterFacts{Cluster: plan.Cluster{Name: "source"}, role: RoleSource, latest: &replication.Status{}},
			target:        &clusterFacts{Cluster: plan.Cluster{Name: "target"}, role: RoleTarget, latest: status},
		}
		facts.primary, facts.standby = facts.target, facts.source
		if actual := facts.needsAdoption(); actual != c.expected {
			t.Errorf("%s: needsAdoption is %v, expected %v", c.name, actual, c.expected)
		}
	}
}
