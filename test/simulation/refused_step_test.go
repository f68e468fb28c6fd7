package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func TestRefusedStepsDelayNoRecovery(t *testing.T) {
	runSequence(t, newRecoveryWithRepeatedStep(core.ActionRetire)) // The pause refuses it.
}

func TestRepeatedPausesAndResumesDelayNoRecovery(t *testing.T) {
	for _, actions := range [][]core.Action{
		{core.ActionPause}, {core.ActionResume}, {core.ActionResume, core.ActionPause},
	} {
		t.Run(fmt.Sprint(actions), func(t *testing.T) { runSequence(t, newRecoveryWithRepeatedStep(actions...)) })
	}
}

// newRecoveryWithRepeatedStep returns a sequence that restarts both clusters of a paused site, and submits actions
// every 50 ms until writes resume.
func newRecoveryWithRepeatedStep(actions ...core.Action) func(*site) {
	return func(s *site) {
		s.requireSteps(core.ActionSeed, core.ActionPromote, core.ActionPause)
		s.source.crashAll()
		s.target.crashAll()
		s.heal()
		s.source.controlDelay, s.target.controlDelay = 50*time.Millisecond, 50*time.Millisecond
		head := s.checker.head
		s.runUntil("a revision was visible", func() bool {
			for _, action := range actions {
				s.orchestrator.submit(core.Step{Action: action})
			}
			return s.checker.head > head+clientCount
		})
	}
}
