package etcdapi_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// See journal/bugs/bug-full-node-ends-established-watches.md.

// fullNode refuses watches as watch.Hub does in TestFullNodeRefusesOnlyNewWatches. Reaching the real limit takes
// gigabytes.
type fullNode struct {
	kv.Service
	isFull, isReserveFull atomic.Bool
	acceptedCount         atomic.Int64

	mutex       sync.Mutex
	connections []net.Conn
}

type fullSession struct {
	kv.Session
	node      *fullNode
	isGateway bool
}

func (n *fullNode) Open(hello kv.Hello) (kv.Session, error) {
	session, err := n.Service.Open(hello)
	return &fullSession{session, n, hello.Group == kv.GatewayGroup}, err
}

func (s *fullSession) CheckWatchLimits(kv.KeyRange) *kv.Error {
	if s.node.isFull.Load() {
		return errWatchLimit
	}
	return nil
}

// Send invalidates each refused request, and Receive replaces the node's error for it.
func (s *fullSession) Send(message *kv.SessionMessage) error {
	modified := *message
	modified.Attach = slices.Clone(message.Attach)
	for index, request := range modified.Attach {
		if s.node.isReserveFull.Load() || s.node.isFull.Load() && !request.Resume && !s.isGateway {
			modified.Attach[index].StartRevision = 0
		} else {
			s.node.acceptedCount.Add(1)
		}
	}
	return s.Session.Send(&modified)
}

func (s *fullSession) Receive(ctx context.Context) (*kv.Update, error) {
	update, err := s.Session.Receive(ctx)
	if err != nil {
		return nil, err
	}
	for index, end := range update.Ended {
		if end.Error.Code == kv.CodeInvalidRequest {
			update.Ended[index].Error = *errWatchLimit
		}
	}
	return update, nil
}

func (n *fullNode) dialNode(ctx context.Context, address string) (net.Conn, error) {
	conn, err := network.DialTCP(ctx, address)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err == nil {
		n.connections = append(n.connections, conn)
	}
	return conn, err
}

func (n *fullNode) closeConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, conn := range n.connections {
		conn.Close()
	}
}

func (n *fullNode) serveLibraryProtocol(t *testing.T) []client.Cluster {
	listener := listenOnLoopback(t)
	runUntilCleanup(t, func(ctx context.Context) error {
		return wireserver.Serve(ctx, codec.V1, listener, wireserver.Backend{Service: n})
	})
	return []client.Cluster{{Protocol: codec.V1.String(), Endpoints: []string{listener.Addr().String()}}}
}

func TestKnownIssueFutureWatchGetsNoReserve(t *testing.T) {
	t.Parallel()
	ctx, node := newContext(t), &fullNode{Service: startNode(t)}
	library, err := client.New(ctx, client.Config{Clusters: node.serveLibraryProtocol(t), Dial: node.dialNode})
	testsupport.RequireNoError(t, err)
	defer library.Close()
	future, err := library.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{StartRevision: 3})
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, testTimeout, "the node has accepted the future watch", func() bool {
		return node.acceptedCount.Load() > 0
	})
	current, err := library.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, current.WaitCaughtUp(ctx))

	node.isFull.Store(true)
	node.closeConnections()
	for range 2 {
		_, err = library.Put(ctx, "key", nil)
		testsupport.RequireNoError(t, err)
	}
	_, err = current.Next(ctx)
	testsupport.RequireNoError(t, err)
	_, err = future.Next(ctx)
	testsupport.ExpectFailure(t, "bug-full-node-ends-established-watches", err != nil &&
		kv.ConvertError(err).Code == kv.CodeLimitExceeded,
		"an accepted watch from a future revision ends with CodeLimitExceeded")
}

func TestKnownIssueReconnectedStockWatchGetsNoReserve(t *testing.T) {
	t.Parallel()
	node := &fullNode{Service: startNode(t)}
	f := serveService(t, node, newMember())
	watch := connectWithOptions(t, f.Endpoints()[0], grpc.WithContextDialer(node.dialNode)).Watch(f.ctx, "key")
	f.put("key", "before")
	requireEqual(t, "event count", len((<-watch).Events), 1)

	node.isFull.Store(true)
	node.closeConnections()
	f.put("key", "after")
	response, isOpen := <-watch
	testsupport.RequireNoError(t, f.ctx.Err())
	testsupport.ExpectFailure(t, "bug-full-node-ends-established-watches", response.Canceled ||
		!isOpen, "an established stock watch ends at its reconnection")
}

func TestGatewayWatchEndsAsCompactedWhenTheReserveIsFull(t *testing.T) {
	t.Parallel()
	node := &fullNode{Service: startNode(t)}
	service, err := gateway.Connect(newContext(t), node.serveLibraryProtocol(t), 0, node.dialNode, nil)
	testsupport.RequireNoError(t, err)
	t.Cleanup(service.Close)
	f := serveService(t, service, newMember())
	watch := f.Watch(f.ctx, "key")
	f.put("key", "before")
	requireEqual(t, "event count", len((<-watch).Events), 1)

	node.isReserveFull.Store(true)
	node.closeConnections()
	revision := f.put("key", "after").Header.Revision
	response := <-watch
	requireError(t, response.Err(), rpctypes.ErrCompacted)
	node.isReserveFull.Store(false)
	events := (<-f.Watch(f.ctx, "key", clientv3.WithRev(response.CompactRevision))).Events
	requireEqual(t, "event count from the compaction revision", len(events), 1)
	requireEqual(t, "revision", events[0].Kv.ModRevision, revision)
}
