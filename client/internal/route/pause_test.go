package route

import (
	"testing"
	"time"
)

func TestPausesOfOneNodeDoNotProlongItsTimeouts(t *testing.T) {
	for _, linked := range []bool{false, true} {
		runFleet(t, linked, func(s *simulation) time.Duration {
			node := s.getActiveNode()
			s.runFor(time.Duration(s.random.IntN(60)) * tickInterval)
			for _, pause := range []time.Duration{500 * time.Millisecond, 750 * time.Millisecond, time.Second, 1500 * time.Millisecond, 2 * time.Second} {
				node.paused = true
				s.runFor(pause)
				node.paused = false
				s.runFor(100 * time.Millisecond)
			}
			node.paused = true
			s.startRequest()
			return s.runUntil(1200*time.Millisecond, "the request is answered", func() bool { return len(s.requests) == 0 })
		})
	}
}

func TestRequestLeavesANodeThatRunsOnlyToSendHeartbeats(t *testing.T) {
	const periodTickCount = 80
	for _, linked := range []bool{false, true} {
		runFleet(t, linked, func(s *simulation) time.Duration {
			node, startTick := s.getActiveNode(), s.random.IntN(4*periodTickCount)
			node.isStuck = true
			for tick := range startTick + int(1900*time.Millisecond/tickInterval) {
				if node.paused = (tick+1)%periodTickCount != 0; tick == startTick {
					s.startRequest()
				}
				s.advanceTick()
			}
			s.requireTrue(len(s.requests) == 0, "the request of tick %d is unanswered after 1.9s", startTick)
			return s.maxLatency
		})
	}
}

func TestOverdueRequestDoesNotWaitForAnElectionAgain(t *testing.T) {
	runFleet(t, false, func(s *simulation) time.Duration {
		node := s.getActiveNode()
		node.isStuck = true
		s.startRequest()
		// An isolated follower may need this long to notice.
		s.runFor(1400 * time.Millisecond)
		node.notServing = true
		return s.runUntil(10*tickInterval, "the request is answered", func() bool { return len(s.requests) == 0 })
	})
}

func TestClientsReturnInTimeToARestartedCluster(t *testing.T) {
	earliest := time.Hour
	result := runFleet(t, true, func(s *simulation) time.Duration {
		s.setCluster(0, simulatedNode{dead: true})
		s.runFor(30 * time.Second)
		s.setCluster(0, simulatedNode{})
		elapsed := s.runUntil(minReturnDelay+returnDelayJitter+10*tickInterval, "the source serves", func() bool { return s.isServedBy(0) })
		earliest = min(earliest, elapsed)
		return elapsed
	})
	if earliest < minReturnDelay || result.maxDuration-earliest < 2*time.Second {
		t.Errorf("clients returned between %v and %v, expected a spread of 2s from %v", earliest, result.maxDuration, minReturnDelay)
	}
}
