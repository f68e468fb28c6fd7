package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestEmptiedOrchestratorNamesTheOverrideOfAFencedRestoredTarget(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		taken := s.saveReleasedBackup(s.target)
		s.source.crashAll()
		s.runRestore(s.target, taken)
		s.replaceDisks(s.source, backup{})
		s.source.restartAll()
		s.requireWrites()
		s.RunFor(2 * time.Second)
		s.replaceDisks(s.target, s.saveDisks(s.target))
		s.target.restartAll()
		s.runUntil("the target is fenced", func() bool {
			return s.target.committed.Control.Phase == replication.PhaseFenced
		})
		s.orchestrator.replaceLog("wiped", core.State{})
		s.orchestrator.restart()
		s.orchestrator.submit(core.Step{Action: core.ActionResume})
		s.followAlertsUntilQuiet()
		s.requireWrites()
	})
}
