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
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/kv"
)

func TestBacklogWaitsUnsentAndAdmitsRenewals(t *testing.T) {
	const activeCallCount = 4096
	ctx, site, c := startSiteAndClient(t)
	var sequences sync.Map
	var receivedCount atomic.Int64
	site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, request *kv.Request, execute executeFunc) (*kv.Response, error) {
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
	// Otherwise the write window becomes the lower limit if the first put is overdue before the last one starts.
	c.WidenWriteWindow(2 * activeCallCount)
	put := &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key")}}}
	var calls sync.WaitGroup
	for range activeCallCount + 10 {
		calls.Go(func() {
			if _, err := c.Do(context.Background(), put); err == nil {
				t.Error("a put that no node answered succeeded")
			}
		})
	}
	clienttest.WaitUntil(t, "the active calls have arrived", func() bool { return receivedCount.Load() == activeCallCount })

	shortContext, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	_, err = c.Do(shortContext, put)
	if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, kv.ErrUnknownOutcome) || !strings.Contains(err.Error(), "requests in progress") {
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

func TestOverdueWriteHoldsLaterWritesOnly(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	lease, err := c.Grant(ctx, time.Hour)
	testsupport.RequireNoError(t, err)
	resumed := make(chan struct{})
	site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, request *kv.Request, execute executeFunc) (*kv.Response, error) {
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
		// The limit counts the puts that are active when it is set, so each attempt adds one that stays.
		calls.Go(putKey)
		_, err := c.Put(shortContext, "key", nil)
		return !errors.Is(err, kv.ErrUnknownOutcome) && strings.Contains(err.Error(), "overdue")
	})
	calls.Go(putKey)
	_, _, err = c.Get(ctx, "key")
	testsupport.RequireNoError(t, err)
	_, err = c.Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{lease.GetID()}}})
	testsupport.RequireNoError(t, err)
	close(resumed)
	calls.Wait()
}
