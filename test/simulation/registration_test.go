package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// registerSource does what `cutover init` does after it has created the keyspace.
func (s *site) registerSource() {
	s.source.upgradeTime = 0
	s.requireSteps(core.ActionResume)
	s.RunFor(time.Second)
}

// restartUnreached restarts the source while no bridge or orchestrator reaches it, and reports whether it serves.
func (s *site) restartUnreached() bool {
	s.source.isolated, s.source.hidden = true, true
	s.source.crashAll()
	s.source.restartAll()
	s.RunFor(progressTimeout)
	return s.source.committed.IsAuthoritative()
}

func TestRegisteredSourceIsNoSecondPrimary(t *testing.T) {
	runSequence(t, func(s *site) {
		s.registerSource()
		old := s.saveDisks(s.source)
		s.requireSteps(core.ActionRun, core.ActionRetire)
		s.source.isolated, s.source.hidden = true, true
		s.replaceDisks(s.source, old)
		if s.restartUnreached() {
			failf("the reverted source serves beside the target")
		}
	})
}

func TestRegisteredSourceThatLacksWritesWaitsForTheOperator(t *testing.T) {
	runSequence(t, func(s *site) {
		s.registerSource()
		old := s.saveDisks(s.source)
		s.source.hidden = true
		s.replaceDisks(s.source, old)
		s.source.restartAll()
		s.requireNoWrite(5 * time.Second)
		s.source.hidden = false
		s.requireNoWrite(15 * time.Second)
		s.requireStep(core.Step{Action: core.ActionRecover, Primary: s.source.Name})
		s.requireWrites()
	})
}

func TestRegisteredSourceResumesAfterAPowerLoss(t *testing.T) {
	runSequence(t, func(s *site) {
		s.registerSource()
		if s.restartUnreached() {
			failf("the source has resumed without the orchestrator")
		}
		s.source.isolated, s.source.hidden = false, false
		s.requireWrites()
	})
}

func TestCancelEndsTheRegistration(t *testing.T) {
	for _, step := range []core.Action{core.ActionResume, core.ActionSeed} {
		runSequence(t, func(s *site) {
			s.registerSource()
			s.requireSteps(step, core.ActionCancel)
			s.RunFor(time.Second)
			if !s.restartUnreached() {
				failf("the source waits for the orchestrator after %s and a cancel", step)
			}
		})
	}
}

func TestBridgeFencesARevertedStandalonePrimary(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun, core.ActionRetire)
		old := s.saveDisks(s.target)
		s.target.hidden = true
		s.replaceDisks(s.target, old)
		s.target.restartAll()
		s.requireNoWrite(5 * time.Second)
		s.target.hidden = false
		s.requireOverride(s.target)
	})
}
