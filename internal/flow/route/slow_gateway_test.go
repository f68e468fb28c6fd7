package route

import (
	"testing"
	"time"
)

func TestClientLeavesASlowGatewayAndReturnsOnceItHasRecovered(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := startGatewayClient(t, seed, 2+int(seed%3), seed%2 == 0)
		slow, standby := m.getActiveGateway(), m.getStandby()
		m.gateways[slow].isSlow = true
		m.runFor(5 * time.Second)
		m.requireTrue(m.getActiveGateway() == slow, "the client left %s, which had asked only others to", slow)
		m.gateways[slow].shedsClient = true
		m.runUntil(200*time.Millisecond, "the client is on its standby", func() bool {
			return m.getActiveGateway() == standby
		})
		m.requireTrue(m.gatewayDialCount == 0, "the move has counts %+v, expected no dial", m.modelCounts)
		m.gateways[slow].shedsClient = false
		for range 120 {
			m.runFor(time.Second)
			m.requireTrue(m.getActiveGateway() == standby, "the client is on %q while %s is slow", m.getActiveGateway(),
				slow)
		}
		m.gateways[slow].isSlow = false
		m.runUntil(2*time.Minute, "the client has returned", func() bool { return m.getActiveGateway() == slow })
		m.requireTrue(m.maxLatency < 100*time.Millisecond &&
			len(m.directDials) == 0, "the counts are %+v, expected no wait", m.modelCounts)
	}
}

func TestClientWithoutAStandbyPassesOverOtherSlowGateways(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := newSiteModel(t, seed, 4)
		for _, g := range m.gateways {
			g.isFull = true
		}
		m.startClient([]string{"g:0", "g:1", "g:2", "g:3"})
		m.settle()
		first := m.getActiveGateway()
		for _, g := range m.gateways {
			g.isSlow, g.shedsClient = true, true
		}
		m.modelCounts = modelCounts{}
		for range 60 {
			m.runFor(time.Second)
			m.requireTrue(m.getActiveGateway() == first, "the client is on %q, which is as slow as %s",
				m.getActiveGateway(), first)
		}
		m.requireTrue(m.gatewayDialCount <= 10 && len(m.directDials) == 0,
			"the counts are %+v, expected at most 10 dials", m.modelCounts)
		healthy := "g:0"
		if first == healthy {
			healthy = "g:1"
		}
		*m.gateways[healthy] = modelGateway{isFull: true}
		m.runUntil(31*time.Second, "the client is on the healthy gateway", func() bool {
			return m.getActiveGateway() == healthy
		})
		*m.gateways[healthy] = modelGateway{isDead: true}
		m.runUntil(time.Second, "a slow gateway has replaced the dead one", func() bool {
			return m.getActiveGateway() != healthy && m.getActiveGateway() != ""
		})
	}
}

func TestShortOverloadOfAllGatewaysCostsNoHandshake(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := startGatewayClient(t, seed, 2+int(seed%3), seed%2 == 0)
		standby := m.getStandby()
		for _, g := range m.gateways {
			g.isSlow, g.shedsClient = true, true
		}
		m.runFor(6 * time.Second)
		m.requireTrue(m.getStandby() == standby && m.gatewayDialCount+m.standbyDialCount+m.attachCount == 0,
			"the standby is %q with counts %+v, expected %q and no dial", m.getStandby(), m.modelCounts, standby)
	}
}

// The standby connection may lead to a slow gateway too, which is better than one that delays the client.
func TestClientThatASlowGatewayDelaysLeavesAtOnce(t *testing.T) {
	for name, injectFault := range map[string]func(m *siteModel, g *modelGateway){
		"lost session": func(m *siteModel, g *modelGateway) {
			// The nodes' answers to new sessions are lost for a while too.
			m.failSession(m.findSession(m.router.GetActive().ID))
			g.isStalled = true
		},
		"unanswered ping after a late reply": func(m *siteModel, g *modelGateway) {
			m.router.HandleReply(m.now, m.router.GetActive().ID, m.now.Add(-time.Second))
			g.isOneWay = true
		},
		"unanswered request": func(_ *siteModel, g *modelGateway) { g.shedsClient, g.isStalled = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(modelSeedCount) {
				m := startGatewayClient(t, seed, 2+int(seed%3), false)
				congested, standby := m.gateways[m.getActiveGateway()], m.getStandby()
				congested.isSlow, m.gateways[standby].isSlow = true, seed%2 == 0
				m.runFor(time.Second)
				injectFault(m, congested)
				m.runFor(time.Second)
				m.requireTrue(m.getActiveGateway() == standby && m.gatewayDialCount == 0 && len(m.directDials) == 0 &&
					m.maxLatency < 700*time.Millisecond,
					"the client is on %q with counts %+v, expected %q", m.getActiveGateway(), m.modelCounts, standby)
			}
		})
	}
}
