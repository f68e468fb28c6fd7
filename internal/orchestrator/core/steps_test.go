package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestMigrateRollBackAndMigrateAgain(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("preflight", "seed", "move billing", "promote", "move all", "rollback routing")
	s.expectHome("billing", "new")
	s.expectHome("routing", "old")
	s.runSteps("rollback all")
	s.expectHome("billing", "old")
	s.expectOutcome(s.submitStep("seed"), OutcomeDone, "already done", "follows seed 1", "verified")
	s.runSteps("move all", "promote", "retire")
	s.expectTransitions("attach promote rollback promote retire")
	s.checkWrites()
}

func TestRepeatedStepChangesNothing(t *testing.T) {
	s := newSimulation(t, 1)
	s.expectOutcome(s.submitStep("rollback all"), OutcomeDone, "already done")
	for _, step := range []string{
		"seed", "move billing", "move all", "promote", "rollback all", "cancel", "run --retire", "retire",
	} {
		s.runSteps(step)
		commandCount := len(s.commands)
		s.expectOutcome(s.submitStep(step), OutcomeDone, "already")
		if slices.ContainsFunc(s.commands[commandCount:], func(command Command) bool {
			return command.Execute != nil
		}) {
			t.Fatalf("repeating %s sent a command", step)
		}
	}
}

func TestGatesRefuseBeforeAnyEffect(t *testing.T) {
	stallMirror := func(s *simulation) { s.mirrorStalled = true; s.runFor(4 * time.Second) }
	for _, test := range []struct {
		name     string
		before   []string
		inject   func(*simulation)
		steps    []string
		expected []string
	}{
		{"not seeded", nil, nil, []string{"move all", "promote", "verify"},
			[]string{"has not been seeded", "cutover seed"}},
		{"lag", []string{"seed"}, stallMirror, []string{"move all", "promote", "verify"},
			[]string{"mirror lag", "gates.max_lag 500ms"}},
		{"source unhealthy on the way back", []string{"run"}, func(s *simulation) {
			s.source.hidden = true
			s.runFor(time.Second)
		},
			[]string{"rollback routing", "rollback all"}, []string{"old has 0 of 5 nodes"}},
		{"no way back", []string{"seed"}, func(s *simulation) {
			s.plan.Gates.MaxLag = new(time.Hour)
			s.linkDown = true
			s.runFor(2 * time.Second)
		},
			[]string{"move all", "promote"}, []string{"the way back does not work", "limit is 1s"}},
		{"no target quorum", []string{"seed"}, func(s *simulation) {
			s.target.deadNodeCount = 3
			s.runFor(time.Second)
		},
			[]string{"move all", "promote", "seed", "preflight"}, []string{"new has 2 of 5 nodes ready and needs 3"}},
		{"unverified", []string{"seed"}, func(s *simulation) {
			s.eraseLog()
			s.runSteps("resume")
			s.target.failsScans = true
		},
			[]string{"move all", "promote"}, []string{"seed 1 is unverified", "cutover verify"}},
		{"unknown group", []string{"seed"}, nil, []string{"move biling", "rollback biling"},
			[]string{`"biling"`, "billing, routing"}},
		{"foreign target", nil, func(s *simulation) {
			s.target.control = replication.Control{
				Phase: replication.PhaseReady, Configuration: replication.Configuration{Epoch: 9, Primary: "new"},
			}
		}, []string{"seed", "preflight", "run"}, []string{"a keyspace of its own", "only if its data is disposable"}},
		{"disk", nil, func(s *simulation) {
			s.target.freeDiskBytes = 1 << 20
		}, []string{"seed", "run"}, []string{"2.0 MiB of free disk space"}},
		{"version", nil, func(s *simulation) {
			s.target.Version = codec.V1
		}, []string{"seed", "preflight"}, []string{"is a v1 node", "expects v2"}},
		{"retire before promote", []string{"seed", "move all"}, nil, []string{"retire"},
			[]string{"still the primary", "cutover promote"}},
		{"retire with a group", []string{"seed", "move billing", "promote"}, nil, []string{"retire"},
			[]string{`20 of group "routing"`, "cutover move all"}},
		{"retire with an etcd client", []string{"run"}, func(s *simulation) {
			s.source.unmanagedClients = []string{"127.0.0.1:5555"}
		},
			[]string{"retire"}, []string{"etcd client 127.0.0.1:5555"}},
		{"retire with a hidden source", []string{"run"}, func(s *simulation) {
			s.source.hidden = true
			s.runFor(time.Second)
		},
			[]string{"retire"}, []string{"cannot be counted"}},
		{"rollback after retire", []string{"run --retire"}, nil, []string{"rollback all", "rollback billing", "cancel"},
			[]string{"irreversible"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps(test.before...)
			if test.inject != nil {
				test.inject(s)
			}
			s.runFor(100 * time.Millisecond)
			route := s.getRoute("billing")
			for _, step := range test.steps {
				decisionCount := len(s.decisions)
				s.expectOutcome(s.submitStep(step), OutcomeRefused, append(test.expected, "nothing changed; next: ")...)
				if slices.ContainsFunc(s.decisions[decisionCount:], func(decision Decision) bool {
					return decision.Record.Operation != nil && decision.Record.Operation.HasEffect
				}) || s.getRoute("billing") != route {
					t.Fatalf("the refused %s had an effect", step)
				}
			}
		})
	}
}

func TestVerifyNamesKeysAndSeedRepairs(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.target.corruptKey = "/orders/7"
	s.expectOutcome(s.submitStep("verify"), OutcomeInterrupted, `"/orders/7" is missing on old`, "cutover seed")
	s.expectOutcome(s.submitStep("promote"), OutcomeRefused, "keys that differ")
	s.expectOutcome(s.submitStep("seed"), OutcomeDone, "follows seed 2", "verified")
	s.runSteps("promote")
}

func TestVerifyThatCannotRunDoesNotPass(t *testing.T) {
	s := newSimulation(t, 1)
	s.target.failsScans = true
	s.expectOutcome(s.submitStep("seed"), OutcomeInterrupted, "could not run", "compacted")
	if seed := s.getRecord().VerifiedSeed; seed != 0 {
		t.Fatalf("seed %d is verified", seed)
	}
}

func TestSeedReopensWhenNoNodePinsTheImage(t *testing.T) {
	s := newSimulation(t, 1)
	id := s.submitStep("seed")
	s.runUntil("the target is seeding", func() bool { return s.target.control.Phase == replication.PhaseSeeding })
	s.source.pinnedSeed = 0
	s.expectOutcome(id, OutcomeDone, "follows seed 2")
}

func TestSeedWithoutBridgesEnds(t *testing.T) {
	s := newSimulation(t, 1)
	s.linkDown = true
	s.expectOutcome(s.submitStep("seed"), OutcomeInterrupted, "no progress", "bridge")
}

func TestMovePace(t *testing.T) {
	for _, test := range []struct {
		name, group      string
		unpaced          bool
		latency          time.Duration
		minimum, maximum time.Duration
		maxStep          uint32
	}{
		{"10,000 clients", "billing", false, 0, 2400 * time.Millisecond, 2900 * time.Millisecond, 25},
		{"20 clients", "routing", false, 0, 0, 400 * time.Millisecond, 1000},
		{"unpaced", "billing", true, 0, 0, 400 * time.Millisecond, 1000},
		{"writes at the limit", "billing", false, 50 * time.Millisecond, 2400 * time.Millisecond,
			2900 * time.Millisecond, 25},
		{"slow writes", "billing", false, 100 * time.Millisecond, 31 * time.Second, 34 * time.Second, 25},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.plan.Pace.Unpaced = test.unpaced
			s.runSteps("seed")
			s.injectAfter(DecisionMove, func() { s.target.writeLatency = test.latency })
			started := s.now
			s.runSteps("move " + test.group)
			if elapsed := s.now.Sub(started); elapsed < test.minimum || elapsed > test.maximum {
				t.Errorf("the move took %s of simulated time, expected %s to %s", elapsed, test.minimum, test.maximum)
			}
			var admitted uint32
			for _, command := range s.commands {
				if command.Execute == nil || command.Execute.Route == nil {
					continue
				}
				update := command.Execute.Route
				if update.Admitted > admitted+test.maxStep || update.Fence && admitted < replication.FullAdmission {
					t.Fatalf("update %+v follows admission of %d", update, admitted)
				}
				admitted = update.Admitted
			}
		})
	}
}

func TestMovePausesOnASaturatedSiteAndARollbackDoesNot(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "move routing")
	s.source.writeLatency = 500 * time.Millisecond
	s.runSteps("rollback routing")
	id := s.submitStep("move billing")
	s.runFor(time.Minute)
	if admitted := s.getRoute("billing").Admitted; admitted > 1 {
		t.Fatalf("%d of %d were admitted without headroom, expected at most 1", admitted, replication.FullAdmission)
	}
	s.source.writeLatency = 0
	s.expectOutcome(id, OutcomeDone)
}

func TestFenceWaitsForClientsUntilItsTimeout(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.stuckCounts["routing"] = 2
	id := s.submitStep("move routing")
	if waited := s.runUntil("the fence", func() bool {
		return s.getRoute("routing").Home == "new"
	}); waited < 10*time.Second {
		t.Fatalf("fenced after %s, expected the default fence_timeout of 10s", waited)
	}
	s.expectOutcome(id, OutcomeInterrupted, "2 responsive clients")
	s.stuckCounts["routing"] = 0
	s.runSteps("move routing")
}

func TestStepsSurviveDeadNodesAndElections(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.deadNodeCount, s.target.deadNodeCount = 2, 2
	for _, step := range []string{"seed", "move all", "promote", "rollback all", "move all", "promote", "retire"} {
		for _, cluster := range []*fakeCluster{s.source, s.target} {
			id := s.submitStep(step)
			s.runFor(60 * time.Millisecond)
			cluster.startElection(s.now.Add(900 * time.Millisecond))
			s.expectOutcome(id, OutcomeDone)
			s.runFor(2 * time.Second)
		}
	}
	s.expectTransitions("attach promote rollback promote retire")
}

func TestNewLeaderContinuesAfterEveryDecision(t *testing.T) {
	s := newSimulation(t, 1)
	s.onDecision = func(Decision) { s.replaceLeader() }
	s.runSteps("run", "rollback all", "run --retire")
	s.expectTransitions("attach promote rollback promote retire")
	s.checkWrites()
}

func TestPauseHoldsAMove(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	id := s.submitStep("move all")
	s.runFor(time.Second)
	s.runSteps("pause")
	s.runFor(200 * time.Millisecond)
	held := s.getRoute("billing")
	s.runFor(time.Minute)
	if route := s.getRoute("billing"); route != held || held.Admitted == 0 {
		t.Fatalf("route is %+v, expected it to stay at %+v", route, held)
	}
	s.runSteps("resume")
	s.expectOutcome(id, OutcomeDone)
	s.runSteps("pause", "rollback all")
	s.expectOutcome(s.submitStep("promote"), OutcomeRefused, "cutover resume")
}

func TestConcurrentSubmissions(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	first, second := s.submitStep("move all"), s.submitStep("move all")
	s.runFor(time.Second)
	s.expectOutcome(s.submitStep("promote"), OutcomeRefused, `"move all" is still running`)
	s.runSteps("rollback all")
	s.expectOutcome(first, OutcomeInterrupted, `"rollback all" took over`)
	s.expectOutcome(second, OutcomeInterrupted)
	s.runFor(time.Second)
	s.expectHome("billing", "old")
}

func TestRollbackAllIncludesUnplannedGroups(t *testing.T) {
	s := newSimulation(t, 1)
	s.groupSizes["search"] = 5
	s.expectOutcome(s.submitStep("run"), OutcomeDone,
		`missing from the plan, which only cutover move GROUP moves: "search"`)
	s.expectOutcome(s.submitStep("retire"), OutcomeRefused, "cutover move search")
	s.runSteps("move search", "rollback all")
	s.expectHome("search", "old")
}

func TestHealthPausesAMoveAndMovesItBack(t *testing.T) {
	for _, test := range []struct {
		name     string
		degrade  func(s *simulation, active bool)
		expected string
	}{
		{"lag", func(s *simulation, active bool) { s.mirrorStalled = active }, "gates.max_lag"},
		{"errors", func(s *simulation, active bool) {
			if active {
				s.target.failedCount += 5
			}
		}, "gates.max_error_rate"},
		{"lease expiries", func(s *simulation, active bool) {
			if active {
				s.source.expiredLeaseCount += 20
			}
		}, "gates.max_lease_expiry_rate"},
	} {
		for _, duration := range []time.Duration{4 * time.Second, 20 * time.Second} {
			t.Run(test.name+" for "+duration.String(), func(t *testing.T) {
				s := newSimulation(t, 1)
				s.runSteps("seed")
				id := s.submitStep("move all")
				s.runFor(500 * time.Millisecond)
				wasPaused := false
				for end := s.now.Add(duration); s.now.Before(end); s.runTick() {
					test.degrade(s, true)
					wasPaused = wasPaused || strings.HasPrefix(s.progress.Message, "paused") &&
						s.getRoute("billing").MovingTo == "new"
				}
				test.degrade(s, false)
				if !wasPaused {
					t.Fatal("the move did not pause")
				}
				if duration < 15*time.Second {
					s.expectOutcome(id, OutcomeDone)
					return
				}
				s.expectOutcome(id, OutcomeInterrupted, test.expected, `"billing" is on old`)
				s.expectHome("billing", "old")
				s.expectHome("routing", "old")
			})
		}
	}
}

func TestSteadyChurnDoesNotPauseAMove(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	runChurn := func(duration time.Duration) {
		for end := s.now.Add(duration); s.now.Before(end); s.runTick() {
			s.source.expiredLeaseCount += 10
		}
	}
	runChurn(40 * time.Second)
	s.submitStep("move billing")
	runChurn(time.Second)
	s.replaceLeader()
	runChurn(2 * time.Second)
	s.expectHome("billing", "new")
}

func TestRunGoesSiteBySiteAndHaltsAtAFailure(t *testing.T) {
	s := newSimulation(t, 3)
	s.sites[1].target.down = true
	id := s.submitStep("run --retire")
	s.expectOutcome(id, OutcomeDone, "retired")
	for index, expected := range []string{"new has 0 of 5 nodes", "site site-2 did not finish"} {
		site := s.sites[index+1]
		progress := s.waitForOutcome(site.Name, id)
		if progress.Outcome != OutcomeRefused || !strings.Contains(progress.Message, expected) ||
			site.source.control.Configuration.Epoch != 1 {
			t.Errorf("%s: got %s %q, expected a refusal with %q", site.Name, progress.Outcome, progress.Message,
				expected)
		}
	}
}

func TestFinishedTargetIsTheNextSource(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	earlier, next := s.plan, newTestPlan(2)
	next.Sites = next.Sites[1:]
	site := &next.Sites[0]
	site.Name, site.Source, site.Target.Name = s.Name, s.Target, "newer"
	s.plan = next
	s.expectOutcome(s.submitStep("seed"), OutcomeRefused, "this plan names other clusters")
	s.plan = earlier
	s.runSteps("retire")

	s.plan, s.Site, s.views = next, *site, Observation{}
	s.source, s.target = s.target, newFakeSite(*site, s.now).target
	s.runSteps("run --retire")
	s.expectHome("billing", "newer")
	s.checkWrites()
}

// setTakeoverRoutes sets and returns the routes that a takeover leaves once the plan's groups have moved back.
func (s *simulation) setTakeoverRoutes() replication.Routes {
	routes := s.source.control.Routes.Reset(s.target.Name, 3)
	for _, group := range s.ListGroups() {
		routes = routes.With(routes.Get(group).Advance(replication.RouteUpdate{
			Destination: s.source.Name, Fence: true,
		}))
	}
	s.source.control.Routes, s.target.control.Routes = routes, routes
	s.runFor(time.Second)
	return routes
}

func TestRollbackAllReturnsTheDefaultRoute(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	routes := s.setTakeoverRoutes()
	s.runSteps("rollback all")
	s.expectHome("unlisted", s.source.Name)
	if epoch := s.getRoute("unlisted").Epoch; epoch <= routes.Default.Epoch {
		t.Errorf("the group epoch is %d, expected more than %d", epoch, routes.Default.Epoch)
	}
}

func TestResumedRunComparesTheClustersAgain(t *testing.T) {
	s := newSimulation(t, 1)
	id := s.submitStep("run")
	s.runUntil("the comparison is next", func() bool { return s.getRecord().Operation.isAtTask(taskVerify) })
	s.runSteps("pause")
	s.runFor(5 * time.Second)
	s.target.corruptKey = "/orders/7"
	s.runSteps("resume")
	s.expectOutcome(id, OutcomeInterrupted, "/orders/7")
}
