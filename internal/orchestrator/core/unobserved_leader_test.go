package core

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// hideLeaders makes node n4 the leader of each cluster in roles, and stops its answers to polls.
func (s *simulation) hideLeaders(roles ...Role) {
	for _, role := range roles {
		cluster := s.getCluster(role)
		cluster.leaderIndex, cluster.hiddenNodeCount = 4, 1
	}
	s.runFor(3 * time.Second)
}

func TestRecoveryWithAnUnobservedLeader(t *testing.T) {
	for _, test := range []struct {
		name     string
		inject   func(*simulation)
		expected string
		limit    time.Duration
	}{
		{"target unresponsive", func(s *simulation) { s.target.down = true }, "forced_rollback", time.Second},
		{"target refuses connections", func(s *simulation) {
			s.target.down, s.target.pollErr = true, syscall.ECONNREFUSED
		}, "forced_rollback", 600 * time.Millisecond},
		{"target restarts empty", func(s *simulation) {
			s.target.eraseDisks()
		}, "forced_rollback", 600 * time.Millisecond},
		{"link down", func(s *simulation) { s.linkDown = true }, "forced_rollback", 1200 * time.Millisecond},
		{"source unresponsive", func(s *simulation) { s.source.down = true }, "detach", time.Second},
		{"stuck rollback", func(s *simulation) {
			s.injectAfter("rollback", func() { s.linkDown = true })
			s.runSteps("rollback all")
		}, "rollback forced_rollback", 1200 * time.Millisecond},
		{"stuck promote", func(s *simulation) {
			s.runSteps("rollback all")
			s.injectAfter("promote", func() { s.target.down = true })
			s.submitStep("promote")
		}, "rollback promote forced_rollback", time.Second},
	} {
		for name, roles := range map[string][]Role{
			"source": {RoleSource}, "target": {RoleTarget}, "both": {RoleSource, RoleTarget},
		} {
			t.Run(test.name+"/"+name, func(t *testing.T) {
				s := startWithClientsOnLastNode(t, "run")
				s.connectSourceClient()
				s.hideLeaders(roles...)
				test.inject(s)
				s.expectWritesResume(test.limit)
				s.expectTransitions("attach promote " + test.expected)
				t.Logf("longest write gap: %s", s.longestWriteGap)
			})
		}
	}
}

func TestElectionCausesNoRecoveryWhileFollowersReportTheOldLeader(t *testing.T) {
	for _, role := range []Role{RoleSource, RoleTarget} {
		for wasObserved, reportDuration := range map[bool]time.Duration{
			true: 1300 * time.Millisecond, false: 800 * time.Millisecond,
		} {
			t.Run(fmt.Sprintf("role %d wasObserved %v", role, wasObserved), func(t *testing.T) {
				s := newSimulation(t, 1)
				cluster := s.getCluster(role)
				cluster.leaderIndex = 4
				s.runSteps("run")
				if !wasObserved {
					s.hideLeaders(role)
				}
				oldTerm, reportEnd := cluster.term, s.now.Add(reportDuration)
				cluster.hiddenNodeCount = 1
				cluster.modifyStatus = func(status *replication.Status) {
					if s.now.Before(reportEnd) {
						status.Term, status.Leader = oldTerm, "n4"
					}
				}
				cluster.startElection(s.now.Add(1800 * time.Millisecond))
				s.runFor(20 * time.Second)
				s.expectTransitions("attach promote")
			})
		}
	}
}

func TestUnobservedLeaderNeedsAQuorumOfConnectedFollowers(t *testing.T) {
	for name, modifyStatus := range map[string]func(*replication.Status){
		"no leader":    func(status *replication.Status) { status.Leader = "" },
		"older term":   func(status *replication.Status) { status.Term-- },
		"disconnected": func(status *replication.Status) { status.ConnectedPeers = nil },
		"recovering":   func(status *replication.Status) { status.Recovering = true },
		"resigned":     func(status *replication.Status) { status.Leader = "n3" },
	} {
		s := newSimulation(t, 1)
		s.hideLeaders(RoleSource)
		for index, expected := range []string{"n4", "n4", ""} {
			modifyStatus(s.views[RoleSource][index].Status)
			if actual := summarizeCluster(s.Source, RoleSource,
				s.views[RoleSource]).describeCluster().Leader; actual != expected {
				t.Errorf("%s on %d followers: the leader is %q, expected %q", name, index+1, actual, expected)
			}
		}
	}
}

func TestStepsFinishWithUnobservedLeaders(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.hideLeaders(RoleSource, RoleTarget)
	s.runSteps("run", "cancel", "run")
	s.expectOutcome(s.submitStep("retire"), OutcomeRefused, "cannot be counted")
	s.source.hiddenNodeCount = 0
	s.runSteps("retire")
	s.checkWrites()
}

func TestEmptyLogDoesNotReconcileTheEpochOfFollowers(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	oldControl := s.source.control
	s.runSteps("promote")
	s.source.modifyStatus = func(status *replication.Status) {
		if !status.IsLeader {
			status.Control = oldControl
		}
	}
	s.hideLeaders(RoleSource)
	s.target.hidden = true
	s.runFor(time.Second)
	s.eraseLog()
	s.expectOutcome(s.submitStep("cancel"), OutcomeRefused, "have not confirmed their epoch")
	s.target.hidden = false
	s.runUntil("an epoch is reconciled", func() bool { return s.getRecord().Transition.To.Epoch != 0 })
	if reconciled := s.getRecord().Transition.To; reconciled != s.target.control.Configuration {
		t.Fatalf("reconciled %+v, expected %+v", reconciled, s.target.control.Configuration)
	}
}

func TestLagOfFollowersIsNotTakenForARestore(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.hideLeaders(RoleSource)
	s.source.hung = true
	s.source.modifyStatus = func(status *replication.Status) { status.Position.Sequence-- }
	s.runFor(10 * time.Second)
	s.expectTransitions("attach")
}

func TestLeaseExpiriesAreCountedWithAnUnobservedLeader(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.hideLeaders(RoleSource)
	s.source.expiredLeaseCount += 100
	s.runFor(time.Second)
	if samples := s.machines[s.Name].rates.samples; samples[len(samples)-1].expiryCount != 100 {
		t.Fatalf("expiryCount is %d, expected 100", samples[len(samples)-1].expiryCount)
	}
}
