package etcdapi_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// lockDelayService refuses every request but a range with the lock delay until delayEnd.
type lockDelayService struct {
	kv.Service
	delayEnd     time.Time
	requestCount atomic.Int64
	// reportsRemaining sets the refusal's RetryAfter, as a store does.
	reportsRemaining bool
}

func (s *lockDelayService) Do(_ context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Op.Range != nil {
		return &kv.Response{Result: kv.OpResult{Range: &kv.RangeResponse{}}}, nil
	}
	s.requestCount.Add(1)
	if time.Now().Before(s.delayEnd) {
		refusal := *kv.ErrLockDelay
		if s.reportsRemaining {
			refusal.RetryAfter = time.Until(s.delayEnd)
		}
		return nil, &refusal
	}
	return &kv.Response{Result: kv.OpResult{Txn: &kv.TxnResponse{}}}, nil
}

func TestTransactionWaitsForTheLockDelayUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &lockDelayService{delayEnd: time.Now().Add(2 * time.Minute)}
		client := connectInMemory(t, service)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := client.Do(ctx, writeOps["txn"])
		requireEqual(t, "status code at the deadline", status.Code(err), codes.FailedPrecondition)
		_, err = client.Do(t.Context(), writeOps["txn"])
		testsupport.RequireNoError(t, err)
		if count, lateness := service.requestCount.Load(), time.Since(service.delayEnd); count > 125 ||
			lateness > time.Second {
			t.Errorf("the transaction succeeded %s late after %d attempts, expected at most 1s and 125", lateness,
				count)
		}
	})
}

func TestWriteSleepsThroughALockDelayOfKnownLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &lockDelayService{delayEnd: time.Now().Add(90 * time.Second), reportsRemaining: true}
		_, err := connectInMemory(t, service).Do(t.Context(), writeOps["txn"])
		testsupport.RequireNoError(t, err)
		if count, lateness := service.requestCount.Load(), time.Since(service.delayEnd); count != 3 ||
			lateness > time.Second {
			t.Errorf("the write succeeded %s late after %d attempts, expected at most 1s and 3", lateness, count)
		}
	})
}

func TestLockDelayEndsAnNpmCallWithoutAHostFailure(t *testing.T) {
	t.Parallel()
	address, _ := serveWithTable(t, &lockDelayService{delayEnd: time.Now().Add(time.Hour)})
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k"), Lease: 1}}}
	start := time.Now()
	_, err := pb.NewKVClient(connectNpm(t, address)).Txn(newContext(t), &pb.TxnRequest{Success: []*pb.RequestOp{put}})
	if elapsed := time.Since(start); status.Code(err) != codes.FailedPrecondition || elapsed < 2*time.Second {
		t.Errorf("the transaction ended with %v after %s, expected FailedPrecondition after 2s", err, elapsed)
	}
}

func TestLockDelayDoesNotHoldACallOnAServerThatStops(t *testing.T) {
	t.Parallel()
	delaying := &lockDelayService{delayEnd: time.Now().Add(time.Hour)}
	stoppingAddress, table := serveWithTable(t, delaying)
	otherAddress, _ := serveWithTable(t, &lockDelayService{})
	f, result := connectClient(t, stoppingAddress), make(chan error, 1)
	go func() {
		_, err := f.Do(f.ctx, writeOps["txn"])
		result <- err
	}()
	testsupport.WaitUntil(t, testTimeout, "the transaction arrives", func() bool {
		return delaying.requestCount.Load() > 0
	})
	f.SetEndpoints(stoppingAddress, otherAddress)
	table.CloseConnections(f.ctx)
	testsupport.RequireNoError(t, <-result)
}

func TestTransactionsThatWaitForTheLockDelayDoNotBlockOtherCalls(t *testing.T) {
	t.Parallel()
	// transactionCount exceeds the calls that a server keeps in progress.
	const transactionCount = 1500
	delaying := &lockDelayService{delayEnd: time.Now().Add(time.Hour)}
	address, _ := serveWithTable(t, delaying)
	f := connectClient(t, address)
	var transactions sync.WaitGroup
	defer transactions.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range transactionCount {
		transactions.Go(func() { _, _ = f.Do(ctx, writeOps["txn"]) })
	}
	testsupport.WaitUntil(t, testTimeout, "the transactions are repeated", func() bool {
		return delaying.requestCount.Load() >= 2*transactionCount
	})
	_, err := f.Get(f.ctx, "k")
	testsupport.RequireNoError(t, err)
}

// delayedLocks refuses the writing transactions of a real store until isOver is set.
type delayedLocks struct {
	kv.Service
	isOver       atomic.Bool
	refusalCount atomic.Int64
}

func (s *delayedLocks) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Op.Txn != nil && request.IsWrite() && !s.isOver.Load() {
		s.refusalCount.Add(1)
		return nil, kv.ErrLockDelay
	}
	return s.Service.Do(ctx, request)
}

func TestLockServiceWaitsForTheLockDelay(t *testing.T) {
	t.Parallel()
	service := &delayedLocks{Service: startNode(t)}
	f, result := serveService(t, service, newMember()), make(chan error, 1)
	go func() {
		_, err := f.lock(f.ctx, 0)
		result <- err
	}()
	testsupport.WaitUntil(t, testTimeout, "the transaction is repeated", func() bool {
		return service.refusalCount.Load() > 1
	})
	requireEqual(t, "count of answers during the delay", len(result), 0)
	service.isOver.Store(true)
	testsupport.RequireNoError(t, <-result)
}
