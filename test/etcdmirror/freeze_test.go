//go:build external

package etcdmirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// runOnBothTargets gives test a site whose target has been seeded, and whose link has been closed since.
func runOnBothTargets(t *testing.T, test func(*testing.T, *realSite, *realCluster)) {
	for name, binary := range map[string]string{"etcd": *targetBinary, "v2": v2Binary} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSource(newRealCluster(t, *sourceBinary, 1), newRealCluster(t, binary, 1))
			s.seedV2Target(t)
			s.runCommand(protocol.Source, replication.Command{CloseLink: s.readState(protocol.Source).Epoch.Seed})
			test(t, s, s.clusters[protocol.Target])
		})
	}
}

func TestStandbyRefusesEveryWriteAfterASnapshot(t *testing.T) {
	runOnBothTargets(t, func(t *testing.T, s *realSite, target *realCluster) {
		lease, err := target.direct.Grant(t.Context(), 600)
		testsupport.RequireNoError(t, err)
		s.saveSnapshot()
		revision := s.readState(protocol.Target).Revision
		requireFrozen := func() {
			t.Helper()
			_, putErr := target.direct.Put(t.Context(), "key", "value")
			_, deleteErr := target.direct.Delete(t.Context(), allKeys, clientv3.WithFromKey())
			_, revokeErr := target.direct.Revoke(t.Context(), lease.ID)
			for _, err := range []error{putErr, deleteErr, revokeErr} {
				if !errors.Is(err, rpctypes.ErrCorrupt) && !errors.Is(err, rpctypes.ErrPermissionDenied) {
					t.Errorf("a write to the standby returned %v, expected a refusal", err)
				}
			}
		}
		requireFrozen()
		if actual := s.readState(protocol.Target).Revision; actual != revision {
			t.Errorf("the standby has gone from revision %d to %d", revision, actual)
		}

		if target.binary == v2Binary {
			target.restartNodes()
			waitForTarget(t, s.connect().Site)
		} else {
			target.children[0].Kill()
			target.start()
			requireFailures(t, s.startAdapter())
		}
		requireFrozen()
		s.saveSnapshot() // A lost file can be replaced.
	})
}

// writingCluster calls write between the first check of a standby and its freeze.
type writingCluster struct {
	etcd.Cluster
	write func()
}

func (c writingCluster) Freeze(ctx context.Context, standby protocol.State) error {
	c.write()
	return c.Cluster.Freeze(ctx, standby)
}

func TestSnapshotReportsAWriteJustBeforeTheFreeze(t *testing.T) {
	runOnBothTargets(t, func(t *testing.T, s *realSite, target *realCluster) {
		var revision int64
		connections := s.connect()
		connections.Clusters[protocol.Target] = writingCluster{connections.Clusters[protocol.Target], func() {
			response, err := target.direct.Put(t.Context(), "late", "value")
			testsupport.RequireNoError(t, err)
			revision = response.Header.Revision
		}}
		_, err := connections.SaveSnapshot(t.Context(), filepath.Join(t.TempDir(), "snapshot.db"),
			etcd.SnapshotOptions{})
		if stray, isStray := errors.AsType[*etcd.StrayError](err); !isStray || int64(stray.First) != revision {
			t.Fatalf("SaveSnapshot returned %v, expected it to name revision %d", err, revision)
		}
		response, err := target.direct.Get(t.Context(), "late")
		if err != nil || response.Count != 1 {
			t.Errorf("the operator's read of that write returned %v with error %v", response, err)
		}
	})
}

// A snapshot command can be paused until another has led to a restore.
func TestDelayedFreezeSparesTheRestoredStandby(t *testing.T) {
	runOnBothTargets(t, func(t *testing.T, s *realSite, target *realCluster) {
		replaced, connections := s.readState(protocol.Target), s.connect()
		path := filepath.Join(t.TempDir(), "snapshot.db")
		_, err := connections.SaveSnapshot(t.Context(), path, etcd.SnapshotOptions{})
		testsupport.RequireNoError(t, err)
		target.children[0].Kill()
		target.directory = t.TempDir()
		target.restoreSnapshots(path)
		waitForTarget(t, connections.Site)

		if err := connections.Clusters[protocol.Target].Freeze(t.Context(), replaced); err == nil {
			t.Error("Freeze accepted the state of the replaced cluster")
		}
		_, err = target.direct.Put(t.Context(), "key", "value")
		testsupport.RequireNoError(t, err)
	})
}

// olderConnection makes a member of etcd 3.7 report version 3.5.
type olderConnection struct{ net.Conn }

func (c olderConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:count], []byte("\x053.7."), []byte("\x053.5.")))
	return count, err
}

func TestSnapshotRefusesAnOlderStandby(t *testing.T) {
	s := startRealSite(t, 1)
	s.seedTarget()
	s.startBridge()
	s.handOver()
	s.runTransition(replication.Detach, protocol.Target, replication.ModeAsync)
	s.runCommand(protocol.Target, replication.Command{CloseLink: s.readState(protocol.Target).Epoch.Seed})
	path := filepath.Join(t.TempDir(), "snapshot.db")
	connections, err := etcd.OpenSite(s.describe(), func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := network.DialTCP(ctx, address)
		if err == nil && address == s.clusters[protocol.Source].addresses[0] {
			connection = olderConnection{connection}
		}
		return connection, err
	})
	testsupport.RequireNoError(t, err)
	defer connections.Close()
	_, err = connections.SaveSnapshot(t.Context(), path, etcd.SnapshotOptions{})
	if !strings.Contains(fmt.Sprint(err), "--accept-older-standby") {
		t.Fatalf("SaveSnapshot returned %v, expected a refusal of the version", err)
	}
	_, err = connections.SaveSnapshot(t.Context(), path, etcd.SnapshotOptions{AcceptsOlderStandby: true})
	testsupport.RequireNoError(t, err)
	_, err = s.clusters[protocol.Source].direct.Put(t.Context(), "key", "value")
	if !errors.Is(err, rpctypes.ErrCorrupt) {
		t.Errorf("a write to the standby returned %v, expected %v", err, rpctypes.ErrCorrupt)
	}
}
