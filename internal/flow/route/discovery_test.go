package route

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// runMigration requires that the client has an idle session before the move, and ends with only one session.
func (m *siteModel) runMigration(source, target *modelCluster, idleTimeout time.Duration) {
	m.t.Helper()
	m.beginMigration(source, target)
	m.runUntil(idleTimeout, "the target has a session", func() bool {
		return slices.ContainsFunc(m.sessions, func(s *modelSession) bool {
			return s.notice != nil && s.notice.Cluster == target.name
		})
	})
	m.assignCluster(target)
	m.runUntil(10*tickInterval, "the target serves", func() bool { return m.isServedBy(target) })
	m.retireCluster(source, target)
	m.runFor(dialTimeout + secondaryRetention)
	m.requireTrue(len(m.sessions) == 1 && m.isServedBy(target), "the client has %d sessions after the retire",
		len(m.sessions))
}

func TestClientThatListsOnlyTheSourceFollowsManyMigrations(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := newSiteModel(t, seed, int(seed%3))
		source := m.clusters[0]
		m.startClient(nil, source.describe([]string{"", aliasPrefix}[seed%2]))
		m.settle()
		// One cluster reuses the addresses of the first, and a later one its name and protocol.
		sameAddresses, sameName := newModelCluster("d", "v2"), newModelCluster("z", "v1")
		sameAddresses.addresses, sameName.name = source.addresses, "a"
		for _, target := range []*modelCluster{
			newModelCluster("b", "v2"), newModelCluster("c", "v2"), sameAddresses, newModelCluster("e", "v2"),
			newModelCluster("f", "v2"), newModelCluster("g", "v2"), sameName, newModelCluster("h", "v2"),
		} {
			m.runMigration(source, target, 2*aliasTimeout)
			source = target
		}
		m.requireTrue(m.maxLatency <= tickInterval && m.gatewayDialCount == 0 &&
			(len(m.gateways) == 0 || len(m.directDials) == 0), "the counts are %+v", m.modelCounts)
	}
}

func TestClientDialsOnlyItsAliasesWhileTheyAnswer(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := newSiteModel(t, seed, 0)
		source, target := m.clusters[0], newModelCluster("b", "v2")
		m.isBehindNAT = true
		m.startClient(nil, source.describe(aliasPrefix), target.describe(aliasPrefix))
		m.runFor(10 * time.Second)
		m.deadNode, _ = m.getActive()
		m.deadNode = strings.TrimPrefix(m.deadNode, aliasPrefix)
		m.runMigration(source, target, idleRedialJitter)
		m.requireTrue(!slices.ContainsFunc(m.directDials, m.isHidden), "the client dialed %v", m.directDials)

		target.isDown = true
		m.runFor(time.Duration(seed) * time.Second / 2)
		target.isDown = false
		m.runUntil(1500*time.Millisecond, "the target serves again", func() bool { return m.isServedBy(target) })
		m.runFor(dialTimeout)
		m.settle()
		m.runFor(time.Minute)
		m.requireTrue(len(m.directDials) == 0, "a settled client dialed %v", m.directDials)
	}
}

func TestClientFollowsTheMembersOfItsCluster(t *testing.T) {
	const clientCount = 300
	clientCounts := map[string]int{}
	for seed := range uint64(clientCount) {
		m := newSiteModel(t, seed, 0)
		c := m.clusters[0]
		configured := c.describe([]string{"", aliasPrefix}[seed%2])
		configured.Nodes, m.isIdle = configured.Nodes[:1], true
		m.startClient(nil, configured)
		m.runFor(time.Second)
		c.addresses = append(c.addresses, "x:0", "x:1", "x:2")
		m.publishClusters(c)
		m.runFor(time.Second)
		c.addresses = c.addresses[nodeCount:]
		m.publishClusters(c)
		m.runUntil(aliasTimeout+3*time.Second, "a new member serves", func() bool { return m.isServedBy(c) })
		m.settle()
		node, _ := m.getActive()
		clientCounts[node]++
	}
	if min(clientCounts["x:0"], clientCounts["x:1"], clientCounts["x:2"]) < clientCount/4 {
		t.Errorf("the client counts are %v, expected even ones", clientCounts)
	}
}

// The model fails if a cluster with a staleNotice answers a request.
func TestStaleClusterGetsNoRequest(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := newSiteModel(t, seed, 0)
		first, second, third := m.clusters[0], newModelCluster("b", "v2"), newModelCluster("c", "v2")
		m.startClient(nil, first.describe(""))
		m.runFor(time.Second)
		firstNotice, firstTopology := m.notice, m.topology
		m.runMigration(first, second, idleRedialJitter)
		secondNotice, secondTopology := m.notice, m.topology
		m.runMigration(second, third, idleRedialJitter)
		// A restart raises the group epochs of a restored cluster.
		firstNotice.Assignment.Epoch, secondNotice.Assignment.Epoch = 1<<40, 1<<40
		first.isDown, first.staleNotice, first.staleTopology = false, &firstNotice, firstTopology
		second.isDown, second.staleNotice, second.staleTopology = false, &secondNotice, secondTopology
		if seed%2 == 0 {
			// It was erased and initialized again, and has a later topology.
			first.staleNotice.Keyspace, first.staleTopology = modelKeyspace+1,
				&kv.Topology{Version: 1 << 40, Keyspace: modelKeyspace + 1}
			m.router.HandleTopology(m.now, first.staleTopology)
		}
		third.isDown = true
		m.runFor(20 * time.Second)
		third.isDown = false
		m.runUntil(2*time.Second, "the primary serves", func() bool { return m.isServedBy(third) })
	}
}

func TestLaggingNodeLeadsANewClientToNoRestoredCluster(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := newSiteModel(t, seed, 0)
		source, target := m.clusters[0], newModelCluster("b", "v2")
		source.staleNotice, source.staleTopology = new(m.notice), m.topology
		m.beginMigration(source, target)
		target.staleTopology = m.topology
		m.assignCluster(target)
		m.retireCluster(source, target)
		source.isDown, target.isLeaderless = false, true
		configured := []kv.ClusterTopology{target.describe(""), source.describe("")}
		m.startClient(nil, configured[:1+seed%2]...)
		m.runFor(10 * time.Second)
		target.isLeaderless = false
		m.runUntil(time.Second, "the primary serves", func() bool { return m.isServedBy(target) })
	}
}

func TestClientLeavesAConfiguredClusterThatOnlyHasTheNameOfItsTarget(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		m := newSiteModel(t, seed, 0)
		source, target, replaced := m.clusters[0], newModelCluster("b", "v2"), newModelCluster("replaced", "v2")
		replaced.name, replaced.isLeaderless = target.name, true
		replaced.staleNotice, replaced.staleTopology = &kv.Notice{}, &kv.Topology{}
		m.clusters = append(m.clusters, replaced)
		m.startClient(nil, source.describe(""), replaced.describe(""))
		m.settle()
		m.beginMigration(source, target)
		m.runFor(20 * time.Second)
		m.assignCluster(target)
		m.runUntil(2*aliasTimeout, "the target serves", func() bool { return m.isServedBy(target) })
		m.retireCluster(source, target)
		m.runFor(time.Minute)
		m.requireTrue(m.isServedBy(target) && m.maxLatency <= tickInterval, "the counts are %+v", m.modelCounts)
	}
}
