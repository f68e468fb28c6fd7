package proxy_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/gateway/proxy"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// testTimeout bounds every wait that is expected to end.
const testTimeout = time.Minute

// mockNode echoes puts, answers a read with as many bytes as its Floor, and passes each client's session to sessions.
type mockNode struct {
	format  codec.Format
	address string
	gate    fault.Gate
	stop    func()
	budgets *budget.Set

	sessions                 chan *mockSession
	isNotServing, isHung     atomic.Bool
	runningCount, totalCount atomic.Int64
	// released, unless nil, holds the linearizable reads until it is closed.
	released chan struct{}
}

func (n *mockNode) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	n.totalCount.Add(1)
	n.runningCount.Add(1)
	defer n.runningCount.Add(-1)
	if request.Op.Put != nil {
		return newResponse(request.Op.Put.Value), nil
	}
	if request.GetRevision != nil && !request.Monotonic && n.released != nil {
		select {
		case <-n.released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return newResponse(make([]byte, request.Floor)), nil
}

func (n *mockNode) Open(hello kv.Hello) (kv.Session, error) {
	session := &mockSession{node: n, hello: hello, updates: make(chan *kv.Update, 16), closed: make(chan struct{})}
	if !n.isHung.Load() {
		session.updates <- &kv.Update{Notice: &kv.Notice{Serving: !n.isNotServing.Load()}}
	}
	if !hello.IsMonitor {
		n.sessions <- session
	}
	return session, nil
}

type mockSession struct {
	node         *mockNode
	hello        kv.Hello
	updates      chan *kv.Update
	attachedSize atomic.Int64
	closed       chan struct{}
}

func (s *mockSession) Send(message *kv.SessionMessage) error {
	for _, request := range message.Attach {
		s.attachedSize.Add(int64(len(request.Keys.Key)))
	}
	for s.node.isHung.Load() {
		select {
		case <-s.closed:
			return kv.ErrUnavailable
		case <-time.After(time.Millisecond):
		}
	}
	if message.RequestProgress {
		s.updates <- &kv.Update{Notice: &kv.Notice{Serving: !s.node.isNotServing.Load()}}
	}
	return nil
}

func (s *mockSession) Receive(ctx context.Context) (*kv.Update, error) {
	select {
	case update := <-s.updates:
		return update, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *mockSession) Close() { close(s.closed) }

func newResponse(value []byte) *kv.Response {
	return &kv.Response{Result: kv.OpResult{Put: &kv.PutResponse{Previous: &kv.KeyValue{Value: value}}}}
}

func newPut(value []byte) *kv.Request {
	return &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key"), Value: value}}}
}

func newRead(replyBytes int) *kv.Request {
	return &kv.Request{GetRevision: &kv.RevisionRequest{}, Floor: kv.Revision(replyBytes)}
}

func newUpdate(value []byte) *kv.Update {
	return &kv.Update{Watches: []kv.WatchEvents{{ID: 1, Events: []kv.Event{{KV: kv.KeyValue{Value: value}}}}}}
}

// newPattern returns size bytes that depend on seed and on their offset.
func newPattern(size, seed int) []byte {
	data := make([]byte, size)
	for offset := 0; offset < size; offset += 59 {
		data[offset] = byte(offset%241 + seed)
	}
	return data
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := network.ClassClient.Listen("127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	return listener
}

// startServer returns a function that stops the server.
func startServer(t testing.TB, format codec.Format, listener net.Listener, backend wireserver.Backend) func() {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- wireserver.Serve(ctx, format, listener, backend) }()
	stop := sync.OnceFunc(func() {
		cancel()
		testsupport.RequireNoError(t, <-result)
	})
	t.Cleanup(stop)
	return stop
}

func startNode(t testing.TB, format codec.Format) *mockNode {
	return startNodeOn(t, format, listenOnLoopback(t))
}

func startNodeOn(t testing.TB, format codec.Format, listener net.Listener) *mockNode {
	n := &mockNode{
		format: format, address: listener.Addr().String(), sessions: make(chan *mockSession, 1<<16),
		budgets: budget.NewSet(budget.DefaultLimits),
	}
	n.stop = startServer(t, format, n.gate.WrapListener(listener), wireserver.Backend{Service: n, Budgets: n.budgets})
	t.Cleanup(func() { n.gate.SetBlocked(false) })
	return n
}

func newTopology(version uint64, nodes ...*mockNode) kv.Topology {
	topology := kv.Topology{Version: version}
	for _, n := range nodes {
		topology.Clusters = append(topology.Clusters, kv.ClusterTopology{
			Name: kv.ClusterName(n.address), Protocol: n.format.String(), Nodes: []kv.Server{{Address: n.address}},
		})
	}
	return topology
}

type testGateway struct {
	*proxy.Proxy
	address string
	budget  *budget.Budget
	stop    func()
}

// newConfig has a long IdleTimeout, because the nodes share the CPU with the other tests.
func newConfig(nodes ...*mockNode) proxy.Config {
	return proxy.Config{Topology: newTopology(1, nodes...), IdleTimeout: testTimeout}
}

func startGateway(t testing.TB, nodes ...*mockNode) testGateway {
	return startGatewayOn(t, listenOnLoopback(t), budget.DefaultLimits, newConfig(nodes...))
}

// startDetectingGateway has the default IdleTimeout.
func startDetectingGateway(t testing.TB, nodes ...*mockNode) testGateway {
	return startGatewayOn(t, listenOnLoopback(t), budget.DefaultLimits,
		proxy.Config{Topology: newTopology(1, nodes...)})
}

func startGatewayOn(t testing.TB, listener net.Listener, limits budget.Limits, config proxy.Config) testGateway {
	budgets := budget.NewSet(limits)
	if config.Logger == nil {
		config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	g := testGateway{Proxy: proxy.Start(config), address: listener.Addr().String(), budget: budgets.Clients}
	t.Cleanup(g.Close)
	g.stop = startServer(t, codec.V1, listener, wireserver.Backend{Proxy: g.Proxy, Budgets: budgets})
	waitUntil(t, "each node has answered a handshake", func() bool {
		return !slices.ContainsFunc(g.GetStatus().Nodes, func(n proxy.NodeStatus) bool {
			return n.Problem != "" && !strings.Contains(n.Problem, "feature version")
		})
	})
	return g
}

func dialGateway(t testing.TB, address string, dial network.DialFunc) *wire.Gateway {
	t.Helper()
	connection, err := wire.DialGateway(newContext(t), address, dial, func() {})
	testsupport.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// openSession returns both ends of a session that has had its first update.
func openSession(t testing.TB, connection *wire.Gateway, n *mockNode, hello kv.Hello) (*wire.Connection, *mockSession) {
	t.Helper()
	session, err := connection.OpenSession(n.format, n.address, hello)
	testsupport.RequireNoError(t, err)
	update, err := session.Receive(newContext(t))
	if err != nil || update.Notice == nil {
		t.Fatalf("the first update is %+v, with error %v; expected a notice", update, err)
	}
	return session, <-n.sessions
}

// requireEnd receives until session ends.
func requireEnd(t testing.TB, session *wire.Connection, expectedCode kv.Code, expectedText string) {
	t.Helper()
	var err error
	for ctx := newContext(t); err == nil; {
		_, err = session.Receive(ctx)
	}
	if kv.ConvertError(err).Code != expectedCode || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the session ended with %#v; expected code %d and %q", err, expectedCode, expectedText)
	}
}

func requireRefusal(
	t testing.TB, connection *wire.Gateway, n *mockNode, hello kv.Hello, expectedCode kv.Code, expectedText string,
) {
	t.Helper()
	session, err := connection.OpenSession(n.format, n.address, hello)
	testsupport.RequireNoError(t, err)
	requireEnd(t, session, expectedCode, expectedText)
}

func requireEcho(t testing.TB, session *wire.Connection, value []byte) {
	t.Helper()
	response, err := session.Do(newContext(t), newPut(value))
	if err != nil || !bytes.Equal(response.Result.Put.Previous.Value, value) {
		t.Errorf("the echo of %d bytes differs, or failed with %v", len(value), err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	testsupport.WaitUntil(t, testTimeout, description, condition)
}
