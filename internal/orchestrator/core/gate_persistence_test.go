package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestFailingRateGateOutlastsTheLeader(t *testing.T) {
	for name, test := range map[string]struct {
		task         TaskKind
		promoteFirst bool
	}{"move": {taskMove, false}, "bake of a move": {taskBake, false}, "bake of a promote": {taskBake, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.plan.PromoteFirst = test.promoteFirst
			s.runSteps("seed")
			s.runFor(3 * time.Second)
			id := s.submitStep("run")
			s.runUntil("the task", func() bool { return s.getRecord().Operation.isAtTask(test.task) })
			s.runUntil("the gate has failed for a second", func() bool {
				s.target.failedCount += 5
				return strings.HasPrefix(s.progress.Message, "paused for 1s")
			})
			s.replaceLeader()
			paused := s.getRoute("billing")
			s.runUntil("the run ends", func() bool {
				s.target.failedCount += 5
				if route := s.getRoute("billing"); route.MovingTo == "new" && route != paused {
					t.Fatalf("the route advanced from %+v to %+v", paused, route)
				}
				return s.getRecord().Operation == nil
			})
			s.expectOutcome(id, OutcomeInterrupted, "gates.max_error_rate")
			s.expectHome("billing", "old")
		})
	}
}

func TestBaselinePrecedesTheMoveOfANewLeader(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.replaceLeader()
	id := s.submitStep("run")
	s.runUntil("the run ends", func() bool {
		if route := s.getRoute("billing"); route.MovingTo != "" || route.Home == "new" {
			s.target.failedCount += 5
		}
		return s.getRecord().Operation == nil
	})
	s.expectOutcome(id, OutcomeInterrupted, "gates.max_error_rate")
}

func TestSteadyErrorsPassTheGateOfANewLeader(t *testing.T) {
	s := newSimulation(t, 1)
	s.injectAfter(DecisionMove, s.replaceLeader)
	id := s.submitStep("run")
	s.runUntil("the run ends", func() bool {
		s.target.failedCount += 5
		return s.getRecord().Operation == nil
	})
	s.expectOutcome(id, OutcomeDone)
}

func TestOneClientDoesNotHoldOtherGroupsOnTheTarget(t *testing.T) {
	for _, step := range []string{"rollback all", "cancel"} {
		s := newSimulation(t, 1)
		s.groupSizes["search"] = 3
		s.runSteps("run", "move search")
		s.target.modifyStatus = func(status *replication.Status) {
			if len(status.Groups) > 0 {
				status.Groups[0].ActiveCount++
			}
		}
		id := s.submitStep(step)
		if waited := s.runUntil("the last group returns", func() bool {
			return s.getRoute("search").Home == "old"
		}); waited >= drainTimeout {
			t.Errorf("%s: the last group waited %s for a client of the first", step, waited)
		}
		s.expectOutcome(id, OutcomeInterrupted, `1 responsive clients of group "billing"`)
		s.expectHome("billing", "old")
		s.expectHome("routing", "old")
		s.expectTransitions("attach promote rollback") // The remaining client needs the mirror.
		s.target.modifyStatus = nil
		s.runSteps(step)
	}
}

func TestLagDoesNotBlockTheMoveBack(t *testing.T) {
	s := newSimulation(t, 1)
	s.plan.PromoteFirst, s.plan.Gates.MaxLag = true, new(10*time.Millisecond)
	id := s.submitStep("run")
	s.runUntil("the first group has moved", func() bool { return s.getRoute("billing").Home == "new" })
	s.source.modifyStatus = func(status *replication.Status) { status.Lag = 100 * time.Millisecond }
	s.expectOutcome(id, OutcomeInterrupted, "gates.max_lag")
	s.expectHome("billing", "old")
}
