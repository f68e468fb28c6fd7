package etcdapi_test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// newFullService holds each request in a queue that a large request has filled.
func newFullService(t *testing.T) *failingService {
	queue := admission.NewQueue()
	runUntilCleanup(t, func(ctx context.Context) error { queue.Run(ctx); return nil })
	_, err := queue.Acquire(t.Context(), "other", admission.Write, 1<<30)
	testsupport.RequireNoError(t, err)
	return &failingService{getError: func(ctx context.Context) error {
		_, err := queue.Acquire(ctx, kv.GatewayGroup, admission.Write, 0)
		return err
	}}
}

func TestShedRequestIsHeldAndNotRepeated(t *testing.T) {
	ops := maps.Clone(writeOps)
	ops["get"] = clientv3.OpGet("k")
	for name, op := range ops {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				service, start := newFullService(t), time.Now()
				_, err := connectInMemory(t, service).Do(t.Context(), op)
				requireError(t, err, rpctypes.ErrTooManyRequests)
				requireEqual(t, "request count", service.requestCount.Load(), 1)
				requireEqual(t, "whether the request was held", time.Since(start) >= admission.MaxQueueDelay, true)
			})
		})
	}
}

func TestWriteWhoseDeadlinePassesInTheQueueHadNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), admission.MaxQueueDelay/2)
		defer cancel()
		_, err := connectInMemory(t, newFullService(t)).Put(ctx, "k", "v")
		requireError(t, err, rpctypes.ErrTooManyRequests)
	})
}

func TestShedCopyDoesNotSettleAnUnresolvedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &failingService{getError: func(context.Context) error { return fmt.Errorf("%w: %w", kv.ErrOverloaded, kv.ErrUnknownOutcome) }}
		_, err := connectInMemory(t, service).Put(t.Context(), "k", "v")
		requireError(t, err, rpctypes.ErrTimeout)
	})
}

// holdingService answers renewals at once, and other requests once release is closed.
type holdingService struct {
	kv.Service
	release   chan struct{}
	heldCount atomic.Int64
}

func (s *holdingService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Renew != nil {
		return &kv.Response{Leases: []kv.Lease{{ID: request.Renew.IDs[0], TTLSeconds: 10}}}, nil
	}
	s.heldCount.Add(1)
	select {
	case <-s.release:
		return &kv.Response{Result: kv.OpResult{Put: &kv.PutResponse{}}}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestGreedyClientIsShedAndOpensKeepaliveStreams(t *testing.T) {
	t.Parallel()
	// The two backlogs fill the server.
	const backlogCount = 16384 / 2
	service := &holdingService{release: make(chan struct{})}
	// The budget is separate from that of the other tests, and refuses none of these calls.
	listener := listenOnLoopback(t)
	backend := wireserver.Backend{
		Budgets:      budget.NewSet(budget.Limits{1 << 30, 1 << 30, 1 << 30}),
		RegisterGRPC: func(server *grpc.Server) { etcdapi.Register(server, service, newMember()) },
	}
	runUntilCleanup(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V1, listener, backend) })
	greedy := connectClient(t, listener.Addr().String())
	npm := connectNpm(t, greedy.Endpoints()[0])
	put := &pb.PutRequest{Key: []byte("k")}
	var calls errgroup.Group
	for range backlogCount {
		calls.Go(func() error { _, err := greedy.Put(greedy.ctx, "k", "v"); return err })
		calls.Go(func() error { _, err := pb.NewKVClient(npm).Put(greedy.ctx, put); return err })
	}
	waitForHeldCount := func(count int64) {
		testsupport.WaitUntil(t, testTimeout, "the calls have arrived", func() bool { return service.heldCount.Load() == count })
	}
	waitForHeldCount(2 * backlogCount)

	_, err := greedy.Put(greedy.ctx, "k", "v")
	requireError(t, err, rpctypes.ErrTooManyRequests)
	_, err = pb.NewKVClient(npm).Put(greedy.ctx, put)
	requireEqual(t, "status code for npm", status.Code(err), codes.FailedPrecondition)
	openKeepaliveStream(t, greedy.ActiveConnection(), 1)
	openKeepaliveStream(t, npm, 1)
	light := connectClient(t, greedy.Endpoints()[0])
	calls.Go(func() error { _, err := light.Put(light.ctx, "k", "v"); return err })
	waitForHeldCount(2*backlogCount + 1)

	close(service.release)
	testsupport.RequireNoError(t, calls.Wait())
	greedy.put("k", "v")
}

func TestFirstKeepaliveDoesNotWaitBehindItsClientsBacklog(t *testing.T) {
	t.Parallel()
	const callCount, ttl = 3000, 5 * time.Second
	service := &holdingService{release: make(chan struct{})}
	f := serveService(t, service, newMember())
	// An answer on this stream would follow a new stream limit.
	openStream := openKeepaliveStream(t, f.ActiveConnection(), 1)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(service.release)
	for range callCount {
		calls.Go(func() { _, _ = f.Put(f.ctx, "k", "v") })
	}
	testsupport.WaitUntil(t, testTimeout, "the calls have arrived", func() bool { return service.heldCount.Load() > 1024 })
	testsupport.RequireNoError(t, renewLease(openStream, 1))
	ctx, cancel := context.WithTimeout(f.ctx, ttl)
	defer cancel()
	_, err := f.KeepAliveOnce(ctx, 2)
	testsupport.RequireNoError(t, err)
}

func TestNpmCallThatTheQueueShedsCountsAsNoHostFailure(t *testing.T) {
	t.Parallel()
	address, _ := serveWithTable(t, &failingService{getError: func(context.Context) error { return kv.ErrOverloaded }})
	_, err := pb.NewKVClient(connectNpm(t, address)).Range(newContext(t), &pb.RangeRequest{Key: []byte("k")})
	requireEqual(t, "status code", status.Code(err), codes.FailedPrecondition)
}
