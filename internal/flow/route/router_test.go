package route

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// All times in this file are simulated.
const (
	maxFaultWait = 2 * time.Second
	// maxRecoveryDelay is the longest wait of a request after its client's node has recovered.
	maxRecoveryDelay = 250 * time.Millisecond
)

func TestStartIsNotSlowedByTheOtherCluster(t *testing.T) {
	for _, fault := range []simulatedNode{{}, {dead: true}, {paused: true}, {unseeded: true}} {
		for cluster := range 2 {
			s := newSimulation(t, uint64(cluster))
			s.assignCluster(cluster)
			s.setCluster(1-cluster, fault)
			timeout, maxDialCount := 3*tickInterval, 3
			if fault.dead || fault.paused {
				timeout, maxDialCount = 4*tickInterval, 1+comparedNodeCount
			}
			if fault.paused {
				timeout += maxRoundTrip
			}
			s.runUntil(timeout, "the assigned cluster serves", func() bool { return s.isServedBy(cluster) })
			s.runFor(time.Minute)
			expectedCount := 1
			if fault.unseeded {
				expectedCount = 2
			}
			s.requireTrue(len(s.sessions) == expectedCount && s.dialCount <= maxDialCount,
				"fault %+v: %d sessions after %d dials", fault, len(s.sessions), s.dialCount)
			for _, session := range s.sessions {
				s.requireTrue(session.notice != nil && session.attached == (session.cluster == cluster),
					"fault %+v: session %+v, expected it to be open, and attached only if on cluster %d", fault,
					session, cluster)
			}
		}
	}
}

func TestSeedReusesTheSessionOnAnEmptyTarget(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, seed)
		// The target answers after the source has begun to serve.
		s.setCluster(1, simulatedNode{unseeded: true, paused: true})
		s.runFor(time.Second)
		s.setCluster(1, simulatedNode{unseeded: true})
		s.runFor(time.Minute)
		s.linked, s.dialCount = true, 0
		s.runFor(idleDialJitter)
		s.setCluster(1, simulatedNode{})
		s.runFor(time.Second)
		s.assignCluster(1)
		s.runUntil(5*tickInterval, "the target serves", func() bool { return s.isServedBy(1) })
		s.requireTrue(s.dialCount == 0, "%d dials from the seed to the move, expected none", s.dialCount)
	}
}

func TestClientsSpreadEvenlyBeforeAndAfterAFailure(t *testing.T) {
	const clientCount = 2000
	var before, after [nodeCount]int
	for seed := range uint64(clientCount) {
		s := newSimulation(t, seed)
		s.runFor(100 * time.Millisecond)
		before[s.router.GetActive().Endpoint]++
		s.nodes[0][0].dead = true
		s.runFor(100 * time.Millisecond)
		after[s.router.GetActive().Endpoint]++
	}
	for endpoint := 1; endpoint < nodeCount; endpoint++ {
		if before[endpoint] < 340 || before[endpoint] > 460 || after[endpoint] < 430 || after[endpoint] > 570 {
			t.Fatalf("client counts are %v, and %v without node 0", before, after)
		}
	}
}

func TestRollingRestartLeavesClientsSpreadEvenly(t *testing.T) {
	const clientCount = 300
	var sessionCounts [2][nodeCount]int
	for seed := range uint64(clientCount) {
		s := startSimulation(t, seed, true)
		for endpoint := range nodeCount - 1 {
			s.nodes[0][endpoint].dead, s.nodes[1][endpoint].dead = true, true
			s.runFor(3 * time.Second)
			s.nodes[0][endpoint].dead, s.nodes[1][endpoint].dead = false, false
		}
		s.runFor(minRebalanceDelay + rebalanceDelayJitter + secondaryRetention + time.Second)
		for _, session := range s.sessions {
			sessionCounts[session.cluster][session.endpoint]++
		}
	}
	for _, counts := range sessionCounts {
		if slices.Min(counts[:]) < clientCount/8 || slices.Max(counts[:]) > clientCount/3 {
			t.Errorf("session counts are %v, expected about %d on each node", counts, clientCount/nodeCount)
		}
	}
}

func TestLossOfAClusterCausesFewDials(t *testing.T) {
	for cluster, maxDialCount := range []int{4, 1} {
		result := runFleet(t, true, func(s *simulation) time.Duration {
			s.runFor(idleDialJitter)
			s.dialCount = 0
			s.setCluster(cluster, simulatedNode{dead: true})
			s.runFor(1500 * time.Millisecond)
			s.requireTrue(s.isServedBy(1-cluster), "client is not on the surviving cluster")
			return 0
		})
		if result.dialCount > maxDialCount*result.clientCount {
			t.Errorf("result is %+v without cluster %d, expected at most %d dials a client", result, cluster,
				maxDialCount)
		}
	}
}

func TestOverdueRequestOfANewClientReachesTheOtherCluster(t *testing.T) {
	for seed := range uint64(100) {
		s := newSimulation(t, seed)
		s.linked = true
		s.runFor(100 * time.Millisecond)
		// The link is cut: the assigned cluster answers no request, and takes 1.2 s to say so.
		s.stalled = true
		s.startRequest()
		s.runFor(1200 * time.Millisecond)
		s.stalled = false
		s.setCluster(0, simulatedNode{notServing: true})
		s.runUntil(500*time.Millisecond, "the request is answered", func() bool { return len(s.requests) == 0 })
	}
}

func TestMoveReusesTheIdleSession(t *testing.T) {
	result := runFleet(t, true, func(s *simulation) time.Duration {
		s.assignCluster(1)
		elapsed := s.runUntil(5*tickInterval, "the target serves", func() bool { return s.isServedBy(1) })
		s.runFor(20 * time.Second)
		return elapsed
	})
	if result.dialCount != 0 || result.attachCount != result.clientCount {
		t.Errorf("result is %+v, expected no dial and one attach a client", result)
	}
}

func TestFaultsMeetTheirDeadlines(t *testing.T) {
	for _, test := range []struct {
		name                 string
		inject               func(*simulation)
		cluster              int
		maxLatency, maxDelay time.Duration
	}{
		{"node killed", func(s *simulation) {
			s.getActiveNode().dead = true
		}, 0, 50 * time.Millisecond, 50 * time.Millisecond},
		{"node paused", func(s *simulation) {
			s.getActiveNode().paused = true
		}, 0, 700 * time.Millisecond, time.Second},
		{"node not serving", func(s *simulation) {
			s.getActiveNode().notServing = true
		}, 0, 1300 * time.Millisecond, time.Second},
		{"node degraded", func(s *simulation) {
			*s.getActiveNode() = simulatedNode{notServing: true, flow: leavingFlow}
		}, 0, 100 * time.Millisecond, 100 * time.Millisecond},
		{"cluster killed", func(s *simulation) {
			s.setCluster(0, simulatedNode{dead: true})
		}, 1, 100 * time.Millisecond, 100 * time.Millisecond},
		{"cluster paused", func(s *simulation) {
			s.setCluster(0, simulatedNode{paused: true})
		}, 1, time.Second, 1200 * time.Millisecond},
		{"cluster not serving", func(s *simulation) {
			s.setCluster(0, simulatedNode{notServing: true})
		}, 1, 1500 * time.Millisecond, 1200 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, linked := range []bool{false, true} {
				result := runFleet(t, linked, func(s *simulation) time.Duration {
					test.inject(s)
					if s.seed%2 == 0 {
						s.startRequest()
					}
					elapsed := s.runUntil(test.maxDelay, "the watches have moved", func() bool {
						return s.isServedBy(test.cluster)
					})
					s.runUntil(time.Second, "the request is answered", func() bool { return len(s.requests) == 0 })
					return elapsed
				})
				if result.maxLatency > test.maxLatency || result.attachCount != result.clientCount {
					t.Errorf("result is %+v, expected a latency within %v and one attach a client", result,
						test.maxLatency)
				}
			}
		})
	}
}

func TestElectionMovesNoClient(t *testing.T) {
	for _, linked := range []bool{false, true} {
		result := runFleet(t, linked, func(s *simulation) time.Duration {
			// Requests stall from the leader's failure; nodes notice it 300 ms later.
			s.stalled = true
			s.startRequest()
			s.runFor(300 * time.Millisecond)
			s.setCluster(0, simulatedNode{notServing: true})
			s.runFor(600 * time.Millisecond)
			s.stalled = false
			s.setCluster(0, simulatedNode{})
			s.runFor(5 * time.Second)
			return 0
		})
		if result.dialCount != 0 || result.attachCount != 0 {
			t.Errorf("result is %+v, expected no dial and no attach", result)
		}
	}
}

func TestClientStaysIfNoNodeIsBetter(t *testing.T) {
	result := runFleet(t, true, func(s *simulation) time.Duration {
		s.setCluster(0, simulatedNode{notServing: true})
		s.setCluster(1, simulatedNode{notServing: true})
		s.runFor(30 * time.Second)
		return 0
	})
	if result.attachCount != 0 || result.dialCount > 20*result.clientCount {
		t.Errorf("result is %+v, expected no attach and at most 20 dials a client", result)
	}
}

func TestOverloadCausesNoReconnectStorm(t *testing.T) {
	const requestCount = 60
	for _, linked := range []bool{false, true} {
		result := runFleet(t, linked, func(s *simulation) time.Duration {
			s.setCluster(0, simulatedNode{maxDelay: 1500 * time.Millisecond})
			s.setCluster(1, simulatedNode{maxDelay: 1500 * time.Millisecond})
			for range requestCount {
				s.startRequest()
				s.runFor(time.Second)
			}
			return 0
		})
		if result.attachCount > 2*result.clientCount || result.dialCount > 5*result.clientCount ||
			result.copyCount > 3*requestCount*result.clientCount/2 {
			t.Errorf("result is %+v, expected at most 2 attaches and 5 dials a client, and 1.5 copies a request",
				result)
		}
	}
}

func TestClientsReturnWithJitter(t *testing.T) {
	earliest := time.Hour
	result := runFleet(t, true, func(s *simulation) time.Duration {
		s.setCluster(0, simulatedNode{notServing: true})
		s.runFor(30 * time.Second)
		s.requireTrue(s.isServedBy(1), "client did not fall back")
		s.setCluster(0, simulatedNode{})
		elapsed := s.runUntil(4*time.Second, "the source serves", func() bool { return s.isServedBy(0) })
		earliest = min(earliest, elapsed)
		return elapsed
	})
	if result.maxDuration-earliest < 2*time.Second {
		t.Errorf("clients returned between %v and %v, expected a spread of 2s", earliest, result.maxDuration)
	}
}

func TestPauseOfTheClientIsNotIdleTime(t *testing.T) {
	result := runFleet(t, true, func(s *simulation) time.Duration {
		s.now = s.now.Add(45 * time.Second)
		// The timer runs before the socket is read.
		s.stepRouter()
		s.runFor(5 * time.Second)
		return 0
	})
	if result.dialCount != 0 || result.attachCount != 0 {
		t.Errorf("result is %+v, expected no dial and no attach", result)
	}
}

func TestNewClientSkipsARestartingNode(t *testing.T) {
	for seed := range uint64(100) {
		s := newSimulation(t, seed)
		s.setCluster(1, simulatedNode{dead: true})
		s.nodes[0][0].unseeded = true
		s.runUntil(6*tickInterval, "the assigned cluster serves", func() bool { return s.isServedBy(0) })
	}
}

func TestGrowingOverloadAddsLittleLoad(t *testing.T) {
	const requestCount = 60
	result := runFleet(t, true, func(s *simulation) time.Duration {
		for index := range requestCount {
			delay := time.Duration(index) * 100 * time.Millisecond
			s.setCluster(0, simulatedNode{maxDelay: delay})
			s.setCluster(1, simulatedNode{maxDelay: delay})
			s.startRequest()
			s.runFor(time.Second)
		}
		return 0
	})
	if result.attachCount > result.clientCount || result.dialCount > 2*result.clientCount ||
		result.copyCount > 5*requestCount*result.clientCount/4 {
		t.Errorf("result is %+v, expected at most 1 attach and 2 dials a client, and 1.25 copies a request", result)
	}
}

func TestLateClientLeavesAFailedNodeOnceItHasReadItsInput(t *testing.T) {
	const inputLag = 3 * time.Second
	s := startSimulation(t, 1, true)
	s.minInputLag = inputLag
	s.getActiveNode().paused = true
	elapsed := s.runUntil(inputLag+IdleTimeout+5*tickInterval, "the client dials", func() bool {
		return s.dialCount > 0
	})
	s.requireTrue(elapsed >= inputLag, "the client dialed after %v, expected at least %v", elapsed, inputLag)
	s.runUntil(10*tickInterval, "the watches have moved", func() bool { return s.attachCount > 0 })
}

func TestNewClientDoesNotWaitForAClusterThatIsNotServing(t *testing.T) {
	for seed := range uint64(100) {
		s := newSimulation(t, seed)
		s.linked = true
		s.setCluster(0, simulatedNode{notServing: true})
		s.setCluster(1, simulatedNode{maxDelay: 20 * time.Millisecond})
		s.runUntil(fallbackDelay+10*tickInterval, "the other cluster serves", func() bool { return s.isServedBy(1) })
	}
}

func TestAnOutageDoesNotSlowTheDetectionOfTheNextFault(t *testing.T) {
	runFleet(t, true, func(s *simulation) time.Duration {
		s.setCluster(0, simulatedNode{paused: true})
		s.setCluster(1, simulatedNode{paused: true})
		s.startRequest()
		s.runFor(25 * time.Second)
		s.setCluster(0, simulatedNode{})
		s.setCluster(1, simulatedNode{})
		s.runFor(3500 * time.Millisecond)
		s.getActiveNode().paused = true
		s.startRequest()
		return s.runUntil(maxFaultWait, "the request is answered and the watches have moved", func() bool {
			return len(s.requests) == 0 && (s.isServedBy(0) || s.isServedBy(1))
		})
	})
}

func TestRequestOnAPausedIdleSessionIsHedgedWhenTheActiveSessionRecovers(t *testing.T) {
	result := runFleet(t, true, func(s *simulation) time.Duration {
		// The idle session's node is the other cluster's leader. Its pause stalls the active node until the election
		// ends.
		s.setCluster(1, simulatedNode{paused: true})
		s.stalled = true
		s.startRequest()
		s.runFor(500 * time.Millisecond)
		s.setCluster(0, simulatedNode{notServing: true})
		s.runFor(200 * time.Millisecond)
		// The second request uses the idle session, whose latest notice is Serving.
		s.startRequest()
		s.runFor(100 * time.Millisecond)
		// The first request's latency of 800 ms raises the allowance to 1.5 s.
		s.stalled = false
		s.setCluster(0, simulatedNode{})
		return s.runUntil(2*maxFaultWait, "both requests are answered", func() bool { return len(s.requests) == 0 })
	})
	if result.maxDuration > maxRecoveryDelay || result.copyCount > 4*result.clientCount || result.dialCount != 0 ||
		result.attachCount != 0 {
		t.Errorf("result is %+v, expected both replies within %v of the recovery, at most 2 copies a request, no "+
			"dial and no attach", result, maxRecoveryDelay)
	}
}

// startBacklogOnPausedIdleSession starts requestCount requests during an outage of the active session,
// and returns after its recovery, before their first hedge timer.
func (s *simulation) startBacklogOnPausedIdleSession(requestCount int) (startedAt time.Time) {
	s.setCluster(1, simulatedNode{paused: true})
	s.stalled = true
	s.startRequest()
	s.runFor(660 * time.Millisecond)
	s.setCluster(0, simulatedNode{notServing: true})
	s.runFor(20 * time.Millisecond)
	startedAt = s.now
	for range requestCount {
		s.startRequest()
	}
	s.runFor(40 * time.Millisecond)
	// The first request's reply raises the allowance, and so the timeout of the backlog's probe.
	s.stalled = false
	s.setCluster(0, simulatedNode{})
	s.runFor(20 * time.Millisecond)
	return startedAt
}

func TestBacklogOnAPausedIdleSessionIsHedgedWhenTheActiveSessionRecovers(t *testing.T) {
	// The hedge budget admits 5 copies at once, and a client has at most 4096 active requests.
	for _, requestCount := range []int{6, 200, 4096} {
		for _, replyDelay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d requests, replies within %v", requestCount, replyDelay), func(t *testing.T) {
				var maxLatency time.Duration
				for seed := range uint64(10) {
					s := startSimulation(t, seed, true)
					startedAt := s.startBacklogOnPausedIdleSession(requestCount)
					s.setCluster(0, simulatedNode{maxDelay: replyDelay})
					s.runUntil(time.Minute, "every request is answered", func() bool { return len(s.requests) == 0 })
					maxLatency = max(maxLatency, s.now.Sub(startedAt))
					s.requireTrue(s.copyCount <= 2*(requestCount+1),
						"%d copies of %d requests, expected at most 2 a request", s.copyCount, requestCount+1)
				}
				if limit := maxRecoveryDelay + replyDelay + tickInterval; maxLatency > limit {
					t.Errorf("the backlog was answered after %v, expected at most %v", maxLatency, limit)
				}
			})
		}
	}
}

func TestRepeatedRecoveriesCopyAStalledRequestAtMostOnce(t *testing.T) {
	const requestCount = 200
	for _, test := range []struct {
		name               string
		notServingDuration time.Duration
		maxHedgeCount      int
	}{
		{"idle session has sent nothing", 100 * time.Millisecond, requestCount},
		{"idle session has answered a probe", 400 * time.Millisecond, requestCount},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startSimulation(t, 1, true)
			s.stalled = true
			s.setCluster(0, simulatedNode{notServing: true})
			s.runFor(20 * time.Millisecond)
			for range requestCount {
				s.startRequest()
			}
			s.runFor(test.notServingDuration)
			for index := range 15 {
				s.setCluster(0, simulatedNode{notServing: index%2 == 1})
				s.runFor(200 * time.Millisecond)
			}
			hedgeCount := s.copyCount - requestCount
			s.requireTrue(hedgeCount <= test.maxHedgeCount, "%d hedges of %d requests, expected at most %d", hedgeCount,
				requestCount, test.maxHedgeCount)
		})
	}
}

func TestRecoveriesDuringOverloadAddLittleLoad(t *testing.T) {
	const burstCount, burstSize = 60, 20
	result := runFleet(t, true, func(s *simulation) time.Duration {
		s.setCluster(1, simulatedNode{maxDelay: 1500 * time.Millisecond})
		for index := range burstCount {
			s.setCluster(0, simulatedNode{maxDelay: 1500 * time.Millisecond, notServing: index%10 == 5})
			for range burstSize {
				s.startRequest()
			}
			s.runFor(500 * time.Millisecond)
		}
		return 0
	})
	if result.copyCount > 11*burstCount*burstSize*result.clientCount/10 {
		t.Errorf("result is %+v, expected at most 1.1 copies a request", result)
	}
}
