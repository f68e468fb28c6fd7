package store_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/internal/version"
)

func TestNewKeyspaceStartsAtTheCurrentVersion(t *testing.T) {
	c := startCluster(t, "source", codec.V1, true)
	for index := range c.nodes {
		testsupport.WaitUntil(t, testTimeout, "the node has its peers", func() bool { return len(c.getStatus(index).ConnectedPeers) >= nodeCount-1 })
	}
	status, err := cluster.Initialize(c.newContext(), c.address, network.DialTCP)
	testsupport.RequireNoError(t, err)
	if actual := status.Control.GetFeatureVersion(); actual != version.Current {
		t.Fatalf("the feature version is %d, expected %d", actual, version.Current)
	}
}
