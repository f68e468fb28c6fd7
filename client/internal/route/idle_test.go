package route

import (
	"slices"
	"testing"
	"time"
)

func (s *simulation) findIdleSession() *simulatedSession {
	if index := slices.IndexFunc(s.sessions, func(session *simulatedSession) bool { return !session.attached && session.notice != nil }); index >= 0 {
		return s.sessions[index]
	}
	return nil
}

func TestIdleSessionIsReplacedOnlyIfItsNodeIsSilent(t *testing.T) {
	for seed := range uint64(10) {
		s := startSimulation(t, seed, true)
		s.runFor(3 * IdleInterval)
		s.requireTrue(s.dialCount == 0, "%d dials between heartbeats", s.dialCount)
		idle := s.findIdleSession()
		s.nodes[1][idle.endpoint].paused = true
		s.runUntil(40*time.Second, "the idle session is replaced", func() bool { return s.findIdleSession() != nil && s.findIdleSession() != idle })
	}
}

func TestSuspectIdleSessionDoesNotDelayAMoveUntilItsHeartbeat(t *testing.T) {
	for seed := range uint64(10) {
		s := startSimulation(t, seed, true)
		idle := s.findIdleSession()
		s.runUntil(IdleInterval, "a heartbeat has arrived", func() bool { return idle.sentAt.Equal(s.now) })
		s.nodes[1][idle.endpoint].paused = true
		s.runFor(time.Second)
		s.router.AcquireHedge(s.now, []SessionID{idle.id}, HedgeDelay)
		s.stepRouter()
		s.runFor(time.Second)
		s.assignCluster(1)
		s.runUntil(9*time.Second, "the target serves", func() bool { return s.isServedBy(1) })
	}
}
