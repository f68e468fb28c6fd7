package simulation

import (
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// The orchestrator decides the rollback from statuses that precede the loss of the source's disks.
func TestOverrideAfterARollbackToAnEmptiedSourceLosesNoWrite(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed, core.ActionPromote)
		s.orchestrator.onTransition = func() {
			if s.orchestrator.getRecord().Transition.To.Primary == s.source.Name && !s.needsOverride {
				s.replaceDisks(s.source, backup{})
				s.requireLossless()
				s.needsOverride = true
			}
		}
		s.orchestrator.submit(core.Step{Action: core.ActionRollback, Group: "all"})
		s.runUntil("the rollback was decided", func() bool { return s.needsOverride })
		acknowledged := s.checker.head
		s.source.restartAll()
		s.requireOverride(s.target)
		s.requireHistoryWith(acknowledged)
	})
}
