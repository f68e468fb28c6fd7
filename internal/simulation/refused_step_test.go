package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func TestRefusedStepsDelayNoRecovery(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed, core.ActionPromote, core.ActionPause)
		s.source.crashAll()
		s.target.crashAll()
		s.heal()
		s.source.controlDelay, s.target.controlDelay = 50*time.Millisecond, 50*time.Millisecond
		head := s.checker.head
		// runUntil repeats the step every 50 ms, and the pause refuses it.
		s.runUntil("a revision was released", func() bool {
			s.orchestrator.submit(core.Step{Action: core.ActionRetire})
			return s.checker.head > head+clientCount
		})
	})
}
