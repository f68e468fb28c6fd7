package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

var leavingFlow = kv.Flow{Credit: 1, HeartbeatInterval: kv.ActiveHeartbeatInterval, ShouldLeave: true}

func TestClientLeavesASlowNodeAndReturnsOnlyOnceItMay(t *testing.T) {
	result := runFleet(t, true, func(s *simulation) time.Duration {
		slow := s.getActiveNode()
		slow.flow, slow.isStuck = leavingFlow, true
		s.startRequest()
		elapsed := s.runUntil(time.Second, "the request and the watches have moved", func() bool {
			return s.getActiveNode() != slow && len(s.requests) == 0
		})
		s.runFor(time.Minute)
		s.requireTrue(s.isServedBy(0) && s.attachCount == 1, "%d attaches while the node was slow", s.attachCount)
		*slow = simulatedNode{}
		s.runUntil(time.Minute, "the client has returned", func() bool { return s.getActiveNode() == slow })
		return elapsed
	})
	if result.dialCount > 6*result.clientCount {
		t.Errorf("result is %+v, expected at most 6 dials a client", result)
	}
}

func TestClientStaysIfEveryNodeAsksItToLeave(t *testing.T) {
	s := startSimulation(t, 1, true)
	s.setCluster(0, simulatedNode{flow: leavingFlow})
	s.runFor(10 * time.Second)
	s.startRequest()
	s.runUntil(3*tickInterval, "the request is answered", func() bool { return len(s.requests) == 0 })
	s.requireTrue(s.attachCount == 0 && s.dialCount <= 10, "%d attaches and %d dials", s.attachCount, s.dialCount)
}

func TestAnnouncedDelayPreventsEveryReaction(t *testing.T) {
	const requestCount = 30
	result := runFleet(t, true, func(s *simulation) time.Duration {
		node := simulatedNode{
			flow: kv.Flow{Credit: 1, HeartbeatInterval: kv.MaxHeartbeatInterval, Delay: 1600 * time.Millisecond},
		}
		s.setCluster(0, node)
		s.getActiveNode().flow.HeartbeatInterval = kv.ActiveHeartbeatInterval
		s.runFor(time.Second)
		node.maxDelay = 3 * time.Second
		s.setCluster(0, node)
		for range requestCount {
			s.startRequest()
			s.runFor(time.Second)
		}
		s.requireTrue(s.probeCount == 0, "%d probes", s.probeCount)
		return 0
	})
	if result.dialCount != 0 || result.attachCount != 0 || result.copyCount != requestCount*result.clientCount {
		t.Errorf("result is %+v, expected no dial, no attach and one attempt a request", result)
	}
}

func TestPausedNodeIsLeftWithinTheStatedMaximum(t *testing.T) {
	for flow, timeout := range map[kv.Flow]time.Duration{
		{Credit: 1, HeartbeatInterval: time.Second}:                 time.Second + responseTimeout,
		{Credit: 1, HeartbeatInterval: time.Hour, Delay: time.Hour}: kv.MaxSilenceTimeout,
	} {
		s := startSimulation(t, 1, false)
		node := s.getActiveNode()
		node.flow, s.sessions[0].probed = flow, true
		s.advanceTick()
		node.paused = true
		elapsed := s.runUntil(timeout+3*tickInterval, "the client has left", func() bool { return s.dialCount > 0 })
		s.requireTrue(elapsed >= timeout, "the client left after %v with %+v, expected %v", elapsed, flow, timeout)
	}
}

func TestRequestLeavesAServingNodeThatNeverAnswers(t *testing.T) {
	for _, linked := range []bool{false, true} {
		runFleet(t, linked, func(s *simulation) time.Duration {
			s.getActiveNode().isStuck = true
			s.startRequest()
			return s.runUntil(2*minStallTimeout+10*tickInterval, "the request is answered", func() bool {
				return len(s.requests) == 0
			})
		})
	}
}

func TestLostDialsAreRepeatedWithoutBackoff(t *testing.T) {
	runFleet(t, false, func(s *simulation) time.Duration {
		s.setCluster(1, simulatedNode{dead: true})
		for _, endpoint := range s.router.clusters[0].order[:nodeCount-1] {
			s.nodes[0][endpoint].paused = true
		}
		s.startRequest()
		return s.runUntil(1500*time.Millisecond, "the fourth dial has answered the request", func() bool {
			return len(s.requests) == 0
		})
	})
}

func TestProbeFollowsALongerHeartbeatIntervalUpToALimit(t *testing.T) {
	const ms = time.Millisecond
	for interval, expected := range map[time.Duration]time.Duration{
		600 * ms: 100 * ms, 800 * ms: 200 * ms, 1000 * ms: 300 * ms, 2000 * ms: 500 * ms,
	} {
		s := startSimulation(t, 1, false)
		// A simulated node uses a new interval before it announces it.
		for current := kv.ActiveHeartbeatInterval; current <= interval; current += 20 * ms {
			s.setCluster(0, simulatedNode{flow: kv.Flow{Credit: 2, HeartbeatInterval: current}})
			s.runFor(2 * current)
		}
		s.getActiveNode().paused = true
		s.startRequest()
		elapsed := s.runUntil(time.Second, "the session is probed", func() bool { return s.probeCount > 0 })
		s.requireTrue((elapsed-expected).Abs() <= 4*tickInterval,
			"with heartbeats each %v the probe came after %v, expected %v", interval, elapsed, expected)
	}
}

func TestIdleSessionIsNotDialedWhileTheNodeAnnouncesADelay(t *testing.T) {
	s := startSimulation(t, 1, false)
	flow := kv.Flow{Credit: 2, HeartbeatInterval: kv.ActiveHeartbeatInterval, Delay: 100 * time.Millisecond}
	s.setCluster(0, simulatedNode{flow: flow})
	s.runFor(10 * time.Second)
	s.linked = true
	s.runFor(3 * idleDialJitter)
	s.requireTrue(s.dialCount == 0, "%d dials during the delay, expected 0", s.dialCount)
	flow.Delay = 0
	s.setCluster(0, simulatedNode{flow: flow})
	s.runUntil(idleDialJitter+time.Second, "the idle session is dialed", func() bool { return s.dialCount == 1 })
}
