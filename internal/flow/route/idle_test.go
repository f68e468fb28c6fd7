package route

import (
	"slices"
	"testing"
	"time"
)

func (s *simulation) findIdleSession() *simulatedSession {
	if index := slices.IndexFunc(s.sessions, func(session *simulatedSession) bool {
		return !session.attached && session.notice != nil
	}); index >= 0 {
		return s.sessions[index]
	}
	return nil
}

func TestIdleSessionIsReplacedOnlyIfItsNodeIsUnresponsive(t *testing.T) {
	for seed := range uint64(10) {
		s := startSimulation(t, seed, true)
		s.runFor(3 * IdleInterval)
		s.requireTrue(s.dialCount == 0, "%d dials between heartbeats", s.dialCount)
		idle := s.findIdleSession()
		s.nodes[1][idle.endpoint].paused = true
		s.runUntil(40*time.Second, "the idle session is replaced", func() bool {
			return s.findIdleSession() != nil && s.findIdleSession() != idle
		})
	}
}

func TestSuspectIdleSessionDoesNotDelayAMoveUntilItsHeartbeat(t *testing.T) {
	for seed := range uint64(10) {
		s := startSimulation(t, seed, true)
		idle := s.findIdleSession()
		s.runUntil(IdleInterval, "a heartbeat has arrived", func() bool { return idle.sentAt.Equal(s.now) })
		s.nodes[1][idle.endpoint].paused = true
		s.runFor(time.Second)
		s.router.probeSession(s.router.findSession(idle.id))
		s.stepRouter()
		s.runFor(time.Second)
		s.assignCluster(1)
		s.runUntil(9*time.Second, "the target serves", func() bool { return s.isServedBy(1) })
	}
}

func TestTargetThatStartsLateGetsOneDialAClientAtABoundedRate(t *testing.T) {
	const clientCount, intervalCount = 200, 4
	for sessionCount, spread := range map[int64]time.Duration{
		400: 800 * time.Millisecond, 8000: 16 * time.Second, 1 << 62: 16 * time.Second,
	} {
		var dialCounts [intervalCount]int
		for seed := range uint64(clientCount) {
			s := newSimulation(t, seed)
			s.sessionCount = sessionCount
			// The target's hosts refuse a dial, or do not answer it.
			s.setCluster(1, simulatedNode{dead: seed%2 == 0, paused: seed%2 == 1})
			s.runFor(30 * time.Second)
			s.setCluster(1, simulatedNode{unseeded: true})
			s.runFor(5 * time.Second)
			s.requireTrue(s.dialCount == 1+comparedNodeCount,
				"%d dials before the seed, expected only those of the start", s.dialCount)
			s.linked = true
			elapsed := s.runUntil(spread+3*tickInterval, "the idle session is open", func() bool {
				return s.findIdleSession() != nil
			})
			dialCounts[min(elapsed*intervalCount/spread, intervalCount-1)]++
			s.setCluster(1, simulatedNode{})
			s.runFor(time.Second)
			s.assignCluster(1)
			s.runUntil(5*tickInterval, "the target serves", func() bool { return s.isServedBy(1) })
			s.requireTrue(s.dialCount == 2+comparedNodeCount, "%d dials in all, expected %d", s.dialCount,
				2+comparedNodeCount)
		}
		if slices.Max(dialCounts[:]) > 3*clientCount/intervalCount/2 {
			t.Errorf("with SessionCount %d, the quarters of %v had %v dials, expected an even spread", sessionCount,
				spread, dialCounts)
		}
	}
}
