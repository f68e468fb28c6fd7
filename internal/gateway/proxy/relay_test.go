package proxy_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestSessionsReachNodesOfBothVersionsInOrder(t *testing.T) {
	t.Parallel()
	nodes := []*mockNode{startNode(t, codec.V1), startNode(t, codec.V2)}
	gateway := startGateway(t, nodes...)
	var clients sync.WaitGroup
	for clientIndex := range 3 {
		connection := dialGateway(t, gateway.address, nil)
		for _, node := range nodes {
			hello := kv.Hello{Client: kv.ClientID(clientIndex), Group: "group", Address: "forged"}
			session, backend := openSession(t, connection, node, hello)
			if actual := backend.hello; actual.Client != hello.Client || actual.Group != hello.Group ||
				actual.Address == hello.Address {
				t.Errorf("the node got %+v for %+v", actual, hello)
			}
			// The sizes alternate between one frame and several. They pass both windows, and one message has two
			// blocks.
			sizes := []int{10, 200_000, 20, mux.MaxFragmentBytes, 1 << 20, 0, mux.BlockBytes + 100, 30}
			clients.Go(func() {
				for index, size := range sizes {
					backend.updates <- newUpdate(newPattern(size, clientIndex+index))
				}
			})
			clients.Go(func() {
				totalSize := 0
				for index, size := range sizes {
					value := newPattern(size, clientIndex+index)
					requireEcho(t, session, value[:min(size, 1<<20)])
					update, err := session.Receive(newContext(t))
					for err == nil && update.Flow != nil && update.Watches == nil {
						update, err = session.Receive(newContext(t))
					}
					if err != nil || !bytes.Equal(update.Watches[0].Events[0].KV.Value, value) {
						t.Errorf("update %d differs, or failed with %v", index, err)
					}
					if err := session.Send(
						&kv.SessionMessage{Attach: []kv.WatchRequest{{Keys: kv.KeyRange{Key: value}}}}); err != nil {
						t.Error(err)
					}
					totalSize += size
				}
				waitUntil(t, "the node has all messages", func() bool {
					return backend.attachedSize.Load() == int64(totalSize)
				})
			})
		}
	}
	clients.Wait()
	waitUntil(t, "the open connections hold no memory", func() bool {
		return gateway.budget.GetUsage().Used == budget.Limits{}
	})
}

func TestEitherEndClosesOnlyItsSession(t *testing.T) {
	t.Parallel()
	node := startNode(t, codec.V2)
	node.released = make(chan struct{})
	gateway := startGateway(t, node)
	connection := dialGateway(t, gateway.address, nil)
	other, otherBackend := openSession(t, connection, node, kv.Hello{})
	// A connection can use many more sessions than it may hold at once.
	for range 2 * mux.MaxGatewaySessionCount {
		session, backend := openSession(t, connection, node, kv.Hello{})
		session.Close()
		<-backend.closed
	}
	ctx, cancel := context.WithCancel(t.Context())
	go other.Do(ctx, newRead(0)) //nolint:errcheck // it is cancelled
	waitUntil(t, "the call has started", func() bool { return node.runningCount.Load() == 1 })
	cancel()
	waitUntil(t, "the node has cancelled the call", func() bool { return node.runningCount.Load() == 0 })
	requireEcho(t, other, []byte("value"))
	connection.Close()
	<-otherBackend.closed
	waitUntil(t, "the gateway has dropped everything", func() bool {
		status := gateway.GetStatus()
		return status.ClientCount == 0 && status.Nodes[0].SessionCount == 0
	})
}

func TestSessionsGoOnlyToNodesOfTheTopology(t *testing.T) {
	t.Parallel()
	first, second := startNode(t, codec.V1), startNode(t, codec.V2)
	gateway := startGateway(t, first)
	changes := make(chan struct{}, 16)
	connection, err := wire.DialGateway(newContext(t), gateway.address, nil, func() { changes <- struct{}{} })
	testsupport.RequireNoError(t, err)
	defer connection.Close()
	requireTopology := func(expected kv.Topology) {
		t.Helper()
		if actual := connection.GetState().Topology; actual.Version != expected.Version ||
			!actual.HasSameServers(&expected) {
			t.Fatalf("the client has topology %+v; expected %+v", actual, expected)
		}
	}
	requireTopology(newTopology(1, first))
	requireRefusal(t, connection, second, kv.Hello{}, kv.CodeUnavailable, "topology has no node")
	requireRefusal(t, connection, &mockNode{format: codec.V2, address: first.address}, kv.Hello{}, kv.CodeIncompatible,
		"speaks protocol v1")
	session, _ := openSession(t, connection, first, kv.Hello{})

	gateway.SetTopology(newTopology(2, second))
	requireEnd(t, session, kv.CodeUnavailable, first.address)
	<-changes
	requireTopology(newTopology(2, second))
	waitUntil(t, "the gateway has reached the new node", func() bool {
		return gateway.GetStatus().Nodes[0].Problem == ""
	})
	session, _ = openSession(t, connection, second, kv.Hello{})
	requireEcho(t, session, []byte("value"))

	_, err = wire.DialGateway(newContext(t), first.address, nil, func() {})
	if kv.ConvertError(err).Code != kv.CodeIncompatible {
		t.Errorf("a node answered a dial to a gateway with %v; expected CodeIncompatible", err)
	}
}

func TestNodeGetsTheClientsIdentity(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	listenAs := func(identity string, accepted ...security.Identity) net.Listener {
		policy := security.Policy{Credentials: securitytest.Issue(t, root, identity)}
		listener, err := policy.Listen(network.ClassClient, "127.0.0.1:0", security.ProtocolGRPC, accepted...)
		testsupport.RequireNoError(t, err)
		return listener
	}
	newDialer := func(identity string, server security.Role) network.DialFunc {
		return securitytest.Issue(t, root, identity).WrapDialer(network.DialTCP, security.Identity{Role: server})
	}
	node := startNodeOn(t, codec.V2, listenAs("node/east/new", security.Identity{Role: security.RoleGateway}))
	listener := listenAs("gateway/east/g1", security.Identity{Role: security.RoleClient},
		security.Identity{Role: security.RoleMonitor})
	config := newConfig(node)
	config.Dial = newDialer("gateway/east/g2", security.RoleNode)
	gateway := startGatewayOn(t, listener, budget.DefaultLimits, config)

	connection := dialGateway(t, gateway.address, newDialer("client/east/app", security.RoleGateway))
	session, backend := openSession(t, connection, node, kv.Hello{})
	requireEcho(t, session, newPattern(100_000, 0))
	if backend.hello.Identity != "client/east/app" {
		t.Errorf("the node got identity %q; expected the client's", backend.hello.Identity)
	}
	requireRefusal(t, connection, node, kv.Hello{Identity: "client/east/other"}, kv.CodePermissionDenied,
		"Hello.Identity")
	requireRefusal(t, connection, node, kv.Hello{IsMonitor: true}, kv.CodePermissionDenied, "Hello.IsMonitor")
	foreign := dialGateway(t, gateway.address, newDialer("client/west/app", security.RoleGateway))
	requireRefusal(t, foreign, node, kv.Hello{}, kv.CodePermissionDenied, "invalid identity")
	_, err := wire.DialGateway(newContext(t), gateway.address, newDialer("monitor/prometheus", security.RoleGateway),
		func() {})
	if kv.ConvertError(err).Code != kv.CodePermissionDenied {
		t.Errorf("a monitor's dial gave %v; expected CodePermissionDenied", err)
	}
}

// countingConnection hides the descriptor, so that every read and write passes through it.
type countingConnection struct {
	net.Conn
	readCount, writeCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	defer c.readCount.Add(1)
	return c.Conn.Read(buffer)
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestQuietConnectionCarriesOnlyTheGatewaysHeartbeats(t *testing.T) {
	t.Parallel()
	active, standby := startNode(t, codec.V1), startNode(t, codec.V2)
	var readCount, writeCount atomic.Int64
	connection := dialGateway(t, startGateway(t, active, standby).address,
		func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := network.DialTCP(ctx, address)
			return countingConnection{conn, &readCount, &writeCount}, err
		})
	session, backend := openSession(t, connection, active, kv.Hello{})
	idle, _ := openSession(t, connection, standby, kv.Hello{})
	readCount.Store(0)
	writeCount.Store(0)
	startedAt := time.Now()
	// Periodic progress takes the place of a heartbeat.
	for revision := range kv.Revision(20) {
		backend.updates <- &kv.Update{Progress: 1 + revision, IsPeriodic: true}
		time.Sleep(50 * time.Millisecond)
	}
	// So does a notice that is not urgent, even if the progress is unchanged.
	backend.updates <- &kv.Update{Progress: 20, Notice: &kv.Notice{Linked: true}, IsPeriodic: true}
	for update, ctx := new(kv.Update), newContext(t); update.Progress != 20 || update.Notice == nil; {
		var err error
		update, err = session.Receive(ctx)
		testsupport.RequireNoError(t, err)
	}
	progressAt := time.Now()
	waitUntil(t, "the idle session has had a heartbeat", func() bool {
		dataAt, _, _ := idle.GetArrivals()
		return dataAt.After(progressAt)
	})
	expectedCount := int64(time.Since(startedAt)/kv.ActiveHeartbeatInterval) + 1
	if reads, writes := readCount.Load(), writeCount.Load(); reads > expectedCount || writes > 0 {
		t.Errorf("the client read %d times and wrote %d times; expected at most %d and 0", reads, writes, expectedCount)
	}
}
