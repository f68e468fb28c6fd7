package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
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
