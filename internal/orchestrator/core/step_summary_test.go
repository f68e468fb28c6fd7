package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestRestoredLogLearnsOfAPauseFromTheClusters(t *testing.T) {
	for _, isResumedFirst := range []bool{false, true} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		backup := s.state
		s.runSteps("pause")
		s.runUntil("the clusters hold the pause", func() bool { return s.state.Sites[s.Name].IsPauseStored(s.views) })
		s.restoreLog(backup)
		id := s.submitStep("promote")
		if !isResumedFirst {
			s.runFor(time.Minute)
			s.expectTransitions("attach")
		}
		s.runSteps("resume")
		s.expectOutcome(id, OutcomeDone)
	}
}

func TestRestoredLogDoesNotRepeatAStepThatWasUndone(t *testing.T) {
	for _, undo := range []string{"rollback billing", "cancel"} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		id := s.submitStep("move billing")
		backup := s.state
		s.expectOutcome(id, OutcomeDone)
		s.runSteps(undo)
		s.restoreLog(backup)
		s.expectOutcome(id, OutcomeInterrupted, "older than the clusters")
		s.expectHome("billing", "old")
	}
}

func TestRestoredLogDoesNotStartASiteThatWasRefused(t *testing.T) {
	s := newSimulation(t, 2)
	refused := s.sites[1]
	refused.target.down = true
	id := s.submitStep("run")
	s.runUntil("the last bake begins", func() bool {
		return s.getRecord().Transition.Kind == replication.Promote && s.getRecord().Operation.isAtTask(taskBake)
	})
	backup := s.state
	s.waitForOutcome(refused.Name, id)
	refused.target.down = false
	s.runFor(time.Second)
	s.restoreLog(backup)
	if progress := s.waitForOutcome(refused.Name, id); progress.Outcome != OutcomeInterrupted ||
		refused.source.control.Configuration.Epoch != 1 {
		t.Errorf("the run is %s at epoch %d, expected it to be interrupted at epoch 1", progress.Outcome,
			refused.source.control.Configuration.Epoch)
	}
}

func TestRestoredPlanDetachesNoSourceUntilAStepConfirmsIt(t *testing.T) {
	for _, step := range []string{"resume", "promote"} {
		for _, precedesReconciliation := range []bool{false, true} {
			s := newSimulation(t, 1)
			s.plan.AsyncReverseMirror = true
			s.runSteps("run")
			backup := s.state
			s.plan.AsyncReverseMirror = false
			s.runSteps("resume", "promote")
			s.restoreLog(backup)
			if !precedesReconciliation {
				s.runFor(10 * time.Second)
			}
			s.expectTransitions("attach promote detach reattach")
			s.plan.AsyncReverseMirror = true
			s.runSteps(step)
			s.runFor(10 * time.Second)
			s.expectTransitions("attach promote detach reattach detach")
		}
	}
}

func TestOrdinaryRestartContinuesAStep(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "pause", "resume")
	id := s.submitStep("run")
	for range 3 {
		s.runFor(500 * time.Millisecond)
		s.restoreLog(s.state)
	}
	s.expectOutcome(id, OutcomeDone)
}

func TestDelayedAdmissionDoesNotFollowARollback(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.submitStep("move billing")
	isAdmission := func(command Command) bool { return command.Execute != nil && command.Execute.Route != nil }
	s.runUntil("an admission is sent", func() bool { return slices.ContainsFunc(s.commands, isAdmission) })
	delayed := s.queue[s.tickCount+1]
	clear(s.queue)
	s.replaceLeader()
	s.runSteps("rollback billing")
	for _, deliver := range delayed {
		deliver()
	}
	s.expectHome("billing", "old")
}

func TestPauseWarnsUntilThePrimaryStoresIt(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	id := s.submitStep("pause")
	for _, isPrimaryDown := range []bool{true, false} {
		s.source.down = isPrimaryDown
		s.runFor(5 * time.Second)
		progress := s.state.Sites[s.Name].AddPauseWarning(s.waitForOutcome(s.Name, id), s.views)
		if progress.Outcome != OutcomeDone || strings.Contains(progress.Message, "warning: ") != isPrimaryDown {
			t.Errorf("the pause is %s with message %q; isPrimaryDown = %t", progress.Outcome, progress.Message,
				isPrimaryDown)
		}
	}
}
