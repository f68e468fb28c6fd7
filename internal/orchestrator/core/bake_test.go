package core

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// startStrictRun submits step under a gate that one expired lease fails.
func (s *simulation) startStrictRun(step string) OperationID {
	s.plan.BakeTime, s.plan.Gates.MaxLeaseExpiryRate, s.plan.Gates.RollbackAfter = new(10*time.Second), new(0.0),
		new(time.Duration(0))
	return s.submitStep(step)
}

func TestRepeatedRunRepeatsTheFailedBakeOfThePromote(t *testing.T) {
	s := newSimulation(t, 1)
	for range 2 {
		id := s.startStrictRun("run --retire")
		s.runUntil("the promote is decided", func() bool {
			return s.getRecord().Transition.Kind == replication.Promote
		})
		s.runFor(7 * time.Second)
		s.target.expiredLeaseCount++
		s.expectOutcome(id, OutcomeInterrupted, "gates.max_lease_expiry_rate 0")
	}
	s.runFor(time.Minute)
	s.runSteps("run --retire")
}

func TestRepeatedRunRepeatsTheInterruptedBakeOfThePromote(t *testing.T) {
	for _, restoresLog := range []bool{false, true} {
		s := newSimulation(t, 1)
		s.startStrictRun("run --retire")
		s.runUntil("a group bakes", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
		backup := s.state
		s.runUntil("the promote is decided", func() bool {
			return s.getRecord().Transition.Kind == replication.Promote
		})
		s.runFor(time.Second)
		if restoresLog {
			s.restoreLog(backup)
			s.runFor(time.Second)
		} else {
			s.runSteps("rollback billing", "move billing")
		}
		id := s.submitStep("run --retire")
		s.runFor(*s.plan.BakeTime - time.Second)
		if s.getRecord().Transition.Kind == replication.Retire {
			t.Errorf("restoresLog=%t: the source was retired before bake_time", restoresLog)
		}
		if restoresLog {
			s.expectOutcome(id, OutcomeRefused, "baseline was measured after")
		} else {
			s.expectOutcome(id, OutcomeDone, "retired")
		}
	}
}

func TestFailingGateMovesAGroupBackDuringAPause(t *testing.T) {
	for _, kind := range []TaskKind{taskMove, taskBake} {
		t.Run(string(kind), func(t *testing.T) {
			s := newSimulation(t, 1)
			id := s.startStrictRun("run")
			s.runUntil("the task has begun", func() bool {
				return s.getRecord().Operation.isAtTask(kind) &&
					(kind == taskBake || s.getRoute("billing").Admitted > 0)
			})
			s.runSteps("pause")
			s.runFor(2 * *s.plan.BakeTime)
			if !s.getRecord().Operation.isAtTask(kind) {
				t.Fatal("the task ended during the pause")
			}
			s.source.expiredLeaseCount++
			s.expectOutcome(id, OutcomeInterrupted, "gates.max_lease_expiry_rate 0")
			if home := s.getRoute("billing").Home; home != s.source.Name {
				t.Errorf("home = %s, expected %s", home, s.source.Name)
			}
		})
	}
}

func TestRepeatedRunRepeatsTheLastBakeAfterADetach(t *testing.T) {
	for _, promotesFirst := range []bool{false, true} {
		for _, isUpgraded := range []bool{false, true} {
			s := newSimulation(t, 1)
			s.plan.PromoteFirst, s.plan.BakeTime = promotesFirst, new(10*time.Second)
			id := s.submitStep("run")
			s.runUntil("the last bake begins", func() bool {
				return s.getRecord().Operation.TaskIndex == len(s.getRecord().Operation.Tasks)-1
			})
			if isUpgraded { // A leader of feature version 2 records no pending bake.
				site := s.state.Sites[s.Name]
				site.Record.HasPendingBake, site.Record.PendingGroupBake = false, nil
				s.state = s.state.replaceSite(site)
			}
			s.runFor(time.Second)
			s.source.down = true
			s.expectOutcome(id, OutcomeInterrupted, "detach")
			s.source.down = false
			s.runFor(5 * time.Second)
			for _, expectsBake := range []bool{true, false} {
				start := s.now
				s.runSteps("run")
				if elapsed := s.now.Sub(start); (elapsed >= *s.plan.BakeTime) != expectsBake {
					t.Errorf("promotesFirst=%t isUpgraded=%t expectsBake=%t: the run took %v", promotesFirst,
						isUpgraded, expectsBake, elapsed)
				}
			}
		}
	}
}

// listBakedGroups executes a run, and returns the groups that it baked.
func (s *simulation) listBakedGroups() (groups []string) {
	id := s.submitStep("run")
	s.runUntil("the run ends", func() bool {
		operation := s.getRecord().Operation
		if operation.isAtTask(taskBake) && operation.Tasks[operation.TaskIndex].Group != "" {
			groups = append(groups, operation.Tasks[operation.TaskIndex].Group)
		}
		return operation == nil
	})
	s.expectOutcome(id, OutcomeDone)
	return slices.Compact(groups)
}

func TestRunBakesAMoveThatTheLogHasLost(t *testing.T) {
	for name, test := range map[string]struct {
		prepare        func(s *simulation)
		expectedGroups []string
	}{
		"restore during the last bake": {func(s *simulation) {
			backup := s.state
			s.submitStep("run")
			s.runUntil("the last bake begins", func() bool {
				return s.getRecord().Operation.TaskIndex == len(s.getRecord().Operation.Tasks)-1
			})
			s.restoreLog(backup)
		}, []string{"routing"}},
		"restore to before a second move": {func(s *simulation) {
			s.runSteps("run")
			backup := s.state
			s.runSteps("rollback billing")
			s.submitStep("run")
			s.runUntil("the bake begins", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
			s.restoreLog(backup)
		}, []string{"billing"}},
		"empty log": {func(s *simulation) {
			s.runSteps("run")
			s.eraseLog()
			s.runSteps("resume")
		}, []string{"routing"}},
		"restart after run":      {func(s *simulation) { s.runSteps("run"); s.restoreLog(s.state) }, nil},
		"restart after move all": {func(s *simulation) { s.runSteps("move all"); s.restoreLog(s.state) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.plan.PromoteFirst = true
			s.runSteps("seed", "promote")
			test.prepare(s)
			if groups := s.listBakedGroups(); !slices.Equal(groups, test.expectedGroups) {
				t.Errorf("the run baked %q, expected %q", groups, test.expectedGroups)
			}
			s.restoreLog(s.state)
			if groups := s.listBakedGroups(); len(groups) > 0 {
				t.Errorf("after another restart the run baked %q, expected no group", groups)
			}
		})
	}
}

func TestMoveOfAnotherGroupKeepsAFailingBake(t *testing.T) {
	s := newSimulation(t, 1)
	s.startStrictRun("run")
	s.runUntil("the second group bakes", func() bool {
		return s.getRecord().Operation.DescribeActiveTask() == "bake routing"
	})
	s.runSteps("rollback billing")
	start := s.now
	s.runUntil("the expiries are part of a new baseline", func() bool {
		s.source.expiredLeaseCount++
		return s.now.Sub(start) > time.Minute
	})
	s.plan.Gates.MaxLeaseExpiryRate = new(10.0)
	id := s.submitStep("run --retire")
	s.runUntil("the run ends", func() bool {
		s.source.expiredLeaseCount++
		return s.getRecord().Operation == nil
	})
	s.expectOutcome(id, OutcomeInterrupted, "lease expiries rose from 0/s")
	s.expectHome("routing", s.source.Name)
}

func TestRepeatedRunKeepsThePendingBaseline(t *testing.T) {
	waitForBake := func(s *simulation, group string) {
		s.runUntil("the bake has a baseline", func() bool {
			operation := s.getRecord().Operation
			return operation.isAtTask(taskBake) && operation.Tasks[operation.TaskIndex].Group == group &&
				operation.Baseline != nil
		})
	}
	for name, interruptRun := range map[string]func(s *simulation){
		"partial move": func(s *simulation) {
			s.runUntil("the first move has begun", func() bool { return s.getRoute("billing").Admitted > 0 })
			s.runSteps("rollback routing")
		},
		"baseline measured after a reconciliation": func(s *simulation) {
			waitForBake(s, "routing")
			s.eraseLog()
			s.runSteps("resume")
			s.submitStep("run")
			waitForBake(s, "routing")
			s.runSteps("rollback billing")
		},
		"rename during a group's bake":     func(s *simulation) { waitForBake(s, "routing"); s.resumeRenamedSite() },
		"rename during the promote's bake": func(s *simulation) { waitForBake(s, ""); s.resumeRenamedSite() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.startStrictRun("run")
			interruptRun(s)
			expireLeasesUntil := func(description string, condition func() bool) {
				s.runUntil(description, func() bool {
					s.source.expiredLeaseCount++
					s.target.expiredLeaseCount++
					return condition()
				})
			}
			start := s.now
			expireLeasesUntil("the expiries are part of a new baseline", func() bool {
				return s.now.Sub(start) > time.Minute
			})
			s.plan.Gates.MaxLeaseExpiryRate = new(10.0)
			id := s.submitStep("run --retire")
			expireLeasesUntil("the run ends", func() bool { return s.getRecord().Operation == nil })
			s.expectOutcome(id, OutcomeInterrupted, "lease expiries rose from 0/s")
		})
	}
}
