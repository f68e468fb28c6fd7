package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func (s *simulation) restoreCopiedLog(backup State) {
	s.restoreLog(backup.applyRestart(true))
}

func TestLostLogPausesTheSite(t *testing.T) {
	for name, test := range map[string]struct {
		loseLog  func(s *simulation, backup State)
		isPaused bool
	}{
		"copied":  {(*simulation).restoreCopiedLog, true},
		"emptied": {func(s *simulation, _ State) { s.eraseLog() }, true},
		"copied and resumed": {func(s *simulation, backup State) {
			s.restoreCopiedLog(backup)
			s.runSteps("resume")
		}, false},
		"restarted": {func(s *simulation, backup State) { s.restoreLog(backup) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("seed")
			backup := s.state
			s.frozen = true // No cluster stores the pause.
			s.runSteps("pause")
			test.loseLog(s, backup)
			s.frozen = false
			if test.isPaused {
				s.expectOutcome(s.submitStep("run"), OutcomeInterrupted, "the site is paused")
				s.expectOutcome(s.submitStep("promote"), OutcomeRefused, "the site is paused")
				s.expectHome("billing", "old")
				s.runSteps("resume")
			}
			s.runSteps("run")
		})
	}
}

func TestCopiedLogDoesNotKeepTheSiteAsyncByAnOldPlan(t *testing.T) {
	s := newSimulation(t, 1)
	s.plan.AsyncReverseMirror = true
	s.runSteps("run")
	backup := s.state
	s.source.down, s.target.down = true, true
	s.runFor(5 * time.Second)
	s.plan.AsyncReverseMirror = false
	s.runSteps("resume")
	s.runFor(time.Second)
	s.restoreCopiedLog(backup)
	s.source.down, s.target.down = false, false
	s.runFor(10 * time.Second)
	if mode := s.getRecord().Transition.To.Mode; mode != replication.ModeSync {
		t.Errorf("mode = %s after the removal of async_reverse_mirror, expected sync", mode)
	}
}

func TestRunDoesNotRetireWithoutItsBaseline(t *testing.T) {
	s := newSimulation(t, 1)
	s.startStrictRun("run")
	s.runUntil("the promote bakes", func() bool {
		return s.getRecord().HasPendingBake && s.getRecord().Operation.isAtTask(taskBake)
	})
	expireLeasesUntil := func(description string, condition func() bool) {
		s.runUntil(description, func() bool {
			s.source.expiredLeaseCount++
			s.target.expiredLeaseCount++
			return condition()
		})
	}
	start := s.now
	expireLeasesUntil("the gate has failed", func() bool { return s.now.Sub(start) > time.Minute })
	s.eraseLog()
	s.runSteps("resume", "verify")
	expireLeasesUntil("the expiries are part of a new baseline", func() bool {
		return s.now.Sub(start) > 2*time.Minute
	})
	s.plan.Gates.MaxLeaseExpiryRate = new(10.0)
	for range 2 {
		id := s.submitStep("run --retire")
		expireLeasesUntil("the run ends", func() bool { return s.getRecord().Operation == nil })
		if message := s.waitForOutcome(s.Name, id).Message; !strings.Contains(message, "baseline was measured after") {
			t.Errorf("the run ended with %q, expected it to name the baseline", message)
		}
		s.expectTransitions("attach promote")
	}
	s.runSteps("rollback all", "run --retire")
}

func TestUnfinishedMoveLacksItsBaselineOnlyAfterALostLog(t *testing.T) {
	for isLogLost, expected := range map[bool]Outcome{false: OutcomeDone, true: OutcomeInterrupted} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		s.submitStep("move billing")
		s.runUntil("the move has begun", func() bool { return s.getRoute("billing").Admitted > 0 })
		s.runSteps("rollback routing")
		if isLogLost {
			s.eraseLog()
			s.runSteps("resume")
		}
		s.expectOutcome(s.submitStep("run --retire"), expected)
	}
}
