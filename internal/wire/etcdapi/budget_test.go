package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const poolBytes = 24 << 20

var largeValue = strings.Repeat("v", 1<<20)

// budgetFixture is a client of a server with small pools.
type budgetFixture struct {
	*fixture
	budget *budget.Budget
}

func serveWithBudget(t *testing.T, service kv.Service) budgetFixture {
	listener, budgets := listenOnLoopback(t), budget.NewSet(budget.Limits{poolBytes, poolBytes, poolBytes})
	backend := wireserver.Backend{Budgets: budgets, RegisterGRPC: func(server grpc.ServiceRegistrar) {
		etcdapi.Register(server, service, newMember())
	}}
	runUntilCleanup(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V1, listener, backend) })
	return budgetFixture{connectClient(t, listener.Addr().String()), budgets.Clients}
}

func connectClient(t *testing.T, address string, options ...grpc.DialOption) *fixture {
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{address}, Logger: zap.NewNop(), DialOptions: options,
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return &fixture{Client: client, t: t, ctx: newContext(t)}
}

// stallingConnection discards its input once isStalled is set, so that its client grants no more flow-control window.
type stallingConnection struct {
	net.Conn
	isStalled *atomic.Bool
}

func (c stallingConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isStalled.Load() {
			return count, err
		}
	}
}

func (f budgetFixture) connectStalled() *fixture {
	var isStalled atomic.Bool
	stalled := connectClient(f.t, f.Endpoints()[0],
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return stallingConnection{conn, &isStalled}, err
		}))
	stalled.get("absent")
	isStalled.Store(true)
	return stalled
}

func (f budgetFixture) waitUntilUnused() {
	testsupport.WaitUntil(f.t, testTimeout, "the budget is unused", func() bool {
		return f.budget.GetUsage().Used == budget.Limits{}
	})
}

func TestClientsThatNeverReadAreBoundedAndEvicted(t *testing.T) {
	testsupport.SkipIfShort(t)
	for kind, startCall := range map[budget.Kind]func(*fixture){
		budget.Replies: func(stalled *fixture) { _, _ = stalled.Get(stalled.ctx, "key") },
		budget.Updates: func(stalled *fixture) {
			if stream, err := pb.NewWatchClient(stalled.ActiveConnection()).Watch(stalled.ctx); err == nil {
				_ = stream.Send(&pb.WatchRequest{
					RequestUnion: &pb.WatchRequest_CreateRequest{
						CreateRequest: &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 1},
					},
				})
			}
		},
	} {
		t.Run(kind.String(), func(t *testing.T) {
			t.Parallel()
			f := serveWithBudget(t, startNode(t))
			f.put("key", largeValue)
			var calls sync.WaitGroup
			var stalledClients []*fixture
			for range 2 * poolBytes / len(largeValue) {
				stalled := f.connectStalled()
				stalledClients = append(stalledClients, stalled)
				for range 5 {
					calls.Go(func() { startCall(stalled) })
				}
			}
			testsupport.WaitUntil(t, testTimeout, "a client is evicted", func() bool {
				// An event counts twice between its encoding and the session's next poll.
				if used := f.budget.GetUsage().Used[kind]; used > 2*poolBytes {
					t.Fatalf("%d bytes are in use; the pool has %d", used, poolBytes)
				}
				return f.budget.GetUsage().EvictedCount > 0
			})
			requireEqual(t, "value size", len(f.get("key").Kvs[0].Value), len(largeValue))
			ctx, cancel := context.WithCancel(f.ctx)
			requireEqual(t, "event count", len((<-f.Watch(ctx, "key", clientv3.WithRev(1))).Events), 1)
			cancel()
			for _, stalled := range stalledClients {
				stalled.Close()
			}
			calls.Wait()
			f.waitUntilUnused()
		})
	}
}

func TestClientThatReadsGetsMoreThanThePool(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	const valueCount = 30
	for index := range valueCount {
		f.put(fmt.Sprint("key", index), largeValue)
	}
	requireEqual(t, "key count", len(f.get("key", clientv3.WithPrefix()).Kvs), valueCount)
	var calls errgroup.Group
	for index := range 200 {
		calls.Go(func() error {
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			if index%4 == 0 {
				go cancel()
			}
			_, err := f.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision("key0"), "=",
				0)).Then(clientv3.OpPut("key0", "")).Else(clientv3.OpGet("key0")).Commit()
			if err == nil {
				_, err = f.Get(ctx, "key1")
			}
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
	}
	testsupport.RequireNoError(t, calls.Wait())
	f.waitUntilUnused()
	requireEqual(t, "evicted count", f.budget.GetUsage().EvictedCount, 0)

	ranges := make([]clientv3.Op, kv.MaxTxnOps)
	for index := range ranges {
		ranges[index] = clientv3.OpGet("key", clientv3.WithPrefix())
	}
	_, err := f.Txn(f.ctx).Then(ranges...).Commit()
	if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), fmt.Sprint(kv.MaxReadReplyBytes)) {
		t.Fatalf("128 ranges of %d MiB gave %v; expected a refusal that names the limit", valueCount, err)
	}
}

// blockingService holds each write until its context ends.
type blockingService struct{ kv.Service }

func (s blockingService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.IsWrite() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Service.Do(ctx, request)
}

func TestRequestsBeyondAClientsShareAreRefused(t *testing.T) {
	t.Parallel()
	const putCount = 40
	f := serveWithBudget(t, blockingService{startNode(t)})
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	results := make(chan error, putCount)
	for range putCount {
		go func() {
			_, err := f.Put(ctx, "key", largeValue)
			results <- err
		}()
	}
	for range putCount - poolBytes/2/len(largeValue) {
		if err := <-results; !errors.Is(err, rpctypes.ErrTooManyRequests) {
			t.Fatalf("a put ended with %v; expected %v", err, rpctypes.ErrTooManyRequests)
		}
	}
	connectClient(t, f.Endpoints()[0]).get("key")
	// The pool is now exhausted, and the first client is beyond its allowance.
	other := f.budget.OpenAccount(func() {})
	other.Charge(budget.Requests, poolBytes)
	_, err := f.KeepAliveOnce(f.ctx, 1)
	requireError(t, err, rpctypes.ErrLeaseNotFound)
	other.Close()
	cancel()
	f.waitUntilUnused()
}

// limitingService refuses watches of two keys: one in advance, and one only after its creation.
type limitingService struct{ kv.Service }

type limitingSession struct {
	kv.Session
	refusedID atomic.Uint64
}

var errWatchLimit = kv.NewError(kv.CodeLimitExceeded, "the node has reached its limit")

func (s limitingService) Open(hello kv.Hello) (kv.Session, error) {
	session, err := s.Service.Open(hello)
	return &limitingSession{Session: session}, err
}

func (s *limitingSession) CheckWatchLimits(keys kv.KeyRange) *kv.Error {
	if string(keys.Key) == "refused-early" {
		return errWatchLimit
	}
	return nil
}

func (s *limitingSession) Send(message *kv.SessionMessage) error {
	for _, request := range message.Attach {
		if string(request.Keys.Key) == "refused-late" {
			s.refusedID.Store(uint64(request.ID))
		}
	}
	return s.Session.Send(message)
}

func (s *limitingSession) Receive(ctx context.Context) (*kv.Update, error) {
	update, err := s.Session.Receive(ctx)
	if id := s.refusedID.Swap(0); id != 0 && err == nil {
		update.Ended = append(update.Ended, kv.WatchEnd{ID: kv.WatchID(id), Error: *errWatchLimit})
	}
	return update, err
}

func TestRefusedWatchLeavesTheOthersOfItsStream(t *testing.T) {
	t.Parallel()
	f := serveService(t, limitingService{startNode(t)}, newMember())
	existing := f.Watch(f.ctx, "key", clientv3.WithRev(1))
	for range f.Watch(f.ctx, "refused-late") {
	}
	revision := f.put("key", "value").Header.Revision
	if response := <-existing; len(response.Events) != 1 || response.Events[0].Kv.ModRevision != revision {
		t.Fatalf("the existing watch got %v and %v; expected revision %d", response.Events, response.Err(), revision)
	}
	if response := <-f.Watch(f.ctx, "refused-early"); response.Err() == nil ||
		!strings.Contains(response.Err().Error(), errWatchLimit.Message) {
		t.Fatalf("the refused watch got %v; expected %v", response.Err(), errWatchLimit)
	}
}
