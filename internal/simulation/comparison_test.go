package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// restartQuorum restarts every node on its own disk, and waits until the restart is in the log.
func (c *cluster) restartQuorum() {
	c.crashAll()
	c.restartAll()
	c.runUntil("the restart was recorded", func() bool { return !c.needsRestart })
}

func TestLateStatusOfARestartedPrimaryCausesNoTakeover(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		expected := s.orchestrator.getRecord().Transition
		for range 10 {
			s.source.controlDelay, s.source.isolated = 100*time.Millisecond+s.drawDuration(200*time.Millisecond), true
			s.source.restartQuorum()
			s.RunFor(s.drawDuration(time.Second))
			s.source.isolated = false
			s.requireWrites()
			s.RunFor(time.Second)
		}
		if record := s.orchestrator.getRecord(); record.Transition != expected {
			failf("the record is %+v, expected the transition %+v", record, expected)
		}
	})
}

func TestProbeThatIsSlowerThanItsResendCompletes(t *testing.T) {
	for _, action := range []core.Action{core.ActionSeed, core.ActionRun} {
		runSequence(t, func(s *site) {
			s.requireSteps(action)
			s.source.controlDelay = maxControlDelay
			s.cutPower()
			s.restorePower()
			s.requireWrites()
		})
	}
}
