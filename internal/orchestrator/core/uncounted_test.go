package core

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// startWithClientsOnLastNode runs steps on a site whose source has all its sessions on node n4.
func startWithClientsOnLastNode(t *testing.T, steps ...string) *simulation {
	s := newSimulation(t, 1)
	s.source.clientNodeIndex = 4
	s.runSteps(steps...)
	s.runFor(time.Second)
	return s
}

// connectSourceClient adds a client that never leaves the source, and runs until the next poll.
func (s *simulation) connectSourceClient() {
	s.stuckCounts["routing"] = 1
	s.runFor(simulatedPollTicks * s.tickInterval)
}

func TestRetireIsRefusedWhileARunningNodeHasNoStatus(t *testing.T) {
	for name, inject := range map[string]func(*simulation){
		"follower":       func(*simulation) {},
		"leader":         func(s *simulation) { s.source.leaderIndex = 4 },
		"never answered": func(s *simulation) { s.views[RoleSource][4].Status = nil },
		"no quorum of statuses and no link": func(s *simulation) {
			s.source.hiddenNodeCount, s.linkDown = 4, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithClientsOnLastNode(t, "run")
			s.source.hiddenNodeCount = 1
			inject(s)
			s.connectSourceClient()
			s.runFor(time.Minute)
			s.expectOutcome(s.submitStep("retire"), OutcomeRefused, "cannot be counted", `"n4"`, s.Source.Endpoints[4])
		})
	}
}

func TestRetireIsRefusedIfThePlanOmitsANode(t *testing.T) {
	s := startWithClientsOnLastNode(t, "run")
	s.source.unplannedNodes = []string{"n5"}
	s.expectOutcome(s.submitStep("retire"), OutcomeRefused, `"n5"`, "the plan's endpoints omit a node")
}

func TestRetireWaitsForTheClientsOfAStoppedNode(t *testing.T) {
	// The failover starts when the node stops, however old its last status is.
	for _, hiddenDuration := range []time.Duration{0, time.Minute} {
		t.Run(hiddenDuration.String(), func(t *testing.T) {
			s := startWithClientsOnLastNode(t, "run")
			s.connectSourceClient()
			s.source.hiddenNodeCount = 1
			s.runFor(hiddenDuration)
			s.source.deadNodeCount = 1
			id := s.submitStep("retire")
			s.runFor(4 * time.Second)
			s.source.clientNodeIndex = 0
			s.expectOutcome(id, OutcomeRefused, `1 of group "routing"`)
		})
	}
}

func TestStoppedNodesDelayRetireOnlyForTheClientFailover(t *testing.T) {
	for name, inject := range map[string]func(*simulation){
		"one node": func(s *simulation) { s.source.deadNodeCount = 1 },
		"a quorum": func(s *simulation) { s.source.deadNodeCount = 3 },
		"all":      func(s *simulation) { s.source.down = true },
	} {
		for _, downtime := range []time.Duration{0, time.Minute} {
			t.Run(name+" for "+downtime.String(), func(t *testing.T) {
				s := startWithClientsOnLastNode(t, "run")
				inject(s)
				s.runFor(downtime)
				started, expected := s.now, max(0, clientFailoverDuration-downtime)
				if name == "one node" {
					s.runSteps("retire")
				} else {
					s.runSteps("retire --abandon-source")
				}
				if elapsed := s.now.Sub(started); elapsed < expected || elapsed > expected+2*time.Second {
					t.Fatalf("retire took %s of simulated time, expected %s to %s", elapsed, expected,
						expected+2*time.Second)
				}
			})
		}
	}
}

func TestLinkRecoveryWithAnUncountedNode(t *testing.T) {
	for _, test := range []struct {
		name     string
		inject   func(*simulation)
		expected string
	}{
		{"running", func(s *simulation) { s.source.hiddenNodeCount = 1; s.runFor(time.Minute) }, "forced_rollback"},
		{"omitted from the plan", func(s *simulation) { s.source.unplannedNodes = []string{"n5"} }, "forced_rollback"},
		{"stops with a library client", func(s *simulation) {
			s.connectSourceClient()
			s.source.deadNodeCount = 1
		}, "forced_rollback"},
		{"stops with an etcd client", func(s *simulation) {
			s.source.unmanagedClients = []string{"127.0.0.1:5555"}
			s.runFor(time.Second)
			s.source.deadNodeCount = 1
		}, "forced_rollback"},
		{"stops long after its last status", func(s *simulation) {
			s.source.hiddenNodeCount = 1
			s.runFor(time.Minute)
			s.source.deadNodeCount = 1
		}, "forced_rollback"},
		{"stops without a client", func(s *simulation) { s.source.deadNodeCount = 1 }, "detach"},
		{"stopped a minute ago", func(s *simulation) {
			s.connectSourceClient()
			s.source.deadNodeCount = 1
			s.runFor(time.Minute)
		}, "detach"},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startWithClientsOnLastNode(t, "run")
			test.inject(s)
			s.linkDown = true
			s.expectWritesResume(850 * time.Millisecond)
			s.expectTransitions("attach promote " + test.expected)
		})
	}
}

func TestMovesFinishAndNameAnUncountedNode(t *testing.T) {
	s := startWithClientsOnLastNode(t, "seed")
	s.source.hiddenNodeCount, s.target.hiddenNodeCount = 1, 1
	s.expectOutcome(s.submitStep("move all"), OutcomeDone, "the clients of cluster old cannot be counted",
		s.Source.Endpoints[4])
	s.expectOutcome(s.submitStep("rollback all"), OutcomeDone, "the clients of cluster new cannot be counted",
		s.Target.Endpoints[4])
	s.expectHome("routing", "old")
	s.source.deadNodeCount = 1
	s.expectOutcome(s.submitStep("move routing"), OutcomeDone, "may still be reconnecting from "+s.Source.Endpoints[4])
}

func TestPreflightWarnsOfUncountedClients(t *testing.T) {
	s := startWithClientsOnLastNode(t)
	s.source.hiddenNodeCount = 1
	for deadNodeCount, expected := range []bool{true, false} {
		s.source.deadNodeCount = deadNodeCount
		s.runFor(time.Second)
		report := RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionPreflight})
		hasWarning := slices.ContainsFunc(report.Checks, func(check Check) bool {
			return check.Severity == SeverityWarning && strings.Contains(check.Message, "cannot be counted")
		})
		if hasWarning != expected || report.HasFailed() {
			t.Errorf("checks with deadNodeCount %d are %+v, expected no failure and hasWarning %v", deadNodeCount,
				report.Checks, expected)
		}
	}
}

func TestRetireWaitsForAClientWithTheLongestTimeout(t *testing.T) {
	s := startWithClientsOnLastNode(t, "run")
	s.source.deadNodeCount = 1
	id := s.submitStep("retire")
	s.runFor(kv.MaxSilenceTimeout)
	s.source.clientNodeIndex = 0
	s.connectSourceClient()
	s.expectOutcome(id, OutcomeRefused, "responsive clients remain")
}

func TestOnlyATypedRefusalShowsThatANodeHasExited(t *testing.T) {
	forwarded := kv.NewError(kv.CodeUnavailable, "dial of a peer: connection refused")
	if (NodeView{Err: forwarded}).isRefusing() ||
		!(NodeView{Err: kv.ErrUnavailable, DialErr: fmt.Errorf("%w: translated", syscall.ECONNREFUSED)}).isRefusing() {
		t.Error("isRefusing follows the text of the error, expected its type")
	}
}
