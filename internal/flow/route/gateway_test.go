package route

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const modelSeedCount = 40

// startGatewayClient returns a settled client that lists only gateways. A linked site has a second cluster.
func startGatewayClient(t *testing.T, seed uint64, gatewayCount int, isLinked bool) *siteModel {
	m := newSiteModel(t, seed, gatewayCount)
	if isLinked {
		m.beginMigration(m.clusters[0], newModelCluster("b", "v2"))
	}
	m.startClient(slices.Sorted(maps.Keys(m.gateways)))
	m.isIdle = true
	m.runFor(2*secondaryRetention + time.Duration(seed%60)*tickInterval)
	m.requireTrue(m.isServedBy(m.clusters[0]) && m.gatewayDialCount == 1 && len(m.directDials) == 0,
		"the start has counts %+v, expected one dial of a gateway", m.modelCounts)
	m.modelCounts, m.isIdle = modelCounts{}, false
	return m
}

func listGatewayFaults(now time.Time) map[string]modelGateway {
	return map[string]modelGateway{
		"dead": {isDead: true}, "paused": {isPaused: true}, "unreachable": {isUnreachable: true},
		"one-way": {isOneWay: true}, "cut off": {cutOffAt: now}, "draining": {isDraining: true},
	}
}

func TestClientLeavesAFailedGatewayWithinTheWriteBound(t *testing.T) {
	for name := range listGatewayFaults(time.Time{}) {
		for _, gatewayCount := range []int{1, 2, 4} {
			var maxLatency time.Duration
			for seed := range uint64(modelSeedCount) {
				m := startGatewayClient(t, seed, gatewayCount, seed%2 == 0)
				failed := m.getActiveGateway()
				*m.gateways[failed] = listGatewayFaults(m.now)[name]
				m.runFor(4 * time.Second)
				m.requireTrue(m.isServedBy(m.clusters[0]) && m.getActiveGateway() != failed && m.attachCount == 1,
					"%s, 1 of %d: the client is on %q with counts %+v", name, gatewayCount, m.getActiveGateway(),
					m.modelCounts)
				m.requireTrue(gatewayCount == 1 || len(m.directDials) == 0 && m.gatewayDialCount <= 2,
					"%s, 1 of %d: the counts are %+v, expected no direct dial", name, gatewayCount, m.modelCounts)
				maxLatency = max(maxLatency, m.maxLatency)
			}
			t.Logf("%s, 1 of %d: longest request %v", name, gatewayCount, maxLatency)
			if maxLatency > maxFaultWait || name == "draining" && maxLatency > tickInterval {
				t.Errorf("%s, 1 of %d gateways: a request waited %v", name, gatewayCount, maxLatency)
			}
		}
	}
}

func TestClientWorksDirectlyWithoutGatewaysAndReturns(t *testing.T) {
	for name := range listGatewayFaults(time.Time{}) {
		for seed := range uint64(modelSeedCount / 4) {
			m := startGatewayClient(t, seed, 3, seed%2 == 0)
			for _, g := range m.gateways {
				*g = listGatewayFaults(m.now)[name]
			}
			m.runFor(time.Minute)
			m.requireTrue(m.isServedBy(m.clusters[0]) && m.getActiveGateway() == "" && m.maxLatency <= maxFaultWait &&
				m.attachCount == 1,
				"%s: the client is on %q with counts %+v", name, m.getActiveGateway(), m.modelCounts)
			for _, g := range m.gateways {
				*g = modelGateway{}
			}
			m.maxLatency = 0
			m.runUntil(time.Minute, "the client has only a gateway's sessions", func() bool {
				return !slices.ContainsFunc(m.sessions, func(s *modelSession) bool { return s.via == nil })
			})
			m.requireTrue(m.maxLatency <= tickInterval, "%s: the return delayed a request by %v", name, m.maxLatency)
		}
	}
}

func TestNodeFailuresAndMovesNeedNoConnection(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := startGatewayClient(t, seed, 3, true)
		source, target := m.clusters[0], m.clusters[1]
		// The leader dies, and an election follows.
		m.deadNode, _ = m.getActive()
		source.isLeaderless, target.isLeaderless = true, true
		m.runFor(900 * time.Millisecond)
		source.isLeaderless, target.isLeaderless = false, false
		m.runFor(5 * time.Second)
		m.assignCluster(target)
		m.runUntil(10*tickInterval, "the target serves", func() bool { return m.isServedBy(target) })
		// The target is lost, and a forced rollback follows.
		target.isDown, source.isLeaderless = true, true
		m.runFor(1200 * time.Millisecond)
		source.isLeaderless = false
		m.assignCluster(source)
		m.runFor(time.Minute)
		m.requireTrue(m.isServedBy(source) && m.gatewayDialCount+m.standbyDialCount+len(m.directDials) == 0,
			"the counts are %+v", m.modelCounts)
	}
}

func TestSlowSurvivorSendsClientsToTheNodesAtALimitedRate(t *testing.T) {
	const clientCount, sessionCount = 400, 40_000
	directCount := 0
	for seed := range uint64(clientCount) {
		m := newSiteModel(t, seed, 2)
		m.notice.SessionCount = sessionCount
		m.startClient([]string{"g:0", "g:1"})
		m.runFor(2 * time.Second)
		for address, g := range m.gateways {
			g.isDead, g.handshakeDelay = address == m.getActiveGateway(), 2600*time.Millisecond
		}
		m.runFor(3 * time.Second)
		directCount += min(len(m.directDials), 1)
		m.runFor(2 * time.Second)
		m.requireTrue(m.getActiveGateway() != "", "the client has stayed direct")
	}
	// A node takes 4,000 clients a second, and 1.1 s pass from directTimeout to the handshake's end.
	if expected := clientCount * 4400 / sessionCount; directCount > expected*3/2 {
		t.Errorf("%d of %d clients dialed a node, expected about %d", directCount, clientCount, expected)
	}
}

func TestOutageOfTheNodesLeavesClientsOnTheirGateways(t *testing.T) {
	const clientCount, outage = 100, 30 * time.Second
	for _, fault := range []modelCluster{{isDown: true}, {isLeaderless: true}} {
		directCount, gatewayDialCount := 0, 0
		for seed := range uint64(clientCount) {
			m := newSiteModel(t, seed, 3)
			m.notice.SessionCount = 40_000
			m.startClient([]string{"g:0", "g:1", "g:2"})
			m.runFor(2 * time.Second)
			c := m.clusters[0]
			c.isDown, c.isLeaderless = fault.isDown, fault.isLeaderless
			m.runFor(outage)
			c.isDown, c.isLeaderless = false, false
			m.runUntil(1500*time.Millisecond, "the cluster serves", func() bool { return m.isServedBy(c) })
			m.runFor(time.Second)
			gatewayDialCount += m.gatewayDialCount - 1
			if m.getActiveGateway() == "" {
				directCount++
			}
		}
		t.Logf("%+v: %d of %d clients are direct, after %d dials of gateways", fault, directCount, clientCount,
			gatewayDialCount)
		if directCount > clientCount/8 || gatewayDialCount > 5*clientCount {
			t.Errorf("%+v: %d of %d clients are direct, after %d dials of gateways", fault, directCount, clientCount,
				gatewayDialCount)
		}
	}
}

func TestDirectClientsMoveToGatewaysPacedAndRebalance(t *testing.T) {
	const clientCount = 300
	var before, after [4]int
	var movesBySecond [20]int
	for seed := range uint64(clientCount) {
		m := newSiteModel(t, seed, 0)
		m.notice.SessionCount = 8000
		m.startClient(nil, m.clusters[0].describe(""))
		m.runFor(time.Second)
		m.modelCounts = modelCounts{}
		m.publishGateways("g:0", "g:1", "g:2")
		movesBySecond[m.runUntil(20*time.Second, "a gateway serves", func() bool {
			return m.getActiveGateway() != ""
		})/time.Second]++
		first := m.getActiveGateway()
		m.publishGateways("g:0", "g:1", "g:2", "g:3")
		m.runFor(25*time.Second + secondaryRetention)
		second := m.getActiveGateway()
		m.requireTrue(second == first || second == "g:3", "the client moved from %s to %s", first, second)
		m.requireTrue(m.maxLatency <= tickInterval && len(m.sessions) == 1 && m.hasOnlyCurrentAndStandby(),
			"%d sessions and %d connections remain, with counts %+v", len(m.sessions), len(m.connections),
			m.modelCounts)
		before[first[2]-'0']++
		after[second[2]-'0']++
	}
	if slices.Max(movesBySecond[:]) > clientCount/8 || slices.Min(before[:3]) < clientCount/4 ||
		slices.Min(after[:]) < clientCount/6 {
		t.Errorf("the moves in each second are %v, and the clients of each gateway %v and then %v", movesBySecond,
			before, after)
	}
}

func TestClientReturnsToItsGatewayOnlyOnceThatServes(t *testing.T) {
	for seed := range uint64(modelSeedCount / 4) {
		m := startGatewayClient(t, seed, 3, true)
		preferred := m.getActiveGateway()
		*m.gateways[preferred] = modelGateway{isDead: true}
		m.runFor(time.Second)
		m.modelCounts = modelCounts{}
		for _, reachedCluster := range []string{"", "b"} {
			*m.gateways[preferred] = modelGateway{
				cutOffAt: m.now.Add(-time.Second), reachedCluster: kv.ClusterName(reachedCluster),
			}
			m.runFor(time.Minute)
			m.requireTrue(m.attachCount == 0 && m.gatewayDialCount > 0 && m.gatewayDialCount <= 12,
				"the counts are %+v", m.modelCounts)
		}
		*m.gateways[preferred] = modelGateway{}
		m.runUntil(35*time.Second, "the client has returned", func() bool { return m.getActiveGateway() == preferred })
		m.requireTrue(m.maxLatency <= tickInterval, "a request waited %v", m.maxLatency)
	}
}

func TestGatewayThatReachesOnlyTheOtherClusterIsLeft(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := startGatewayClient(t, seed, 1+int(seed%3), true)
		*m.gateways[m.getActiveGateway()] = modelGateway{cutOffAt: m.now, reachedCluster: "b"}
		m.runFor(2 * time.Second)
		m.runUntil(40*time.Second, "the assigned cluster serves", func() bool { return m.isServedBy(m.clusters[0]) })
		m.requireTrue(m.maxLatency <= maxFaultWait, "a request waited %v", m.maxLatency)
	}
}

func TestClientsLeaveGatewaysThatTheTopologyDrops(t *testing.T) {
	for seed := range uint64(modelSeedCount / 4) {
		m := startGatewayClient(t, seed, 2, false)
		for _, expected := range [][]string{{"g:5"}, nil} {
			m.publishGateways(expected...)
			m.runFor(10 * time.Second)
			m.requireTrue(m.getActiveGateway() == strings.Join(expected, "") && m.maxLatency <= tickInterval,
				"the client is on %q with counts %+v, expected %v", m.getActiveGateway(), m.modelCounts, expected)
		}
	}
}

func TestClientBehindNATKeepsItsGatewayAddress(t *testing.T) {
	for seed := range uint64(modelSeedCount / 4) {
		m := newSiteModel(t, seed, 3)
		m.isBehindNAT = true
		m.startClient([]string{aliasPrefix + "g:0"})
		m.runFor(time.Minute)
		m.requireTrue(m.gatewayDialCount == 1, "the counts are %+v", m.modelCounts)
		m.gateways["g:0"].isDead = true
		m.runFor(time.Duration(1+seed) * time.Second)
		m.gateways["g:0"].isDead = false
		m.runUntil(2*time.Second, "the gateway serves", func() bool { return m.isServedBy(m.clusters[0]) })
	}
}

func TestRandomGatewayFaultsKeepInvariantsAndConverge(t *testing.T) {
	for seed := range testsupport.GetSeedCount(150) {
		random := rand.New(rand.NewPCG(seed, 2))
		m := newSiteModel(t, seed, 1+random.IntN(4))
		m.beginMigration(m.clusters[0], newModelCluster("b", "v2"))
		prefix := []string{"", aliasPrefix}[random.IntN(2)]
		configured := []kv.ClusterTopology{m.clusters[0].describe(prefix), m.clusters[1].describe(prefix)}
		if clusterCount := random.IntN(3); clusterCount == 0 || random.IntN(2) == 0 {
			m.startClient([]string{prefix + "g:0"}, configured[:clusterCount]...)
		} else {
			m.startClient(nil, configured[:clusterCount]...)
		}
		for range 25 {
			faults := listGatewayFaults(m.now)
			faults["none"], faults["slow"] = modelGateway{}, modelGateway{handshakeDelay: 2 * time.Second}
			faults["partial"] = modelGateway{cutOffAt: m.now, reachedCluster: "b"}
			fault, c := faults[slices.Sorted(maps.Keys(faults))[random.IntN(len(faults))]], m.clusters[random.IntN(2)]
			switch random.IntN(6) {
			case 0, 1:
				*m.gateways[fmt.Sprint("g:", random.IntN(len(m.gateways)))] = fault
			case 2:
				*m.getGateway(cmp.Or(m.getActiveGateway(), "g:0")) = fault
			case 3:
				c.isDown, c.isLeaderless = random.IntN(3) == 0, random.IntN(3) == 0
			case 4:
				m.assignCluster(c)
			case 5:
				m.publishGateways(slices.Sorted(maps.Keys(m.gateways))[random.IntN(len(m.gateways)+1):]...)
			}
			m.runFor(time.Duration(random.IntN(300)) * tickInterval)
		}
		for _, g := range m.gateways {
			*g = modelGateway{}
		}
		for _, c := range m.clusters {
			c.isDown, c.isLeaderless = false, false
		}
		m.publishGateways(slices.Sorted(maps.Keys(m.gateways))...)
		m.isIdle = true
		m.runUntil(2*maxUrgentBackoff, "the request is answered", func() bool { return m.requestedAt.IsZero() })
		for range 3 {
			m.settle()
		}
		m.runFor(time.Minute)
		preferred := m.router.gateways.endpoints.getAddress(m.router.gateways.order[0])
		m.requireTrue(m.router.GetActive().Notice.Cluster == m.notice.Assignment.Cluster &&
			m.getActiveGateway() == preferred,
			"the client is on %+v through %q, expected %+v through %q", m.router.GetActive(), m.getActiveGateway(),
			m.notice.Assignment, preferred)
		m.requireTrue(len(m.sessions) == 2 && m.hasOnlyCurrentAndStandby() &&
			m.gatewayDialCount+m.standbyDialCount+len(m.directDials)+m.attachCount == 0,
			"a settled client has %d sessions, %d connections and counts %+v", len(m.sessions), len(m.connections),
			m.modelCounts)
	}
}
