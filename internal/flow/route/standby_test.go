package route

import (
	"slices"
	"testing"
	"time"
)

// getStandby returns the address of an open standby connection, or "".
func (m *siteModel) getStandby() string {
	if index := slices.IndexFunc(m.connections, func(c *modelConnection) bool {
		return c.isStandby && c.state.Topology != nil
	}); index >= 0 {
		return m.connections[index].address
	}
	return ""
}

// hasOnlyCurrentAndStandby allows a standby connection only if the client has a second address of the current one's
// kind.
func (m *siteModel) hasOnlyCurrentAndStandby() bool {
	if len(m.router.gateways.listStandbyEndpoints()) == 1 {
		return len(m.connections) == 1
	}
	return len(m.connections) == 2 && m.getStandby() != "" && m.getStandby() != m.getActiveGateway()
}

func TestFailoverWaitsForNoHandshake(t *testing.T) {
	for name := range listGatewayFaults(time.Time{}) {
		var maxLatency time.Duration
		for seed := range uint64(modelSeedCount) {
			m := startGatewayClient(t, seed, 2+int(seed%3), seed%2 == 0)
			standby := m.getStandby()
			for _, g := range m.gateways {
				g.handshakeDelay = 5 * time.Second
			}
			*m.gateways[m.getActiveGateway()] = listGatewayFaults(m.now)[name]
			m.runFor(3 * time.Second)
			m.requireTrue(m.getActiveGateway() == standby && m.gatewayDialCount+len(m.directDials) == 0,
				"%s: the client is on %q with counts %+v, expected %q and no dial", name, m.getActiveGateway(),
				m.modelCounts, standby)
			maxLatency = max(maxLatency, m.maxLatency)
		}
		t.Logf("%s: longest request %v", name, maxLatency)
		if maxLatency > 500*time.Millisecond {
			t.Errorf("%s: a request waited %v, expected at most 500ms", name, maxLatency)
		}
	}
}

func TestClientWithAStandbyOpensNoSessionThroughACutOffGateway(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := startGatewayClient(t, seed, 3, seed%2 == 0)
		standby := m.getStandby()
		*m.gateways[m.getActiveGateway()] = modelGateway{cutOffAt: m.now}
		m.gateways[standby].isPaused = true
		m.runFor(nodeIdleTimeout + minDialInterval/2)
		m.gateways[standby].isPaused = false
		m.runFor(3 * time.Second)
		m.requireTrue(m.getActiveGateway() == standby && m.cutOffDialCount == 0,
			"the client is on %q with counts %+v, expected %q and no cutOffDialCount", m.getActiveGateway(),
			m.modelCounts, standby)
	}
}

func TestClientPassesOverAFailedStandby(t *testing.T) {
	for name := range listGatewayFaults(time.Time{}) {
		for seed := range uint64(modelSeedCount) {
			m := startGatewayClient(t, seed, 3, seed%2 == 0)
			failed := []string{m.getActiveGateway(), m.getStandby()}
			for _, address := range failed {
				*m.gateways[address] = listGatewayFaults(m.now)[name]
			}
			m.runFor(4 * time.Second)
			m.requireTrue(m.getActiveGateway() != "" && !slices.Contains(failed, m.getActiveGateway()) &&
				m.maxLatency <= maxFaultWait,
				"%s: the client is on %q with counts %+v", name, m.getActiveGateway(), m.modelCounts)
		}
	}
}

func TestStandbyDialsArePacedAndReturnToTheSecondGateway(t *testing.T) {
	const clientCount = 200
	var dialsBySecond [20]int
	for seed := range uint64(clientCount) {
		m := newSiteModel(t, seed, 3)
		m.notice.SessionCount, m.isIdle = 8000, true
		m.startClient([]string{"g:0", "g:1", "g:2"})
		dialsBySecond[m.runUntil(20*time.Second, "a standby is open", func() bool {
			return m.getStandby() != ""
		})/time.Second]++
		if seed%10 != 0 {
			continue
		}
		second := m.getStandby()
		m.gateways[second].isDead = true
		m.runUntil(40*time.Second, "the third gateway is the standby", func() bool {
			return m.getStandby() != "" && m.getStandby() != second
		})
		m.gateways[second].isDead = false
		m.runUntil(35*time.Second, "the second gateway is the standby", func() bool {
			m.requireTrue(m.getStandby() != "", "the client closed its standby connection before it had another")
			return m.getStandby() == second && m.hasOnlyCurrentAndStandby()
		})
	}
	if slices.Max(dialsBySecond[:]) > clientCount/8 {
		t.Errorf("the standby dials in each second are %v, expected at most %d", dialsBySecond, clientCount/8)
	}
}

func TestRefusedStandbyDialsBackOff(t *testing.T) {
	m := startGatewayClient(t, 1, 2, false)
	m.gateways[m.getStandby()].isFull, m.isIdle = true, true
	m.runFor(10 * time.Minute)
	m.requireTrue(m.standbyDialCount >= 2 && m.standbyDialCount <= 6, "%d standby dials in 10 minutes, expected 2 to 6",
		m.standbyDialCount)
}

// A gateway that is short of CPU reads each socket once in a pass of its queue.
func TestEquallySlowGatewaysCauseNoDialAndNoMove(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := startGatewayClient(t, seed, 2+int(seed%3), seed%2 == 0)
		first, standby, sessionCount := m.getActiveGateway(), m.getStandby(), len(m.sessions)
		for range 10 {
			for _, g := range m.gateways {
				g.isPaused = true
			}
			m.runFor(600 * time.Millisecond)
			m.gateways[standby].isPaused = false
			m.runFor(100 * time.Millisecond)
			m.gateways[first].isPaused = false
			m.runFor(5 * tickInterval)
			m.requireTrue(len(m.sessions) == sessionCount, "the client has %d sessions, expected %d", len(m.sessions),
				sessionCount)
		}
		m.requireTrue(m.getActiveGateway() == first && m.getStandby() == standby &&
			m.gatewayDialCount+m.standbyDialCount+m.attachCount+len(m.directDials) == 0, "the counts are %+v",
			m.modelCounts)
	}
}

// A gateway on a lossy path answers just often enough to end each search for another.
func TestLateAnswersDoNotKeepAClientOnItsGateway(t *testing.T) {
	for _, hasStandby := range []bool{false, true} {
		for seed := range uint64(modelSeedCount) {
			m := startGatewayClient(t, seed, 2+int(seed%3), seed%2 == 0)
			late := m.getActiveGateway()
			for address, g := range m.gateways {
				g.isFull, g.handshakeDelay = !hasStandby && address != late, 300*time.Millisecond
			}
			m.runFor(tickInterval)
			m.gateways[late].isPaused = true
			m.runUntil(time.Second, "the client has turned to another gateway", func() bool {
				return m.gatewayDialCount > 0 ||
					m.router.gateways.endpoints.getAddress(m.router.gateways.current.endpoint) != late
			})
			m.gateways[late].isPaused = false
			m.runUntil(500*time.Millisecond, "another gateway serves", func() bool {
				return m.getActiveGateway() != late
			})
			m.requireTrue(m.gatewayDialCount <= 1 && len(m.directDials) == 0, "the counts are %+v", m.modelCounts)
		}
	}
}

func TestRequestsLeaveAnAbandonedGatewayThatStillAnswers(t *testing.T) {
	m := startGatewayClient(t, 1, 2, false)
	first, previous := m.getActiveGateway(), m.router.GetActive()
	m.isIdle = true
	m.runFor(2 * tickInterval)
	// The model answers only its own request, so this one stays in progress.
	m.router.AcquireSession(m.now, 0)
	m.gateways[first].isSlow, m.gateways[first].shedsClient = true, true
	m.runUntil(200*time.Millisecond, "another gateway serves", func() bool { return m.getActiveGateway() != first })
	m.requireTrue(len(previous.sendTimes) == 0, "%d requests remain on the slow gateway", len(previous.sendTimes))
}

func TestClientThatOneGatewayRefusesAStandbyDoesNotAskTheOthersAtOnce(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := newSiteModel(t, seed, 4)
		m.notice.SessionCount, m.isIdle = 100, true
		for _, g := range m.gateways {
			g.isFull = true
		}
		m.startClient([]string{"g:0", "g:1", "g:2", "g:3"})
		m.runFor(2 * minRebalanceDelay)
		m.requireTrue(m.standbyDialCount == 1, "%d standby dials, expected 1", m.standbyDialCount)
	}
}

func TestFailoverOpensTheIdleSessionAfterTheActiveOne(t *testing.T) {
	earlyCount := 0
	for seed := range uint64(modelSeedCount) {
		m := startGatewayClient(t, seed, 3, true)
		standby := m.getStandby()
		countSessions := func() (count int) {
			for _, s := range m.sessions {
				if s.via.address == standby {
					count++
				}
			}
			return count
		}
		m.gateways[m.getActiveGateway()].isPaused = true
		m.runUntil(time.Second, "the client opens a session", func() bool { return countSessions() > 0 })
		earlyCount += countSessions() - 1
		m.runUntil(idleRedialJitter+time.Second, "the client has both sessions", func() bool {
			return countSessions() == 2
		})
	}
	if earlyCount > modelSeedCount/10 {
		t.Errorf("%d of %d clients opened both sessions at once, expected at most a tenth", earlyCount, modelSeedCount)
	}
}

func TestLateStandbyIsAdoptedAfterTwiceItsLateness(t *testing.T) {
	const lateness = 200 * time.Millisecond
	for seed := range uint64(modelSeedCount) {
		m := startGatewayClient(t, seed, 3, false)
		standby := m.getStandby()
		m.gateways[m.getActiveGateway()].isPaused, m.gateways[standby].isPaused = true, true
		m.runUntil(time.Second, "it is activated", func() bool { return m.router.gateways.standby.ready == nil })
		m.runFor(normalDelay + lateness - tickInterval)
		m.gateways[standby].isPaused = false
		elapsed := m.runUntil(time.Second, "it is adopted", func() bool { return m.getActiveGateway() == standby })
		m.requireTrue(elapsed >= lateness && elapsed <= lateness+5*tickInterval,
			"the client moved %v after the answer, expected %v", elapsed, lateness)
	}
}
