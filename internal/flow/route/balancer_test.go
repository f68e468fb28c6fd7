package route

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// healthCheckDelay is the time after which a load balancer omits a failed server.
const healthCheckDelay = 2 * time.Second

// failBackend gives every dial to the failed server for delay, which is the worst case, and then to healthy.
func (m *siteModel) failBackend(failed, healthy string, delay time.Duration) {
	omittedAt := m.now.Add(delay)
	m.selectBackend = func() string {
		if m.now.Before(omittedAt) {
			return failed
		}
		return healthy
	}
}

func TestClientLeavesAFailedGatewayBehindOneAddress(t *testing.T) {
	for name := range listGatewayFaults(time.Time{}) {
		for _, delay := range []time.Duration{0, healthCheckDelay} {
			var maxLatency time.Duration
			for seed := range uint64(modelSeedCount) {
				m := newSiteModel(t, seed, 2+int(seed%3)*4)
				addresses := slices.Sorted(maps.Keys(m.gateways))
				// Some plans list the load balancer in place of the gateways.
				if seed%4 == 0 {
					m.publishGateways(balancerAddress)
				}
				m.isBehindNAT, m.selectBackend = true, func() string { return addresses[0] }
				m.startClient([]string{balancerAddress})
				m.runFor(2 * time.Second)
				*m.gateways[addresses[0]] = listGatewayFaults(m.now)[name]
				m.failBackend(addresses[0], addresses[1], delay)
				m.runFor(10 * time.Second)
				m.requireTrue(m.isServedBy(m.clusters[0]) && m.getActiveGateway() == aliasPrefix+addresses[1],
					"%s: the client is on %q with counts %+v", name, m.getActiveGateway(), m.modelCounts)
				maxLatency = max(maxLatency, m.maxLatency)
			}
			t.Logf("%s, omitted after %v: longest request %v", name, delay, maxLatency)
			if maxLatency > delay+maxFaultWait {
				t.Errorf("%s, omitted after %v: a request waited %v, expected at most %v more", name, delay, maxLatency,
					maxFaultWait)
			}
		}
	}
}

func TestClientLeavesAnIsolatedNodeBehindOneAddress(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := newSiteModel(t, seed, 0)
		c := m.clusters[0]
		m.isBehindNAT, m.selectBackend = true, func() string { return c.addresses[0] }
		m.startClient(nil, kv.ClusterTopology{Protocol: c.protocol, Nodes: []kv.Server{{Address: balancerAddress}}})
		m.runFor(2 * time.Second)
		c.isolatedNode = aliasPrefix + c.addresses[0]
		delay := time.Duration(seed%2) * healthCheckDelay
		m.failBackend(c.addresses[0], c.addresses[1], delay)
		m.runFor(10 * time.Second)
		node, _ := m.getActive()
		m.requireTrue(strings.HasSuffix(node, c.addresses[1]) && m.maxLatency <= delay+maxFaultWait,
			"the client is on %q with counts %+v, expected %s within %v", node, m.modelCounts, c.addresses[1],
			delay+maxFaultWait)
	}
}

func TestOutageOfTheNodesLimitsDialsOfALoadBalancer(t *testing.T) {
	const outage = 30 * time.Second
	for name, test := range map[string]struct {
		isBehindNAT, isBalancerListed      bool
		maxBalancerDialCount, maxDialCount int
	}{
		// A listed gateway answers, which ends the redials of the load balancer. In the other cases they back off.
		"reachable gateways":   {false, false, 2, 12},
		"unreachable gateways": {true, false, 8, 14},
		"listed load balancer": {false, true, 8, 8},
	} {
		for seed := range uint64(modelSeedCount) {
			m, balancerDialCount := newSiteModel(t, seed, 3), 0
			if test.isBalancerListed {
				m.publishGateways(balancerAddress)
			}
			m.isBehindNAT, m.notice.SessionCount = test.isBehindNAT, 8000
			m.selectBackend = func() string { balancerDialCount++; return "g:0" }
			m.startClient([]string{balancerAddress})
			m.runFor(2 * time.Second)
			m.clusters[0].isDown = true
			m.runFor(outage)
			m.requireTrue(balancerDialCount <= test.maxBalancerDialCount && m.gatewayDialCount <= test.maxDialCount,
				"%s: %d dials of the load balancer and %d of all gateways in %v, expected at most %d and %d", name,
				balancerDialCount, m.gatewayDialCount, outage, test.maxBalancerDialCount, test.maxDialCount)
		}
	}
}
