package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestBacklogWaitsUnsentAndAdmitsRenewals(t *testing.T) {
	const activeCallCount = 4096
	ctx, site, c := startSiteAndClient(t)
	var sequences sync.Map
	var receivedCount atomic.Int64
	site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Op.Put == nil {
			return execute()
		}
		if _, isCopy := sequences.LoadOrStore(request.ID.Sequence, true); !isCopy {
			receivedCount.Add(1)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	lease, err := c.Grant(ctx, time.Hour)
	testsupport.RequireNoError(t, err)
	put := &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key")}}}
	var calls sync.WaitGroup
	for range activeCallCount + 10 {
		calls.Go(func() {
			if _, err := c.Do(context.Background(), put); err == nil {
				t.Error("a put that no node answered succeeded")
			}
		})
	}
	clienttest.WaitUntil(t, "the active calls have arrived", func() bool {
		return receivedCount.Load() == activeCallCount
	})

	shortContext, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	_, err = c.Do(shortContext, put)
	if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, kv.ErrUnknownOutcome) ||
		!strings.Contains(err.Error(), "requests in progress") {
		t.Errorf("a waiting put returned %v, expected a timeout for a call slot, with a known outcome", err)
	}
	_, err = c.Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{lease.GetID()}}})
	testsupport.RequireNoError(t, err)
	c.Close()
	calls.Wait()
	if count := receivedCount.Load(); count != activeCallCount {
		t.Errorf("the nodes received %d puts, expected %d", count, activeCallCount)
	}
}

func TestWritesBeyondTheCreditWaitUnsentAndHoldNoOtherKind(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	site.SetFaults(clienttest.Source, clienttest.Faults{Credit: 3})
	lease, err := c.Grant(ctx, time.Hour)
	testsupport.RequireNoError(t, err)
	resumed := make(chan struct{})
	site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Op.Put != nil {
			select {
			case <-resumed:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return execute()
	})
	var calls sync.WaitGroup
	putKey := func() {
		if _, err := c.Put(ctx, "key", nil); err != nil {
			t.Errorf("a delayed put returned %v", err)
		}
	}
	calls.Go(putKey)
	clienttest.WaitUntil(t, "a further put times out unsent", func() bool {
		shortContext, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		defer cancel()
		calls.Go(putKey)
		_, err := c.Put(shortContext, "key", nil)
		return !errors.Is(err, kv.ErrUnknownOutcome) && strings.Contains(err.Error(), "credit")
	})
	calls.Go(putKey)
	_, _, err = c.Get(ctx, "key")
	testsupport.RequireNoError(t, err)
	_, err = c.Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{lease.GetID()}}})
	testsupport.RequireNoError(t, err)
	close(resumed)
	calls.Wait()
}

func TestOnlyAReadThatHasWaitedForCreditIsDeferred(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	site.SetFaults(clienttest.Source, clienttest.Faults{Credit: 1})
	var deferredCount atomic.Int64
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.IsDeferred {
			deferredCount.Add(1)
			if request.IsWrite() || string(request.Op.Range.Keys.Key) == "alone" {
				t.Errorf("%+v is deferred", request.Op)
			}
		}
		time.Sleep(5 * time.Millisecond)
		return execute()
	})
	clienttest.WaitUntil(t, "a read is deferred", func() bool {
		var calls sync.WaitGroup
		for range 3 {
			calls.Go(func() { _, _, _ = c.Get(ctx, "concurrent") })
			calls.Go(func() { _, _ = c.Put(ctx, "concurrent", nil) })
		}
		calls.Wait()
		_, _, err := c.Get(ctx, "alone")
		testsupport.RequireNoError(t, err)
		return deferredCount.Load() > 0
	})
}

func TestShedRequestIsRetriedWithItsIDAndHasAKnownOutcome(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var log requestLog
	arrivalTimes := make(chan time.Time, 2)
	const retryAfter = 100 * time.Millisecond
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		switch log.addRequest(request) {
		case 1:
			arrivalTimes <- time.Now()
			return nil, &kv.Error{Code: kv.CodeOverloaded, RetryAfter: retryAfter}
		case 2:
			arrivalTimes <- time.Now()
			return execute()
		case 4:
			return nil, kv.ErrUnavailable
		}
		return nil, &kv.Error{Code: kv.CodeOverloaded, Message: "shed", RetryAfter: time.Hour}
	})
	_, err := c.Put(ctx, "key", nil)
	testsupport.RequireNoError(t, err)
	requests, firstAt, secondAt := log.getRequests(), <-arrivalTimes, <-arrivalTimes
	if requests[0].ID != requests[1].ID || secondAt.Sub(firstAt) < retryAfter/2 {
		t.Errorf("the attempts had the IDs %v and %v, and were %v apart", requests[0].ID, requests[1].ID,
			secondAt.Sub(firstAt))
	}
	if requests[1].Timeout <= 0 || requests[1].Timeout >= requests[0].Timeout ||
		requests[0].Timeout > clienttest.Timeout {
		t.Errorf("the attempts had the timeouts %v and %v, expected the context's remaining time", requests[0].Timeout,
			requests[1].Timeout)
	}
	// The second put's first attempt is unresolved, which the shedding of its second does not change.
	for _, isUnknown := range []bool{false, true} {
		shortContext, cancel := context.WithTimeout(ctx, time.Second)
		_, err = c.Put(shortContext, "key", nil)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, kv.ErrUnknownOutcome) != isUnknown ||
			!strings.Contains(err.Error(), "shed") {
			t.Errorf("a shed put returned %v, expected a timeout whose outcome is unknown: %t", err, isUnknown)
		}
	}
}
