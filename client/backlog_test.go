package client_test

import (
	"context"
	"errors"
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
	if _, err := c.Do(shortContext, put); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("a waiting put returned %v, expected a timeout with a known outcome", err)
	}
	_, err = c.Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{lease.GetID()}}})
	testsupport.RequireNoError(t, err)
	c.Close()
	calls.Wait()
}
