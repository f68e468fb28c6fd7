package route

import (
	"testing"
	"time"
)

// cutLink makes cluster stop serving, and report the disconnection 200 ms later, as a node does.
func (s *simulation) cutLink(cluster int) {
	s.setCluster(cluster, simulatedNode{notServing: true})
	s.runFor(200 * time.Millisecond)
	s.setCluster(cluster, simulatedNode{notServing: true, disconnected: true})
}

func TestDisconnectedClusterIsLeftWithoutDials(t *testing.T) {
	result := runFleet(t, true, func(s *simulation) time.Duration {
		s.cutLink(0)
		elapsed := s.runUntil(250*time.Millisecond, "the watches have moved", func() bool { return s.isServedBy(1) })
		s.runFor(time.Second)
		return elapsed
	})
	if result.dialCount != 0 || result.attachCount != result.clientCount {
		t.Errorf("result is %+v, expected no dial and one attach a client", result)
	}
}

func TestNewClientLeavesDisconnectedCluster(t *testing.T) {
	for seed := range uint64(100) {
		s := newSimulation(t, seed)
		s.linked = true
		s.runFor(time.Second)
		s.cutLink(0)
		s.runUntil(300*time.Millisecond, "the watches have moved", func() bool { return s.isServedBy(1) })
	}
}

func TestClientReturnsIfOnlyItsNodeIsDisconnected(t *testing.T) {
	runFleet(t, true, func(s *simulation) time.Duration {
		*s.getActiveNode() = simulatedNode{notServing: true, disconnected: true}
		s.runFor(300 * time.Millisecond)
		return s.runUntil(8*time.Second, "the assigned cluster serves", func() bool { return s.isServedBy(0) })
	})
}

func TestBriefDisconnectionOfBothClustersMovesNoClient(t *testing.T) {
	result := runFleet(t, true, func(s *simulation) time.Duration {
		for _, node := range []simulatedNode{{notServing: true, disconnected: true}, {}} {
			s.setCluster(0, node)
			s.setCluster(1, node)
			s.runFor(600 * time.Millisecond)
		}
		return 0
	})
	if result.dialCount != 0 || result.attachCount != 0 {
		t.Errorf("result is %+v, expected no dial and no attach", result)
	}
}

func TestBacklogAfterForcedRollbackCausesNoDialToTheSurvivor(t *testing.T) {
	runFleet(t, true, func(s *simulation) time.Duration {
		s.stalled = true
		s.setCluster(0, simulatedNode{dead: true})
		s.startRequest()
		s.runFor(850 * time.Millisecond)
		s.assignCluster(1)
		s.runFor(700 * time.Millisecond)
		s.requireTrue(len(s.sessions) == 1, "client has %d sessions, expected 1", len(s.sessions))
		return 0
	})
}
