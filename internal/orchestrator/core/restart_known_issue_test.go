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
