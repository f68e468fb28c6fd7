package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/backup"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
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

// backUpAtVersion4 returns the backup of a cluster that an older gateway holds at that version.
func backUpAtVersion4(t *testing.T) *backup.Archive {
	original := startCluster(t, "site", codec.V2, true)
	for _, node := range original.nodes {
		node.OlderGatewayCount.Add(1)
	}
	testsupport.RequireNoError(t, original.nodes[0].InitializeAtVersion(original.newContext(), version.Version4))
	defer original.stopAll()
	return original.requireBackup()
}

func TestRestoredClusterGivesOlderGatewaysTimeToConnect(t *testing.T) {
	t.Parallel()
	archive, restored := backUpAtVersion4(t), startCluster(t, "site", codec.V2, true)
	startedAt := time.Now()
	restored.requireRestore(archive, backup.Options{})
	restoredAt := time.Now()
	testsupport.WaitUntil(t, testTimeout, "the version rises", func() bool {
		return restored.nodes[0].GetView().Control.GetFeatureVersion() == version.Current
	})
	if delay := time.Since(startedAt); delay < 3*time.Second {
		t.Errorf("the version rose %v after the restore's start and %v after its end, expected at least 3s", delay,
			time.Since(restoredAt))
	}
}

func TestRestoreAtVersion4AdmitsNoPlainPutWithALease(t *testing.T) {
	t.Parallel()
	archive, restored := backUpAtVersion4(t), startCluster(t, "site", codec.V2, true)
	for _, node := range restored.nodes {
		node.OlderGatewayCount.Add(1)
	}
	restored.requireRestore(archive, backup.Options{})
	put := newPut("lock", "second holder")
	put.Op.Put.Lease = restored.do(&kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 60}}).Leases[0].ID
	node := restored.nodes[0]
	// An etcd client's write has no id. It waits only after this error.
	if _, err := node.Do(restored.newContext(), put); !errors.Is(err, kv.ErrLockDelay) {
		t.Errorf("error without a request id is %v, expected %v", err, kv.ErrLockDelay)
	}
	put.ID = kv.RequestID{Writer: 1, Sequence: 1}
	if _, err := node.Do(restored.newContext(), put); !errors.Is(err, kv.ErrOverloaded) {
		t.Errorf("error is %v, expected %v", err, kv.ErrOverloaded)
	}
	control := node.GetView().Control
	batch := &replication.WriteBatch{Epoch: control.Configuration.Epoch, Keyspace: control.Link.Keyspace}
	for index, lease := range []kv.LeaseID{put.Op.Put.Lease, 0, put.Op.Put.Lease, 0} {
		write := newPut(fmt.Sprint("key", index), "value")
		write.ID, write.Op.Put.Lease = kv.RequestID{Writer: 2, Sequence: kv.RequestSequence(index + 1)}, lease
		write.Floor = node.GetView().Position.Revision
		batch.Writes = append(batch.Writes, write)
	}
	reply, err := node.ForwardWrites(restored.newContext(), batch)
	testsupport.RequireNoError(t, err)
	for index, write := range batch.Writes {
		result, hasLease := reply.Results[index], write.Op.Put.Lease != 0
		if (result.Response == nil) != hasLease || hasLease && result.Error.Code != kv.CodeOverloaded {
			t.Errorf("write %d of the batch has the result %+v, expected a refusal: %t", index, result, hasLease)
		}
	}
	restored.do(newPut("key", "without a lease"))
}
