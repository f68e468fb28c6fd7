package core

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// writeGapLimit leaves part of the promised 2 s to the clients' fallback.
const writeGapLimit = 1600 * time.Millisecond

func (s *simulation) expectWritesResume(limit time.Duration) {
	s.t.Helper()
	s.runFor(limit + time.Second)
	if gap := max(s.longestWriteGap, s.now.Sub(s.lastAcknowledged)); gap > limit {
		s.t.Fatalf("no write was acknowledged for %s of simulated time, expected at most %s; transitions: %v", gap,
			limit, s.listTransitions())
	}
	s.checkWrites()
}

func TestRecoveryInSyncMode(t *testing.T) {
	for _, test := range []struct {
		name     string
		moves    string
		inject   func(*simulation)
		expected string
		limit    time.Duration
	}{
		{"target destroyed", "move all", func(s *simulation) {
			s.target.down = true
			s.target.eraseDisks()
		}, "forced_rollback", writeGapLimit},
		{"target refuses connections", "move all", func(s *simulation) {
			s.target.down, s.target.pollErr = true, syscall.ECONNREFUSED
		}, "forced_rollback", 600 * time.Millisecond},
		{"target restarts empty at once", "move all", func(s *simulation) {
			s.target.eraseDisks()
		}, "forced_rollback", writeGapLimit},
		{"target loses its quorum", "move all", func(s *simulation) {
			s.target.deadNodeCount = 3
		}, "forced_rollback", writeGapLimit},
		{"target destroyed with the orchestrator's leader", "move all", func(s *simulation) {
			s.target.down, s.frozen = true, true
			s.runFor(800 * time.Millisecond)
			s.frozen = false
			s.replaceLeader()
		}, "forced_rollback", writeGapLimit},
		{"target never elects", "move all", func(s *simulation) {
			s.target.startElection(s.now.Add(time.Hour))
		}, "forced_rollback", 3300 * time.Millisecond},
		{"target hangs", "move all", func(s *simulation) {
			s.target.hung, s.target.writeLatency = true, time.Minute
		}, "forced_rollback", 3300 * time.Millisecond},
		{"source lost", "move routing", func(s *simulation) { s.source.down = true }, "detach", writeGapLimit},
		{"source diverged", "move routing", func(s *simulation) {
			s.source.control.Phase = replication.PhaseDiverged
		}, "detach", writeGapLimit},
		{"link down and source unused", "move all", func(s *simulation) { s.linkDown = true }, "detach", writeGapLimit},
		{"link down and source used", "move routing", func(s *simulation) {
			s.linkDown = true
		}, "forced_rollback", 850 * time.Millisecond},
		{"link down and an etcd client", "move all", func(s *simulation) {
			s.linkDown, s.source.unmanagedClients = true, []string{"127.0.0.1:5555"}
		}, "forced_rollback", writeGapLimit},
		{"mirror stalled", "move all", func(s *simulation) { s.mirrorStalled = true }, "detach", writeGapLimit},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("seed", test.moves, "promote")
			s.runFor(time.Second)
			test.inject(s)
			s.expectWritesResume(test.limit)
			if transitions := strings.Join(s.listTransitions(), " "); !strings.HasPrefix(transitions,
				"attach promote "+test.expected) {
				t.Fatalf("transitions are %q, expected %s after the promote", transitions, test.expected)
			}
		})
	}
}

// The step must begin in the tick before the stall is overdue, because a v2 target needs no preparation.
func TestRollbackIsNotForcedOntoASourceWithAnObstacle(t *testing.T) {
	for _, obstacle := range []string{"", "a paused member"} {
		isForced := false
		for delay := 400 * time.Millisecond; delay < time.Second; delay += 10 * time.Millisecond {
			s := newSimulation(t, 1)
			s.runSteps("seed", "move all", "promote")
			s.source.modifyStatus = func(status *replication.Status) { status.Adapter.Obstacle = obstacle }
			s.linkDown = true
			s.runFor(delay)
			s.submitStep("rollback all")
			s.runFor(time.Second)
			isForced = isForced || strings.Contains(strings.Join(s.listTransitions(), " "), "promote forced_rollback")
		}
		if isForced != (obstacle == "") {
			t.Errorf("with the obstacle %q a rollback is forced: %v", obstacle, isForced)
		}
	}
}

func TestNoRecoveryWithoutAStall(t *testing.T) {
	for name, inject := range map[string]func(*simulation){
		"slow target election": func(s *simulation) {
			s.target.startElection(s.now.Add(1800 * time.Millisecond))
		},
		"slow source election": func(s *simulation) {
			s.source.startElection(s.now.Add(1800 * time.Millisecond))
		},
		"target hidden": func(s *simulation) { s.target.hidden = true },
		"target refuses only the orchestrator": func(s *simulation) {
			s.target.hidden, s.target.pollErr = true, syscall.ECONNREFUSED
		},
		"source hidden": func(s *simulation) { s.source.hidden = true },
		"orchestrator isolated": func(s *simulation) {
			s.source.hidden, s.target.hidden = true, true
			s.runFor(10 * time.Second)
			s.source.hidden, s.target.hidden = false, false
		},
		"everything paused": func(s *simulation) {
			s.frozen, s.linkDown = true, true
			s.runFor(10 * time.Second)
			s.frozen = false
			s.runFor(150 * time.Millisecond) // The nodes report old ages until their next probe.
			s.linkDown = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("run")
			inject(s)
			s.runFor(20 * time.Second)
			s.expectTransitions("attach promote")
		})
	}
}

func TestForcedRollbackReseedsButMovesNothing(t *testing.T) {
	s := newSimulation(t, 1)
	s.plan.BakeTime = new(5 * time.Second)
	id := s.submitStep("run --retire")
	s.runUntil("the promote", func() bool { return s.target.control.IsPrimary("new") })
	s.target.down = true
	s.expectOutcome(id, OutcomeInterrupted, "forced rollback at epoch 4", "writes go to cluster old")
	s.runSteps("rollback all")
	s.target.eraseDisks()
	s.target.down = false
	s.runUntil("the new seed is verified", func() bool { return s.getRecord().VerifiedSeed == 2 })
	s.runFor(time.Minute)
	s.expectTransitions("attach promote forced_rollback")
	s.expectHome("billing", "old")
	s.runSteps("run --retire")
	s.checkWrites()
}

func TestReattach(t *testing.T) {
	for name, damage := range map[string]func(*simulation){
		"source intact": func(*simulation) {},
		"source erased": func(s *simulation) { s.source.eraseDisks() },
		"link broken":   func(s *simulation) { s.target.control.Link.State = replication.LinkBroken },
		"link breaks after the decision": func(s *simulation) {
			s.injectAfter("reattach", func() { s.target.control.Link.State = replication.LinkBroken })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("run")
			s.source.down = true
			s.runFor(3 * time.Second)
			s.expectOutcome(s.submitStep("rollback all"), OutcomeRefused, "rollback is unavailable")
			damage(s)
			s.source.down = false
			s.runSteps("rollback all")
			s.expectTransitions("attach promote detach reattach rollback")
			s.expectWritesResume(writeGapLimit)
		})
	}
}

func TestRetireSupersedesAStuckReattach(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "promote")
	s.source.down = true
	s.runFor(3 * time.Second)
	s.source.down = false
	s.injectAfter("reattach", func() { s.source.down, s.target.control.Link.State = true, replication.LinkBroken })
	s.runFor(10 * time.Second)
	s.runSteps("move all", "retire --abandon-source")
	s.expectTransitions("attach promote detach reattach retire")
	s.expectWritesResume(writeGapLimit)
}

func TestNoForcedRollbackBeforeTheSourceAppliesAReattach(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.source.down = true
	s.runFor(3 * time.Second)
	s.source.down = false
	s.injectAfter("reattach", func() { s.mirrorStalled = true })
	s.runUntil("the reattach is applied", func() bool {
		return s.getRecord().Transition.Kind == replication.Reattach && s.getRecord().Applied
	})
	s.target.down = true
	s.runFor(10 * time.Second)
	s.expectOutcome(s.submitStep("rollback all"), OutcomeRefused, "expected ready at epoch 5")
	s.expectTransitions("attach promote detach reattach")
}

func TestStuckPromote(t *testing.T) {
	for _, test := range []struct {
		name     string
		inject   func(*simulation)
		expected string
		seed     replication.SeedID
	}{
		{"source refuses", func(s *simulation) { s.source.refusesPromote = true }, "the standby is far behind", 1},
		{"target lost", func(s *simulation) { s.target.down = true }, "did not take over", 2},
		{"mirror stalled", func(s *simulation) { s.mirrorStalled = true }, "did not take over", 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("seed", "move routing")
			s.injectAfter("promote", func() { test.inject(s) })
			s.expectOutcome(s.submitStep("promote"), OutcomeInterrupted, test.expected, "writes go to cluster old")
			s.expectWritesResume(writeGapLimit)
			s.source.refusesPromote, s.target.down, s.mirrorStalled = false, false, false
			s.runSteps("seed", "promote")
			s.expectTransitions("attach promote forced_rollback promote")
			if seed := s.getRecord().Seed; seed != test.seed {
				t.Errorf("seed is %d, expected %d", seed, test.seed)
			}
		})
	}
}

func TestStuckRollback(t *testing.T) {
	for name, inject := range map[string]func(*simulation){
		"target lost":    func(s *simulation) { s.target.down = true },
		"link down":      func(s *simulation) { s.linkDown = true },
		"mirror stalled": func(s *simulation) { s.mirrorStalled = true },
		"target hidden":  func(s *simulation) { s.target.hidden = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("run")
			s.injectAfter("rollback", func() { inject(s) })
			s.submitStep("rollback all")
			s.runFor(4 * time.Second)
			s.expectTransitions("attach promote rollback forced_rollback")
			s.expectHome("billing", "old")
			s.expectWritesResume(writeGapLimit)
		})
	}
}

func TestGroupRollsBackFromADeadTarget(t *testing.T) {
	for _, before := range [][]string{{"seed", "move all"}, {"run"}} {
		s := newSimulation(t, 1)
		s.runSteps(before...)
		s.target.down = true
		s.runSteps("rollback billing")
		s.expectHome("billing", "old")
	}
}

func TestEmptyLogReconcilesTheClusters(t *testing.T) {
	s := newSimulation(t, 1)
	for _, step := range []string{"seed", "move all", "promote", "rollback all", "run", "retire", "retire"} {
		s.eraseLog()
		s.runSteps("resume", step)
	}
	s.expectTransitions("attach promote rollback promote retire")
	s.checkWrites()
}

func TestEmptyLogDoesNotReconcileOneSideOfSyncMode(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.linkDown = true
	s.runFor(3 * time.Second)
	s.expectTransitions("attach promote detach")
	// The source still shows sync mode, and lacks the writes since the detach.
	s.target.down = true
	s.runFor(time.Second)
	s.eraseLog()
	s.expectOutcome(s.submitStep("rollback all"), OutcomeRefused, "current epoch cannot be determined")
	s.checkWrites()
}

func TestHeldStepKeepsNoSourceDetached(t *testing.T) {
	for _, test := range []struct {
		step     string
		isQueued bool
	}{{"run", false}, {"retire", false}, {"run", true}, {"retire", true}} {
		s := newSimulation(t, 2)
		own, other := s.sites[0], s.sites[1]
		s.waitForOutcome(other.Name, s.submitStep("run"))
		own.source.eraseDisks()
		s.runUntil("the source is detached", func() bool { return s.getRecord().Transition.Kind == replication.Detach })
		if test.isQueued {
			s.sites = []*fakeSite{other, own}
		}
		id := s.submitStep(test.step)
		sites := s.sites
		s.sites = sites[:1]
		s.submitStep("pause")
		s.sites = sites
		s.runFor(20 * time.Second)
		if record := s.getRecord(); record.Transition.Kind != replication.Reattach || !record.Applied {
			t.Errorf("%+v: the last transition is %+v, expected an applied reattach", test, record.Transition)
		}
		s.runSteps("resume")
		if test.step == "retire" {
			s.expectOutcome(id, OutcomeDone)
		}
	}
}

func TestBlockedTakeoverIsNotDecided(t *testing.T) {
	for expected, resolve := range map[string]func(*simulation){
		"detach":          func(s *simulation) { s.target.down, s.source.down = false, true },
		"forced_rollback": func(s *simulation) { s.source.modifyStatus = nil },
	} {
		s := newSimulation(t, 1)
		s.runSteps("seed", "move all", "promote")
		s.source.modifyStatus = func(status *replication.Status) {
			status.Adapter.Obstacle, status.Adapter.BlocksTakeover = "a lost member", true
		}
		s.target.down = true
		s.runFor(5 * time.Second)
		if alerts := fmt.Sprint(s.describeSite().Alerts); !strings.Contains(alerts, "cannot take over: a lost member") {
			t.Errorf("the alerts are %s, expected the obstacle", alerts)
		}
		resolve(s)
		s.runFor(5 * time.Second)
		if actual := strings.Join(s.listTransitions(), " "); !strings.HasSuffix(actual, "promote "+expected) {
			t.Errorf("the transitions are %s, expected only %s after the promote", actual, expected)
		}
	}
}
