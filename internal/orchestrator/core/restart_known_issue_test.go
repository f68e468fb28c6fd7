package core

import (
	"testing"
	"time"
)

// See journal/bug-restarted-orchestrator-waits-for-lost-cluster.md.
func TestKnownIssueRestartedOrchestratorForcesNoRollback(t *testing.T) {
	hasRolledBack := func(isRestarted bool) bool {
		s := startSyncModeWithSourceClients(t)
		if s.target.down = true; isRestarted {
			s.restoreLog(s.state)
		}
		s.runFor(time.Minute)
		return s.source.control.Configuration.Primary == s.source.Name
	}
	if !hasRolledBack(false) {
		t.Fatal("a running orchestrator forced no rollback")
	}
	if hasRolledBack(true) {
		t.Fatal("a restarted orchestrator forced a rollback, although its log may lack a detach")
	}
	t.Skip("expected failure: writes wait although the orchestrator has a quorum again")
}

// See journal/bug-restore-skips-group-bake.md.
func TestKnownIssueLostLogLosesTheBaseline(t *testing.T) {
	hasRetired := func(isLogLost bool) bool {
		s := newSimulation(t, 1)
		s.startStrictRun("run")
		s.runUntil("the promote bakes", func() bool { return s.getRecord().HasPendingBake && s.getRecord().Operation.isAtTask(taskBake) })
		expireLeasesUntil := func(description string, condition func() bool) {
			s.runUntil(description, func() bool {
				s.source.expiredLeaseCount++
				s.target.expiredLeaseCount++
				return condition()
			})
		}
		start := s.now
		expireLeasesUntil("the gate has failed", func() bool { return s.now.Sub(start) > time.Minute })
		if isLogLost {
			s.eraseLog()
			s.runSteps("verify")
		}
		expireLeasesUntil("the expiries are part of a new baseline", func() bool { return s.now.Sub(start) > 2*time.Minute })
		s.plan.Gates.MaxLeaseExpiryRate = new(10.0)
		id := s.submitStep("run --retire")
		expireLeasesUntil("the run ends", func() bool { return s.getRecord().Operation == nil })
		return s.waitForOutcome(s.Name, id).Outcome == OutcomeDone
	}
	if hasRetired(false) {
		t.Fatal("the run retired the source although the log had the baseline")
	}
	if !hasRetired(true) {
		t.Fatal("the known issue no longer occurs")
	}
	t.Skip("expected failure: the run took the raised level for its baseline, and retired the source")
}
