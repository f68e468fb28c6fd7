package etcdapi_test

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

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

func TestGreedyClientKeepsItsBacklogAndItsKeepalivesFlow(t *testing.T) {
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
		testsupport.WaitUntil(t, testTimeout, "the calls have arrived", func() bool { return service.heldCount.Load() >= int64(min(callCount, 1025)) })
		renewLease()
	}
	if heldCount := service.heldCount.Load(); heldCount > maxHeldCount {
		t.Errorf("the server holds %d calls, expected at most %d", heldCount, maxHeldCount)
	}

	// Another client's streams do not count against its credit.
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

func TestDrainEndsAKeepaliveStreamOnlyOnceTheServerIsNotBusy(t *testing.T) {
	t.Parallel()
	const callCount = 600
	service := &holdingService{release: make(chan struct{})}
	address, table := serveDrainable(t, service)
	client := connectClient(t, address)
	keepalives, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(client.ctx)
	testsupport.RequireNoError(t, err)
	renewLease := func() error {
		_ = keepalives.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv reports the error.
		_, err := keepalives.Recv()
		return err
	}
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error { _, err := client.Put(client.ctx, "k", "v"); return err })
	}
	testsupport.WaitUntil(t, testTimeout, "the calls have arrived", func() bool { return service.heldCount.Load() == callCount })
	testsupport.RequireNoError(t, renewLease())

	table.SetState(fullDrain)
	for start := time.Now(); time.Since(start) < 500*time.Millisecond; {
		testsupport.RequireNoError(t, renewLease())
	}
	close(service.release)
	testsupport.RequireNoError(t, calls.Wait())
	testsupport.WaitUntil(t, testTimeout, "the stream ends", func() bool { return renewLease() != nil })
}

// shortLeaseService renews every lease for 3 s.
type shortLeaseService struct{ kv.Service }

func (shortLeaseService) Do(_ context.Context, request *kv.Request) (*kv.Response, error) {
	return &kv.Response{Leases: []kv.Lease{{ID: request.Renew.IDs[0], TTLSeconds: 3}}}, nil
}

func TestDrainEndsTheStreamOfAShortLeaseOnlyAfterARenewal(t *testing.T) {
	t.Parallel()
	address, table := serveDrainable(t, shortLeaseService{})
	client := connectClient(t, address)
	keepalives, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(client.ctx)
	testsupport.RequireNoError(t, err)
	renewLease := func() error {
		_ = keepalives.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv reports the error.
		_, err := keepalives.Recv()
		return err
	}
	testsupport.RequireNoError(t, renewLease())
	time.Sleep(400 * time.Millisecond)
	table.SetState(fullDrain)
	time.Sleep(400 * time.Millisecond)
	testsupport.RequireNoError(t, renewLease())
	testsupport.WaitUntil(t, testTimeout, "the stream ends", func() bool { return renewLease() != nil })
}
