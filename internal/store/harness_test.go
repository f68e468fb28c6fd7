package store_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/bridge"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	nodeCount   = 3
	testTimeout = 60 * time.Second
)

// startTasks runs tasks until the returned function is called or the test ends.
func startTasks(t *testing.T, tasks ...func(context.Context) error) func() {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() {
			if err := task(ctx); err != nil && ctx.Err() == nil {
				t.Errorf("task failed: %v", err)
			}
		})
	}
	stop := sync.OnceFunc(func() {
		cancel()
		group.Wait()
	})
	t.Cleanup(stop)
	return stop
}

// reservedPort keeps a listening socket open across restarts, so that no other test can take its port.
type reservedPort struct{ *net.TCPListener }

func reservePort(t *testing.T) reservedPort {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return reservedPort{listener}
}

func (p reservedPort) listen(t *testing.T) net.Listener {
	file, err := p.File()
	testsupport.RequireNoError(t, err)
	defer file.Close()
	listener, err := net.FileListener(file)
	testsupport.RequireNoError(t, err)
	return listener
}

type testNode struct {
	*store.Node
	directory        string
	client, peerPort reservedPort
	stop             func()
	// peerGate carries the node's Raft traffic.
	peerGate fault.Gate
}

func (n *testNode) isReady() bool { return n.GetView().IsReady() }

// testCluster is a cluster in this process, on real disks and sockets.
type testCluster struct {
	t       *testing.T
	name    kv.ClusterName
	format  codec.Format
	nodes   []*testNode
	address cluster.Address
	// relay is where this cluster's nodes reach the bridge.
	relay reservedPort
	space store.Space
}

func startCluster(t *testing.T, name kv.ClusterName, format codec.Format, standby bool) *testCluster {
	testsupport.SkipIfShort(t)
	c := &testCluster{t: t, name: name, format: format, relay: reservePort(t), address: cluster.Address{Format: format}}
	for range nodeCount {
		node := &testNode{directory: t.TempDir(), client: reservePort(t), peerPort: reservePort(t)}
		c.nodes, c.address.Endpoints = append(c.nodes, node), append(c.address.Endpoints, node.client.Addr().String())
	}
	c.startAll()
	if !standby {
		_, err := cluster.Initialize(c.newContext(), c.address, network.DialTCP)
		testsupport.RequireNoError(t, err)
		for index := range c.nodes {
			testsupport.WaitUntil(t, testTimeout, "the node has the keyspace", c.nodes[index].isReady)
		}
	}
	return c
}

func (c *testCluster) startAll() {
	for index := range c.nodes {
		c.startNode(index)
	}
}

func (c *testCluster) stopAll() {
	for _, node := range c.nodes {
		node.stop()
	}
}

func (c *testCluster) startNode(index int) {
	t, node := c.t, c.nodes[index]
	var peers []consensus.Peer
	for i, peer := range c.nodes {
		peers = append(peers, consensus.Peer{Name: fmt.Sprint("n", i), Address: peer.peerPort.Addr().String()})
	}
	logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("cluster", c.name, "node", index)
	disk, err := consensus.OpenDisk(context.Background(), c.format, node.directory, logger)
	testsupport.RequireNoError(t, err)
	node.Node, err = store.Open(store.Config{
		Cluster: c.name, Name: peers[index].Name, Peers: peers,
		PeerListener: node.peerGate.WrapListener(node.peerPort.listen(t)),
		DialPeer:     node.peerGate.WrapDialer(network.NewDialer(network.ClassPeer)), Disk: disk, Logger: logger,
		Space: c.space,
		DialRelay: func(address string) store.RelayClient {
			return wire.NewEndpointClient(c.format, address, network.NewDialer(network.ClassLink))
		},
	})
	testsupport.RequireNoError(t, err)
	backend, listener := wireserver.Backend{Service: node.Node, Endpoint: node.Node}, node.client.listen(t)
	stop := startTasks(t, node.Run, func(ctx context.Context) error {
		return wireserver.Serve(ctx, c.format, listener, backend)
	})
	node.stop = sync.OnceFunc(func() {
		stop()
		disk.Close()
	})
	t.Cleanup(node.stop)
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) getStatus(index int) *replication.Status {
	status, err := c.nodes[index].GetStatus(c.t.Context(), nil)
	testsupport.RequireNoError(c.t, err)
	return status
}

func (c *testCluster) do(request *kv.Request) *kv.Response {
	c.t.Helper()
	response, err := c.nodes[0].Do(c.newContext(), request)
	testsupport.RequireNoError(c.t, err)
	return response
}

func (c *testCluster) execute(command replication.Command) *replication.Status {
	c.t.Helper()
	status, err := c.nodes[0].Execute(c.newContext(), &command)
	testsupport.RequireNoError(c.t, err)
	return status
}

func newPut(key, value string) *kv.Request {
	return &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(key), Value: []byte(value)}}}
}

func newGet(key string) *kv.Request {
	return &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey(key)}}}
}

func (c *testCluster) requireValue(key, expected string, expectedRevision kv.Revision) {
	c.t.Helper()
	pairs := c.do(newGet(key)).Result.Range.KVs
	if len(pairs) != 1 || string(pairs[0].Value) != expected || pairs[0].ModRevision != expectedRevision {
		c.t.Fatalf("%s has %q = %+v, expected %q at revision %d", c.name, key, pairs, expected, expectedRevision)
	}
}

// testSite is a v1 source, a v2 target and one bridge. The test plays the orchestrator.
type testSite struct {
	t              *testing.T
	source, target *testCluster
	stopBridge     func()
	link           stallableLink
	configuration  replication.Configuration
	seedID         replication.SeedID
	// While holdsSourcePolls is true, the bridge's polls of the source wait. heldPollCount counts those.
	holdsSourcePolls atomic.Bool
	heldPollCount    atomic.Int64
}

// siteSlots bounds the sites that run at once. Under the race detector, the sites of all
// tests together starve each other, and a seed then outlasts testTimeout.
var siteSlots = make(chan struct{}, 4)

func startSite(t *testing.T) *testSite {
	t.Parallel()
	siteSlots <- struct{}{}
	t.Cleanup(func() { <-siteSlots })
	s := &testSite{
		t: t, source: startCluster(t, "source", codec.V1, false), target: startCluster(t, "target", codec.V2, true),
	}
	s.configuration.Epoch = 1
	s.startBridge()
	return s
}

func (s *testSite) startBridge() {
	source, target := cluster.New(s.source.address, s.link.dial), cluster.New(s.target.address, s.link.dial)
	source.NewStatusRequest = func() *replication.StatusRequest {
		s.heldPollCount.Add(1)
		defer s.heldPollCount.Add(-1)
		for s.holdsSourcePolls.Load() && s.t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return nil
	}
	sourceListener, targetListener := s.source.relay.listen(s.t), s.target.relay.listen(s.t)
	s.stopBridge = startTasks(s.t,
		func(ctx context.Context) error {
			var pollers sync.WaitGroup
			defer pollers.Wait()
			pollers.Go(func() { source.Run(ctx) })
			pollers.Go(func() { target.Run(ctx) })
			bridge.Run(ctx, bridge.Config{
				Name: "bridge", Source: source, Target: target,
				Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil)),
			})
			return nil
		},
		func(ctx context.Context) error {
			return wireserver.Serve(ctx, codec.V1, sourceListener, wireserver.Backend{Relay: target})
		},
		func(ctx context.Context) error {
			return wireserver.Serve(ctx, codec.V2, targetListener, wireserver.Backend{Relay: source})
		},
	)
}

// transition repeats the command while it is refused, as a promote is until the standby is close.
func (s *testSite) transition(
	executor *testCluster, kind replication.TransitionKind, primary *testCluster, mode replication.Mode,
) {
	s.t.Helper()
	next := replication.Configuration{Epoch: s.configuration.Epoch + 1, Primary: primary.name, Mode: mode}
	command := &replication.Command{
		Transition: &replication.Transition{Kind: kind, From: s.configuration.Epoch, To: next},
	}
	testsupport.WaitUntil(s.t, testTimeout, kind.String()+" is executed", func() bool {
		_, err := executor.nodes[0].Execute(executor.newContext(), command)
		return err == nil
	})
	s.configuration = next
	testsupport.WaitUntil(s.t, testTimeout, "the primary has the new epoch", func() bool {
		return primary.getStatus(0).Control.Configuration == next
	})
}

func (s *testSite) openLink(retentionBytes int64) {
	if s.configuration.Mode == replication.ModeStandalone {
		s.transition(s.source, replication.Attach, s.source, replication.ModeAsync)
	}
	s.seedID++
	s.source.execute(replication.Command{OpenLink: &replication.SeedCommand{Configuration: s.configuration,
		Link: replication.Link{
			SeedID: s.seedID, Keyspace: 7, RetentionBytes: retentionBytes,
			Members: []replication.Member{
				{Name: "source", Relays: []string{s.source.relay.Addr().String()}},
				{Name: "target", Relays: []string{s.target.relay.Addr().String()}},
			},
		}}})
}

func (s *testSite) seed() {
	s.openLink(1 << 30)
	s.waitUntilFollowing()
}

func (s *testSite) waitUntilFollowing() {
	testsupport.WaitUntil(s.t, testTimeout, "the target follows", func() bool {
		target := s.target.getStatus(0)
		return s.source.getStatus(0).Control.Link.State == replication.LinkFollowing && target.Serving &&
			target.Control.Link.SeedID == s.seedID
	})
}

func (s *testSite) promote() {
	s.transition(s.source, replication.Promote, s.target, replication.ModeSync)
}
