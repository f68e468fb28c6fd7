package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestNewKeyspaceStartsAtTheCurrentVersion(t *testing.T) {
	c := startCluster(t, "source", codec.V1, true)
	for index := range c.nodes {
		testsupport.WaitUntil(t, testTimeout, "the node has its peers", func() bool {
			return len(c.getStatus(index).ConnectedPeers) >= nodeCount-1
		})
	}
	status, err := cluster.Initialize(c.newContext(), c.address, network.DialTCP)
	testsupport.RequireNoError(t, err)
	if actual := status.Control.GetFeatureVersion(); actual != version.Current {
		t.Fatalf("the feature version is %d, expected %d", actual, version.Current)
	}
}

func TestInitWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V1, true)
	for index := range c.nodes {
		testsupport.WaitUntil(t, testTimeout, "the node has a leader", func() bool {
			return c.getStatus(index).Leader != ""
		})
	}
	c.nodes[0].stop()
	for index := 1; index < nodeCount; index++ {
		testsupport.WaitUntil(t, testTimeout, "the node has lost a peer", func() bool {
			return len(c.getStatus(index).ConnectedPeers) < nodeCount-1
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := cluster.Initialize(ctx, c.address, network.DialTCP); err == nil {
		t.Fatal("init succeeded without node 0, expected a timeout")
	}
}

func TestOlderGatewayOnAnyNodeHoldsTheVersionOfAMigration(t *testing.T) {
	t.Parallel()
	s := &testSite{
		t: t, source: startCluster(t, "source", codec.V1, true), target: startCluster(t, "target", codec.V2, true),
	}
	addGateways := func(count int64, nodes ...*testNode) {
		for _, node := range nodes {
			node.OlderGatewayCount.Add(count)
		}
	}
	addGateways(1, s.source.nodes...)
	testsupport.RequireNoError(t, s.source.nodes[0].InitializeAtVersion(s.source.newContext(), version.Current-1))
	for _, node := range s.source.nodes {
		testsupport.WaitUntil(t, testTimeout, "the node has the keyspace", node.isReady)
	}
	s.configuration.Epoch = 1
	s.startBridge()
	s.seed()
	getVersion := func() version.Number { return s.source.nodes[0].GetView().Control.GetFeatureVersion() }
	previous := s.source.nodes
	for _, c := range []*testCluster{s.source, s.target} {
		followers := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool {
			status, err := node.GetStatus(c.newContext(), &replication.StatusRequest{})
			return err != nil || status.IsLeader
		})
		addGateways(1, followers...)
		addGateways(-1, previous...)
		previous = followers
		// The earlier nodes' holds end after 3 s.
		time.Sleep(4 * time.Second)
		if actual := getVersion(); actual != version.Current-1 {
			t.Fatalf("with an older gateway on cluster %s the version is %d, expected %d", c.name, actual,
				version.Current-1)
		}
	}
	addGateways(-1, previous...)
	testsupport.WaitUntil(t, testTimeout, "the version rises", func() bool { return getVersion() == version.Current })
}
