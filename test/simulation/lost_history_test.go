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
		s.runUntil("the target holds every change", func() bool {
			return s.target.committed.Position == s.source.committed.Position
		})
		s.target.crashAll()
		s.replaceDisks(s.source, old)
		s.requireLossless()
		acknowledged := s.checker.head
		s.source.restartAll()
		s.requireNoWrite(6 * time.Second)
		s.requireAlert(core.AlertUnverified)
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

func TestSourceDoesNotTakeOverFromATargetThatIsEmptiedAfterADetach(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		s.source.isolated, s.target.isolated, s.source.hidden = true, true, true
		// The orchestrator decides the detach, and never sees its execution.
		s.orchestrator.onTransition = func() {
			s.Schedule(10*time.Millisecond, func() { s.target.hidden = true })
		}
		s.runUntil("the source is detached", func() bool { return s.target.committed.IsAuthoritative() })
		s.orchestrator.onTransition = func() {}
		s.requireWrites()
		s.replaceDisks(s.target, backup{})
		s.orchestrator.forgetWatermark()
		s.heal()
		s.RunFor(5 * time.Second)
		if s.source.committed.IsPrimary() {
			failf("the source has taken over, and may lack writes")
		}
		s.requireOverride(s.source)
	})
}

func TestOverrideBesideAPartitionedPrimaryIsRefused(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.source.isolated, s.target.isolated, s.source.hidden = true, true, true
		s.RunFor(time.Second)
		id := s.orchestrator.submit(core.Step{Action: core.ActionRecover, Primary: s.target.Name})
		for range 100 {
			s.RunFor(100 * time.Millisecond)
			if transition := s.orchestrator.getRecord().Transition; transition.Kind == replication.Takeover {
				failf("%+v is decided, expected a refusal", transition)
			}
		}
		if progress, _ := s.orchestrator.state.Sites[siteName].FindProgress(id); progress.Outcome !=
			core.OutcomeRefused {
			failf("the override is %+v, expected a refusal", progress)
		}
	})
}

func TestOverrideIsDecidedOnlyAfterTheFenceOfAServingPrimary(t *testing.T) {
	runSequence(t, func(s *site) {
		s.orchestrator.onTransition = func() {
			decided := s.orchestrator.getRecord().Transition
			if decided.Kind == replication.Takeover && decided.To.Primary == s.target.Name &&
				s.source.committed.IsPrimary() {
				failf("%+v is decided while the source serves", decided)
			}
		}
		s.quarantineSource()
		s.orchestrator.onTransition = func() {}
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

func TestCorrectedOverrideGivesNoLockTwoHolders(t *testing.T) {
	runSequence(t, func(s *site) {
		s.loseLockGrant()
		for _, ttl := range []time.Duration{600 * time.Millisecond, longestTTL} {
			s.requireStep(core.Step{
				Action: core.ActionRecover, Primary: s.target.Name, Destroyed: s.source.Name, LongestTTL: ttl,
			})
		}
		s.waitForLockHolder()
	})
}

func TestLossyTakeoverGivesNoLockTwoHolders(t *testing.T) {
	runSequence(t, func(s *site) {
		s.loseLockGrant()
		s.requireStep(core.Step{
			Action: core.ActionRecover, Primary: s.target.Name, Destroyed: s.source.Name, LongestTTL: longestTTL,
		})
		s.waitForLockHolder()
	})
}
