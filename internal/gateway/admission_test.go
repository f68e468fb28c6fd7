package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/kv"
)

// stalledPool answers only renewals and monotonic reads.
type stalledPool struct {
	kv.Service
	requestCount atomic.Int64
}

func (p *stalledPool) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Renew != nil || request.Monotonic {
		return &kv.Response{}, nil
	}
	p.requestCount.Add(1)
	<-ctx.Done()
	return nil, kv.ErrUnknownOutcome
}

func TestOnlyUnsentRequestsAreShedAndRenewalsDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 5000
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		pool := &stalledPool{}
		service := admittedService{pool, admission.NewQueue()}
		var tasks sync.WaitGroup
		var shedCount atomic.Int64
		tasks.Go(func() { service.queue.Run(ctx) })
		for range writeCount {
			tasks.Go(func() {
				if _, err := service.Do(ctx,
					&kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("k")}}}); errors.Is(err, kv.ErrOverloaded) {
					shedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		if _, err := service.Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{1}}}); err != nil ||
			time.Since(start) > 0 {
			t.Errorf("a renewal waited %v behind the writes; error: %v", time.Since(start), err)
		}
		tasks.Wait()
		if shed, sent := shedCount.Load(), pool.requestCount.Load(); shed == 0 || shed+sent != writeCount {
			t.Errorf("%d writes were shed and %d sent, expected some to be shed and the rest of %d to be sent", shed,
				sent, writeCount)
		}
	})
}

func TestMonotonicReadPassesReadsThatAwaitAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		service := admittedService{&stalledPool{}, admission.NewQueue()}
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		tasks.Go(func() { service.queue.Run(ctx) })
		for range 5000 {
			tasks.Go(func() { _, _ = service.Do(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}}) })
		}
		time.Sleep(time.Second)
		start := time.Now()
		if _, err := service.Do(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}, Monotonic: true}); err != nil ||
			time.Since(start) > time.Second {
			t.Errorf("a monotonic read waited %v behind linearizable ones; error: %v", time.Since(start), err)
		}
	})
}

func TestScanningWritesTakeNeitherSlotsNorClientsFromOtherWrites(t *testing.T) {
	put := &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("k")}}}
	scan := &kv.Request{
		Op: kv.Op{Txn: &kv.TxnRequest{If: []kv.Compare{{Keys: kv.Prefix("data/")}}, Then: []kv.Op{put.Op}}},
	}
	var clients pool
	var hasScan [poolSize]bool
	for range 200 {
		index, weight := clients.selectClient(scan)
		clients.requestCounts[index].Add(weight)
		hasScan[index] = true
	}
	for range 2000 {
		index, weight := clients.selectClient(put)
		if clients.requestCounts[index].Add(weight); hasScan[index] {
			t.Fatalf("a put got client %d; expected one without scanning writes", index)
		}
	}

	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		stalled := &stalledPool{}
		service := admittedService{stalled, admission.NewQueue()}
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		tasks.Go(func() { service.queue.Run(ctx) })
		for range 3000 {
			tasks.Go(func() { _, _ = service.Do(ctx, scan) })
		}
		time.Sleep(time.Second)
		sentCount := stalled.requestCount.Load()
		tasks.Go(func() { _, _ = service.Do(ctx, put) })
		time.Sleep(time.Second)
		if count := stalled.requestCount.Load(); count != sentCount+1 {
			t.Errorf("%d requests were sent; expected %d, with the put", count, sentCount+1)
		}
	})
}
