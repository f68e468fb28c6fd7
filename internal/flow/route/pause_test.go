package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestPausesOfOneNodeDoNotProlongItsTimeouts(t *testing.T) {
	for _, linked := range []bool{false, true} {
		runFleet(t, linked, func(s *simulation) time.Duration {
			node := s.getActiveNode()
			s.runFor(time.Duration(s.random.IntN(60)) * tickInterval)
			for _, pause := range []time.Duration{
				500 * time.Millisecond, 750 * time.Millisecond, time.Second, 1500 * time.Millisecond, 2 * time.Second,
			} {
				node.paused = true
				s.runFor(pause)
				node.paused = false
				s.runFor(100 * time.Millisecond)
			}
			node.paused = true
			s.startRequest()
			return s.runUntil(1200*time.Millisecond, "the request is answered", func() bool {
				return len(s.requests) == 0
			})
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
				node.paused = (tick+1)%periodTickCount != 0
				if tick == startTick {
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
		elapsed := s.runUntil(minReturnDelay+returnDelayJitter+10*tickInterval, "the source serves", func() bool {
			return s.isServedBy(0)
		})
		earliest = min(earliest, elapsed)
		return elapsed
	})
	if earliest < minReturnDelay || result.maxDuration-earliest < 2*time.Second {
		t.Errorf("clients returned between %v and %v, expected a spread of 2s from %v", earliest, result.maxDuration,
			minReturnDelay)
	}
}

// addSecondaryOnActiveNode moves the watches to a second session on their node, and returns the first.
func (s *simulation) addSecondaryOnActiveNode() SessionID {
	secondary := s.router.GetActive()
	s.router.clusters[secondary.Cluster].rebalanceID = s.router.dialEndpoint(secondary.Cluster, secondary.Endpoint)
	s.stepRouter()
	s.runFor(time.Second)
	s.requireTrue(s.router.GetActive() != secondary && s.findSession(secondary.ID) != nil, "session %d is not a spare",
		secondary.ID)
	return secondary.ID
}

func TestWatchesSkipASecondarySessionOnThePausedNode(t *testing.T) {
	for _, linked := range []bool{false, true} {
		s := startSimulation(t, 1, linked)
		s.addSecondaryOnActiveNode()
		s.getActiveNode().paused = true
		s.runUntil(IdleTimeout+5*tickInterval, "another node serves", func() bool { return s.isServedBy(0) })
	}
}

func TestSecondarySessionIsKeptIfItsNodeAnswers(t *testing.T) {
	s := startSimulation(t, 1, false)
	secondaryID := s.addSecondaryOnActiveNode()
	active := s.router.GetActive()
	s.findSession(active.ID).arrivesAt = s.now.Add(time.Hour)
	s.runFor(IdleTimeout + unresponsiveRetention + 5*tickInterval)
	s.requireTrue(s.router.GetActive() != active, "the unresponsive session is still active")
	s.requireTrue(s.router.getHealth(s.router.findSession(secondaryID)) == healthServing,
		"spare session %d is not serving", secondaryID)
}

func TestDialDuringAPartitionIsOneSampleOfDelay(t *testing.T) {
	s := startSimulation(t, 1, false)
	endpoint := s.router.clusters[0].order[1]
	s.nodes[0][endpoint].paused = true
	dialed := s.router.findSession(s.router.dialEndpoint(0, endpoint))
	s.router.clusters[0].rebalanceID = dialed.ID
	s.stepRouter()
	s.runFor(dialTimeout / 2)
	s.nodes[0][endpoint].paused = false
	s.advanceTick()
	actual := dialed.delay.Get(s.now)
	s.requireTrue(actual == dialed.delay.MaxGrowth, "the delay is %v, expected %v", actual, dialed.delay.MaxGrowth)
}

func TestIdleTimeBeforeAnAttachIsNoDelay(t *testing.T) {
	s := startSimulation(t, 1, true)
	s.router.HandleAssignment(kv.Assignment{Cluster: clusterNames[1], Epoch: s.assignment.Epoch + 1})
	s.stepRouter()
	s.runUntil(3*tickInterval, "the target serves", func() bool { return s.isServedBy(1) })
	actual := s.router.GetActive().delay.Get(s.now)
	s.requireTrue(actual < normalDelay, "the delay is %v, expected less than %v", actual, normalDelay)
}
