//go:build external

package etcdmirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// v2Binary is the binary of a realCluster of v2 nodes.
var v2Binary = os.Args[0]

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

func startV2Site(t *testing.T, nodeCount int) *realSite {
	t.Parallel()
	return startSource(newRealCluster(t, *sourceBinary, 1), newRealCluster(t, v2Binary, nodeCount))
}

func (c *realCluster) startServer(name string, arguments ...string) {
	arguments = slices.Concat([]string{"serve"}, arguments,
		[]string{"--name", name, "--version", "v2", "--cluster", string(clusterNames[protocol.Target])})
	child, err := testbed.StartChild(v2Binary, arguments, filepath.Join(c.directory, name+".log"),
		func(output io.Reader) { _, _ = io.Copy(io.Discard, output) })
	testsupport.RequireNoError(c.tb, err)
	c.tb.Cleanup(child.Kill)
	c.children = append(c.children, child)
}

func (c *realCluster) restartNodes(flags ...string) {
	for _, child := range c.children {
		child.Kill()
	}
	c.children = nil
	var peers []string
	for _, host := range c.hosts {
		peers = append(peers, host+"="+host+":2480")
	}
	for index, host := range c.hosts {
		c.startServer(host, append([]string{"node", "--listen", c.addresses[index], "--peers", strings.Join(peers, ","),
			"--data-dir", filepath.Join(c.directory, host)}, flags...)...)
	}
}

// importSnapshot replaces the v2 cluster.
func (c *realCluster) importSnapshot(path string) {
	c.directory = c.tb.TempDir()
	c.restartNodes(c.nodeFlags...)
	endpoints := strings.Join(c.addresses, ",")
	command := exec.CommandContext(c.tb.Context(), v2Binary, "import", path, "--endpoints", endpoints, "--protocol",
		"v2")
	if output, err := command.CombinedOutput(); err != nil {
		c.tb.Fatalf("%v: %v\n%s", command, err, output)
	}
	endpoint := wire.NewEndpointClient(codec.V2, c.addresses[0], nil)
	defer endpoint.Close()
	testsupport.WaitUntil(c.tb, waitTimeout, "the cluster has raised its feature version", func() bool {
		status, err := endpoint.GetStatus(c.tb.Context(), nil)
		return err == nil && status.Control.GetFeatureVersion() == version.Current
	})
	c.connectAsMigration()
}

// connectAsMigration gives c.direct a session like that of a migration's process, because v2 refuses any other.
func (c *realCluster) connectAsMigration() {
	listener, err := net.Listen("tcp", c.hosts[0]+":0")
	testsupport.RequireNoError(c.tb, err)
	server := grpc.NewServer(grpc.MaxRecvMsgSize(math.MaxInt32))
	node := wire.NewNodeService(codec.V2, c.addresses[0], nil)
	etcdapi.Register(server, node, etcdapi.Member{GetStatus: func() etcdapi.MemberStatus {
		return etcdapi.MemberStatus{Leader: c.hosts[0]}
	}})
	go func() { _ = server.Serve(listener) }()
	c.tb.Cleanup(node.Close)
	c.tb.Cleanup(server.Stop)
	direct, err := clientv3.New(clientv3.Config{Endpoints: []string{listener.Addr().String()}, Logger: zap.NewNop()})
	testsupport.RequireNoError(c.tb, err)
	c.tb.Cleanup(func() { direct.Close() })
	c.direct = direct
}

// waitForTarget returns the target's state once site reaches it.
func waitForTarget(t *testing.T, site etcd.Site) (state protocol.State) {
	testsupport.WaitUntil(t, waitTimeout, "the target answers", func() bool {
		var err error
		state, err = site.ReadState(t.Context(), protocol.Target, 0)
		return err == nil
	})
	return state
}

// seedV2Target returns the snapshot's revision.
func (s *realSite) seedV2Target(t *testing.T) int64 {
	base := s.seedTarget()
	waitForTarget(t, s.director.Site)
	return base
}

// The simulation shows the protocol safe on the model, so v2 must answer like it.
func TestModelMatchesV2(t *testing.T) {
	t.Parallel()
	source, target := newRealCluster(t, *sourceBinary, 1), newRealCluster(t, v2Binary, 1)
	source.start()
	file, err := os.Create(filepath.Join(t.TempDir(), "empty.db"))
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, errors.Join(source.newClient().WriteSnapshot(t.Context(), file), file.Close()))
	target.importSnapshot(file.Name())
	connections := (&realSite{tb: t, clusters: [2]*realCluster{source, target}}).connect()
	waitForTarget(t, connections.Site)
	compareWithModel(t, connections.Clients[protocol.Target], lease.MinTTLSeconds)
}

func TestV2ReplaysEveryRevisionWithinItsLimits(t *testing.T) {
	s := startV2Site(t, 1)
	base := s.seedV2Target(t)
	source, target := s.recordHistory(protocol.Source, base), s.recordHistory(protocol.Target, base)
	writeOddRevisions(t, s, 1536<<10-300)
	s.startBridge()
	requireEqualHistories(t, source, target, base, s.waitForMirror())

	_, err := s.clusters[protocol.Source].direct.Put(t.Context(), "d", strings.Repeat("x", 1536<<10-100))
	testsupport.RequireNoError(t, err)
	s.waitForLinkEnd(protocol.Source, protocol.ErrReplayTooLarge)
}

func (s *realSite) waitForLinkEnd(primary protocol.Side, cause error) {
	s.tb.Helper()
	testsupport.WaitUntil(s.tb, waitTimeout, fmt.Sprintf("a bridge reports %q", cause), func() bool {
		return slices.ContainsFunc(s.takeBridgeErrors(), func(err error) bool { return errors.Is(err, cause) })
	})
	testsupport.WaitUntil(s.tb, waitTimeout, "the link is closed",
		func() bool { return !s.readState(primary).Epoch.HasLink() })
}

func TestRestartOfV2PrimaryEndsTheLinkAndNoWatch(t *testing.T) {
	s := startV2Site(t, 1)
	base := s.seedV2Target(t)
	s.startBridge()
	s.waitForMirror()
	s.handOver()
	s.runTransition(replication.Detach, protocol.Target, replication.ModeAsync)
	var lastEventRevision atomic.Int64
	s.startTasks(1, func(ctx context.Context, _ int) {
		err := s.gateway.Watch(ctx, base, true, func(revisions []protocol.Revision) {
			for _, revision := range revisions {
				if len(revision.Events) > 0 {
					lastEventRevision.Store(revision.Number)
				}
			}
		})
		if ctx.Err() == nil {
			t.Errorf("the gateway's watch ended: %v", err)
		}
	})
	head := s.waitForMirror()

	s.clusters[protocol.Target].restartNodes()
	testsupport.WaitUntil(t, waitTimeout, "the revision jumps",
		func() bool { return waitForTarget(t, s.director.Site).Revision > head })
	s.waitForLinkEnd(protocol.Target, protocol.ErrRevisionBump)
	if revision := s.readState(protocol.Source).Revision; revision != head {
		t.Errorf("the source is at revision %d, expected it to stay at %d", revision, head)
	}
	written, err := s.gateway.Txn(t.Context(), newTxn(newPut("after", "jump", 0)))
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, waitTimeout, "the watch passes the revision bump",
		func() bool { return lastEventRevision.Load() == written.Header.Revision })
}

// A bridge can be paused for any time between reading a revision and sending it.
func TestDelayedBridgeChangesNoLeaseOnV2(t *testing.T) {
	s := startV2Site(t, 1)
	s.seedV2Target(t)
	stopBridge, target, connections := s.startBridge(), s.clusters[protocol.Target], s.connect()
	transport, err := connections.NewTransport(protocol.Target)
	testsupport.RequireNoError(t, err)
	endedLease := protocol.Lease{ID: 1, TTL: 3600}
	// grantAndRevoke returns a function that sends the grant's replay again.
	grantAndRevoke := func() (resend func() error) {
		_, err := s.gateway.Grant(t.Context(), endedLease)
		testsupport.RequireNoError(t, err)
		s.waitForMirror()
		state := waitForTarget(t, connections.Site)
		testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), endedLease.ID))
		replay := protocol.Replay{Grants: []protocol.Lease{endedLease}, Transaction: newTxn(newDelete("absent", "")),
			Cursor: state.Cursor}
		return func() error { return transport.Send(t.Context(), state.Term, []protocol.Replay{replay}) }
	}
	resendToFirstImport, firstImport := grantAndRevoke(), s.readState(protocol.Target).ClusterID
	stopBridge()
	s.seedTarget()
	for _, site := range []etcd.Site{s.director.Site, connections.Site} {
		testsupport.WaitUntil(t, waitTimeout, "the second import answers",
			func() bool { return waitForTarget(t, site).ClusterID != firstImport })
	}
	s.startBridge()
	resend := grantAndRevoke()
	s.waitForMirror()
	if !target.hasLease(endedLease.ID) {
		t.Fatal("the standby lacks the lease that the retire is to revoke")
	}
	s.handOver()
	s.runTransition(replication.Retire, protocol.Target, replication.ModeStandalone)

	testsupport.RequireNoError(t, resend())
	if err := resendToFirstImport(); err == nil || target.hasLease(endedLease.ID) {
		t.Fatalf("the ended lease exists after the retire, or the first import's replay was accepted (error %v)", err)
	}
	_, err = s.gateway.Grant(t.Context(), endedLease)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t,
		transport.Revoke(t.Context(), s.readState(protocol.Target).Term, []int64{endedLease.ID}))
	if !target.hasLease(endedLease.ID) {
		t.Error("a delayed revocation has ended a later lease with its id")
	}
}

func TestMirrorContinuesOnceAFullV2TargetHasSpace(t *testing.T) {
	s := startV2Site(t, 1)
	target := s.clusters[protocol.Target]
	target.nodeFlags = []string{"--max-database-bytes", "1000000"}
	s.seedV2Target(t)
	// The target is full until a compaction removes the first value.
	_, err := s.gateway.Txn(t.Context(), newTxn(newPut("large", strings.Repeat("x", 900_000), 0)))
	testsupport.RequireNoError(t, err)
	filled, err := s.gateway.Txn(t.Context(), newTxn(newPut("large", strings.Repeat("x", 200_000), 0)))
	testsupport.RequireNoError(t, err)
	var leases [3]protocol.Lease
	for index := range leases {
		leases[index], err = s.gateway.Grant(t.Context(), protocol.Lease{TTL: 600})
		testsupport.RequireNoError(t, err)
	}
	s.startBridge()
	testsupport.WaitUntil(t, waitTimeout, "the bridge reports the full target", func() bool {
		return slices.ContainsFunc(s.takeBridgeErrors(),
			func(err error) bool { return kv.ConvertError(err).Code == kv.CodeNoSpace })
	})

	testsupport.RequireNoError(t, s.gateway.Compact(t.Context(), filled.Header.Revision))
	s.waitForMirror()
	for _, lease := range leases {
		if !target.hasLease(lease.ID) {
			t.Errorf("the target lacks lease %x", lease.ID)
		}
	}
}

// lossyConnection fails in place of the first reply that holds marker.
type lossyConnection struct {
	net.Conn
	marker    string
	lossCount *atomic.Int64
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if strings.Contains(string(buffer[:count]), c.marker) && c.lossCount.CompareAndSwap(0, 1) {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return count, err
}

func TestWriteToV2TakesEffectOnceAfterALostReply(t *testing.T) {
	s := startV2Site(t, 3)
	s.seedV2Target(t)
	const value = "the value that only the write's reply holds"
	var lossCount atomic.Int64
	connections, err := etcd.OpenSite(s.describe(), func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := network.DialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		return lossyConnection{connection, value, &lossCount}, nil
	})
	testsupport.RequireNoError(t, err)
	defer connections.Close()
	head := waitForTarget(t, connections.Site).Revision

	var response *pb.TxnResponse
	testsupport.WaitUntil(t, waitTimeout, "the write is sent", func() bool {
		response, err = connections.Clients[protocol.Target].Txn(t.Context(),
			newTxn(newPut("key", value, 0), newRange("key", "")))
		return !errors.Is(err, etcd.ErrNotSent)
	})
	testsupport.RequireNoError(t, err)
	latest := s.readState(protocol.Target).Revision
	if lossCount.Load() != 1 || response.Header.Revision != head+1 || latest != head+1 {
		t.Errorf("after %d lost replies the write has revision %d and the cluster %d, expected 1 and revision %d",
			lossCount.Load(), response.Header.Revision, latest, head+1)
	}
}

func TestInspectionRefusesWhatV2CannotCarry(t *testing.T) {
	t.Parallel()
	source, target := newRealCluster(t, *sourceBinary, 1), newRealCluster(t, v2Binary, 1)
	s := &realSite{tb: t, clusters: [2]*realCluster{source, target}}
	source.start()
	adapter := s.startAdapter()
	requireFailures(t, adapter, "target") // It does not run yet.

	source.children[0].Kill()
	source.start("--max-txn-ops", "129", "--max-request-bytes", fmt.Sprint(1536<<10+1))
	_, err := source.direct.Put(t.Context(), "large", strings.Repeat("x", 1<<20))
	testsupport.RequireNoError(t, err)
	target.restartNodes("--max-database-bytes", "1000000")
	testsupport.WaitUntil(t, waitTimeout, "the adapter reaches the empty node and sees the put", func() bool {
		own, other := adapter.GetView(protocol.Source).Nodes[0], adapter.GetView(protocol.Target).Nodes[0]
		return own.IsRecent() && own.Status.DatabaseBytes > 1<<20 &&
			other.Err != nil && strings.Contains(other.Err.Error(), "no imported snapshot")
	})
	requireFailures(t, adapter, "quota", "request limit", "transaction limit")
}

// Before 3.4.34 and 3.5.16 the snapshot lacks the delete, so v2 itself would return the put without it.
func TestWatchOnV2RefusesTheRevisionOfAnImportedCompaction(t *testing.T) {
	s := startV2Site(t, 1)
	_, err := s.gateway.Txn(t.Context(), newTxn(newPut("a", "", 0)))
	testsupport.RequireNoError(t, err)
	written, err := s.gateway.Txn(t.Context(), newTxn(newDelete("a", ""), newPut("b", "", 0)))
	testsupport.RequireNoError(t, err)
	compaction := written.Header.Revision
	_, err = s.clusters[protocol.Source].direct.Compact(t.Context(), compaction, clientv3.WithCompactPhysical())
	testsupport.RequireNoError(t, err)
	s.seedV2Target(t)
	for after, expected := range map[int64]error{compaction - 1: rpctypes.ErrGRPCCompacted, compaction: nil} {
		reader := s.director.Clusters[protocol.Target].OpenWatch(t.Context(), after, false)
		if revisions, err := reader.Read(t.Context(), waitTimeout); !errors.Is(err, expected) {
			t.Errorf("after revision %d, Read returned %v with error %v, expected %v", after, revisions, err, expected)
		}
		reader.Close()
	}
}
