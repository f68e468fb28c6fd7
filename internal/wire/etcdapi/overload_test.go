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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/flow/admission"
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
		service := &failingService{getError: func(context.Context) error {
			return fmt.Errorf("%w: %w", kv.ErrOverloaded, kv.ErrUnknownOutcome)
		}}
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

func TestBacklogOfAGreedyClientIsParkedAndItsKeepalivesFlow(t *testing.T) {
	t.Parallel()
	const batchSize, maxHeldCount = 100, 1500
	service := &holdingService{release: make(chan struct{})}
	greedy := serveService(t, service, newMember())
	keepalives, err := pb.NewLeaseClient(greedy.ActiveConnection()).LeaseKeepAlive(greedy.ctx)
	testsupport.RequireNoError(t, err)
	renewLease := func() {
		testsupport.RequireNoError(t, keepalives.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
		_, err := keepalives.Recv()
		testsupport.RequireNoError(t, err)
	}
	var calls errgroup.Group
	for callCount := batchSize; callCount <= 2*maxHeldCount; callCount += batchSize {
		for range batchSize {
			calls.Go(func() error { _, err := greedy.Put(greedy.ctx, "k", "v"); return err })
		}
		testsupport.WaitUntil(t, testTimeout, "the calls have arrived", func() bool {
			return service.heldCount.Load() >= int64(min(callCount, 1025))
		})
		renewLease()
	}
	if heldCount := service.heldCount.Load(); heldCount > maxHeldCount {
		t.Errorf("the server holds %d calls, expected at most %d", heldCount, maxHeldCount)
	}

	// Another client's streams need no slot.
	light := connectClient(t, greedy.Endpoints()[0])
	shortContext, cancel := context.WithTimeout(light.ctx, 100*time.Millisecond)
	defer cancel()
	_, _ = light.Put(shortContext, "k", "v")
	for range 20 {
		stream, err := pb.NewLeaseClient(light.ActiveConnection()).LeaseKeepAlive(light.ctx)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	}
	close(service.release)
	testsupport.RequireNoError(t, calls.Wait())
}

func TestFirstKeepaliveDoesNotWaitBehindItsClientsBacklog(t *testing.T) {
	t.Parallel()
	const callCount, ttl = 3000, 5 * time.Second
	service := &holdingService{release: make(chan struct{})}
	f := serveService(t, service, newMember())
	openStream := openKeepaliveStream(t, f.ActiveConnection(), 1)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(service.release)
	for range callCount {
		calls.Go(func() { _, _ = f.Put(f.ctx, "k", "v") })
	}
	testsupport.WaitUntil(t, testTimeout, "the calls have arrived", func() bool {
		return service.heldCount.Load() > 1024
	})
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
