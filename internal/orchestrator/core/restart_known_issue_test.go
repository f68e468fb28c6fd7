package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueRestartedOrchestratorForcesNoRollback(t *testing.T) {
	hasRolledBack := func(isRestarted bool) bool {
		s := startSyncModeWithSourceClients(t)
		s.target.down = true
		if isRestarted {
			s.restoreLog(s.state)
		}
		s.runFor(time.Minute)
		return s.source.control.Configuration.Primary == s.source.Name
	}
	if !hasRolledBack(false) {
		t.Fatal("a running orchestrator forced no rollback")
	}
	// A restarted orchestrator must force no rollback while its log may lack a detach.
	testsupport.ExpectFailure(t, "bug-restarted-orchestrator-waits-for-lost-cluster", !hasRolledBack(true),
		"writes wait although the orchestrator has a quorum again")
}
