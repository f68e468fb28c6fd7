package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestSteadyClientStepsOnlyForItsReports(t *testing.T) {
	const duration = time.Minute
	for seed := range testsupport.GetSeedCount(20) {
		for _, requestInterval := range []time.Duration{duration, 700 * time.Millisecond} {
			s := startSimulation(t, seed, seed%2 == 0)
			s.stepCount = 0
			for range duration / requestInterval {
				s.startRequest()
				s.runFor(requestInterval)
			}
			// A report takes three steps: one that sends it, the next, and one for an idle session's deadline.
			maxCount := int(3 * (duration/reportInterval + 1))
			s.requireTrue(s.stepCount <= maxCount, "%d steps in %v with a request every %v, expected at most %d",
				s.stepCount, duration, requestInterval, maxCount)
		}
	}
}

func TestExplainedDelayCausesNoProbes(t *testing.T) {
	const maxDelay = 400 * time.Millisecond
	for seed := range testsupport.GetSeedCount(20) {
		for _, isAnnounced := range []bool{false, true} {
			s := startSimulation(t, seed, true)
			node := s.getActiveNode()
			if node.maxDelay = maxDelay; isAnnounced {
				node.flow = kv.Flow{Credit: 1, HeartbeatInterval: kv.ActiveHeartbeatInterval, Delay: maxDelay / 2}
			} else {
				s.minInputLag = maxDelay
			}
			s.runFor(3 * time.Second)
			s.probeCount = 0
			s.runFor(time.Minute)
			// A move to the preferred node has a probe of its own.
			s.requireTrue(s.probeCount <= s.attachCount, "%d probes and %d attaches with isAnnounced %t",
				s.probeCount, s.attachCount, isAnnounced)
		}
	}
}

func TestSteadyClientOfAGatewayStepsOnlyAtDeadlines(t *testing.T) {
	const duration, requestInterval = time.Minute, 500 * time.Millisecond
	for seed := range testsupport.GetSeedCount(20) {
		m := startGatewayClient(t, seed, 3, seed%2 == 0)
		for range duration / requestInterval {
			m.isIdle = false
			m.runFor(tickInterval)
			m.isIdle = true
			m.runFor(requestInterval - tickInterval)
		}
		maxCount := int(3 * (duration/reportInterval + 1))
		m.requireTrue(m.stepCount <= maxCount, "%d steps in %v, expected at most %d", m.stepCount, duration, maxCount)
	}
}
