package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestRestoredPrimaryWaitsWhileItsStandbyIsDown(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		old := s.saveDisks(s.source)
		s.runUntil("the target holds every change", func() bool { return s.target.committed.Position == s.source.committed.Position })
		s.target.crashAll()
		s.replaceDisks(s.source, old)
		s.requireLossless()
		acknowledged := s.checker.head
		s.source.restartAll()
		s.requireNoWrite(6 * time.Second)
		s.requireAlert(core.AlertUnproven)
		s.target.restartAll()
		s.requireOverride(s.target)
		s.requireHistoryWith(acknowledged)
	})
}

func TestClustersRestoredInSyncModeWaitForTheOperator(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		oldSource, oldTarget := s.saveDisks(s.source), s.saveDisks(s.target)
		s.replaceDisks(s.source, oldSource)
		s.replaceDisks(s.target, oldTarget)
		s.requireLossless() // No write may follow without the operator.
		s.restorePower()
		s.requireOverride(s.target)
	})
}

func TestDetachedSourceDoesNotTakeOverFromAnEmptiedTarget(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		s.source.crashAll()
		s.runUntil("the source is detached", func() bool { return s.target.committed.IsAuthoritative() })
		s.source.restartAll()
		s.runUntil("a reattach is decided", func() bool {
			s.target.isolated = s.orchestrator.getRecord().Transition.Kind == replication.Reattach
			return s.target.isolated
		})
		isSourceInSync := s.source.committed.Control.Configuration.Mode == replication.ModeSync
		s.replaceDisks(s.target, backup{})
		s.target.isolated = false
		s.target.restartAll()
		s.RunFor(5 * time.Second)
		if s.source.committed.IsPrimary() && !isSourceInSync && s.orchestrator.getRecord().Transition.Kind == replication.Takeover {
			failf("the source has taken over from async mode, and may lack writes")
		}
	})
}

// loseLockGrant lets the source grant the lock while the target is cut off, and then destroys the source.
func (s *site) loseLockGrant() {
	s.requireSteps(core.ActionSeed)
	s.source.isolated, s.target.isolated, s.leasesEnded = true, true, false
	s.waitForLockHolder()
	s.replaceDisks(s.source, backup{})
}

func (s *site) waitForLockHolder() {
	count := len(s.checker.allHolders)
	for deadline := s.Now + 10*progressTimeout; len(s.checker.allHolders) == count; s.RunFor(50 * time.Millisecond) {
		if s.Now > deadline {
			failf("no progress: no client has taken the lock")
		}
	}
}

func TestLossyTakeoverGivesNoLockTwoHolders(t *testing.T) {
	runSequence(t, func(s *site) {
		s.loseLockGrant()
		s.requireStep(core.Step{Action: core.ActionRecover, Primary: s.target.Name, Destroyed: s.source.Name, LongestTTL: longestTTL})
		s.waitForLockHolder()
	})
}
