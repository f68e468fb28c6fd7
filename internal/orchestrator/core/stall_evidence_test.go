package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func (s *simulation) expectForcedRollbackWithin(timeout time.Duration) {
	s.t.Helper()
	s.runFor(timeout)
	s.expectTransitions("attach promote forced_rollback")
	s.runFor(time.Second)
	s.checkWrites()
}

func TestStalledTargetDisksNeedNoWaitingClient(t *testing.T) {
	s := startSyncModeWithSourceClients(t)
	s.stallDisks(s.target, RoleTarget, false)
	s.target.hung = true
	s.runFor(2 * time.Second)
	if blocked := s.describeSite().WritesBlocked; !strings.Contains(blocked, "disks of cluster new") {
		t.Errorf("WritesBlocked is %q, expected it to name the target's disks", blocked)
	}
	s.expectForcedRollbackWithin(1300 * time.Millisecond)
}

func TestHungTargetIsRecoveredUnderShortClientTimeouts(t *testing.T) {
	s := startSyncModeWithSourceClients(t)
	s.target.hung, s.target.writeLatency, s.source.losesConfirms = true, 500*time.Millisecond, true
	s.expectForcedRollbackWithin(3400 * time.Millisecond)
}

func TestOneSourceNodeDoesNotHideALostTarget(t *testing.T) {
	for name, modify := range map[string]func(*replication.Status){
		"no link":      func(status *replication.Status) { status.Control.Link.State = replication.LinkNone },
		"earlier link": func(status *replication.Status) { status.Control.Link.SeedID-- },
		"no leader":    func(status *replication.Status) { status.Leader = "" },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSyncModeWithSourceClients(t)
			s.source.modifyStatus = func(status *replication.Status) {
				if status.Node == "n4" {
					status.PeerContactAge = 0
					modify(status)
				}
			}
			s.target.down = true
			s.expectForcedRollbackWithin(StallTimeout)
		})
	}
}

func TestSourceThatCannotCallTheTargetTakesOver(t *testing.T) {
	t.Run("no bridge answers", func(t *testing.T) {
		s := startSyncModeWithSourceClients(t)
		s.source.losesRelays = true
		s.expectForcedRollbackWithin(maxRecoveryDelay)
	})
	t.Run("the bridges answer only pings", func(t *testing.T) {
		s := startSyncModeWithSourceClients(t)
		s.source.losesConfirms = true
		s.expectForcedRollbackWithin(overloadStallTimeout + time.Second)
	})
}

func TestPartialEvidenceCausesNoRecovery(t *testing.T) {
	for name, inject := range map[string]func(*simulation){
		"an unused source loses its relays": func(s *simulation) {
			s.runSteps("move all")
			s.source.losesRelays = true
		},
		"the source's probes are slow": func(s *simulation) { s.source.losesConfirms = true },
		"slow writes change nothing": func(s *simulation) {
			s.target.hung, s.target.writeLatency = true, time.Second
		},
		"two disks of an idle target stall": func(s *simulation) {
			s.target.hung = true
			s.target.modifyStatus = func(status *replication.Status) {
				if status.Node >= "n3" {
					status.LogWriteAge = time.Minute
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSyncModeWithSourceClients(t)
			inject(s)
			s.runFor(20 * time.Second)
			s.expectTransitions("attach promote")
		})
	}
}

func TestLagOfALeaderWithoutAcknowledgementsRefusesNoMove(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.modifyStatus = func(status *replication.Status) {
		if status.IsLeader {
			status.Lag = time.Minute
		}
	}
	s.runSteps("seed", "move all")
}

func TestRollbackNamesTheGateThatRefusesTheSourcesSeed(t *testing.T) {
	for name, damage := range map[string]func(*fakeCluster){
		"erased":   (*fakeCluster).eraseDisks,
		"restored": func(c *fakeCluster) { c.log = c.log[:len(c.log)-5] },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("run")
			s.source.down = true
			s.runFor(3 * time.Second)
			damage(s.source)
			s.source.down, s.source.modifyStatus = false, func(status *replication.Status) { status.BuildVersion = 2 }
			s.runFor(3 * time.Second)
			status := s.describeSite()
			if status.Rollback != RollbackUnavailable || !slices.ContainsFunc(status.Alerts, func(alert Alert) bool {
				return alert.Kind == AlertSeedRefused
			}) {
				t.Errorf("rollback is %s with the alerts %v, expected %s and %s", status.Rollback, status.Alerts,
					RollbackUnavailable, AlertSeedRefused)
			}
			s.expectOutcome(s.submitStep("rollback all"), OutcomeRefused, "feature version", "upgrade those nodes")
			s.source.modifyStatus = nil
			s.runSteps("rollback all")
		})
	}
}

func TestNodeOutsideItsClusterIsNotCountedAsReady(t *testing.T) {
	for expected, modify := range map[string]func(*replication.Status){
		"supports only feature version 2": func(status *replication.Status) { status.BuildVersion = 2 },
		"has no leader":                   func(status *replication.Status) { status.Leader = "" },
	} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		s.target.modifyStatus = func(status *replication.Status) {
			if status.Node == "n4" {
				modify(status)
			}
		}
		if target := s.describeSite().Target; target.ReadyNodeCount != 4 ||
			!strings.Contains(strings.Join(target.Problems, ""), expected) {
			t.Errorf("%d nodes are ready, with the problems %q; expected 4 and %q", target.ReadyNodeCount,
				target.Problems, expected)
		}
	}
}
