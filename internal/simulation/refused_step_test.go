package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func TestRefusedStepsDelayNoRecovery(t *testing.T) {
	runSequence(t, newRecoveryWithRepeatedStep(core.ActionRetire)) // The pause refuses it.
}

// See journal/bug-repeated-pause-delays-recovery.md.
func TestKnownIssueRepeatedPauseDelaysARecovery(t *testing.T) {
	err := checkSequence(newRecoveryWithRepeatedStep(core.ActionPause))
	if err == nil || !strings.Contains(err.Error(), "passed before a revision was released") {
		t.Fatalf("the sequence returned %v, expected the known issue that no revision is released", err)
	}
	t.Skip("expected failure: the site does not recover while pause is repeated")
}

// newRecoveryWithRepeatedStep returns a sequence that restarts both clusters of a paused site, and submits action every 50 ms until writes resume.
func newRecoveryWithRepeatedStep(action core.Action) func(*site) {
	return func(s *site) {
		s.requireSteps(core.ActionSeed, core.ActionPromote, core.ActionPause)
		s.source.crashAll()
		s.target.crashAll()
		s.heal()
		s.source.controlDelay, s.target.controlDelay = 50*time.Millisecond, 50*time.Millisecond
		head := s.checker.head
		s.runUntil("a revision was released", func() bool {
			s.orchestrator.submit(core.Step{Action: action})
			return s.checker.head > head+clientCount
		})
	}
}
