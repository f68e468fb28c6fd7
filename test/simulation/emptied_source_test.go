package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// rollBackToEmptiedSource makes the orchestrator decide a rollback from statuses that precede the loss of the source's
// disks. It returns the last acknowledged revision.
func (s *site) rollBackToEmptiedSource() kv.Revision {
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
	return acknowledged
}

func TestOverrideAfterARollbackToAnEmptiedSourceLosesNoWrite(t *testing.T) {
	runSequence(t, func(s *site) {
		acknowledged := s.rollBackToEmptiedSource()
		s.requireOverride(s.target)
		s.requireHistoryWith(acknowledged)
	})
}

func TestKnownIssueRollbackToAnEmptiedSourceNeedsAnOverride(t *testing.T) {
	const timeout = 20 * time.Second
	isBlocked := false
	runSequence(t, func(s *site) {
		s.rollBackToEmptiedSource()
		s.RunFor(time.Second)
		head := s.checker.head
		s.RunFor(timeout)
		isBlocked = isBlocked || s.checker.head == head
	})
	testsupport.ExpectFailure(t, "observed-watermark", isBlocked, "no write succeeded for %v", timeout)
}
