package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/kv"
)

func TestRequestsYieldToARenewalThatHasTimedOut(t *testing.T) {
	for name, endStall := range map[string]func(*client.Lease, chan struct{}){
		"renewal is answered": func(_ *client.Lease, answerRenewals chan struct{}) { close(answerRenewals) },
		"lease is abandoned":  func(lease *client.Lease, _ chan struct{}) { lease.Abandon() },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, site, c := startSiteAndClient(t)
			var hasTimedOut, hasHeldPut atomic.Bool
			answerRenewals := make(chan struct{})
			site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, request *kv.Request, execute executeFunc) (*kv.Response, error) {
				var answer chan struct{}
				switch {
				case request.Renew != nil:
					answer = answerRenewals
					hasTimedOut.Store(request.Renew.RenewalIDs[0].Sequence > 1)
				case request.Op.Put != nil && string(request.Op.Put.Key) == "held":
					hasHeldPut.Store(true)
				default:
					return execute()
				}
				select {
				case <-answer:
					return execute()
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			putKey := func(ctx context.Context, key string) error {
				_, err := c.Do(ctx, &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(key)}}})
				return err
			}
			// This lease is not due during the test, and must not prolong the stall.
			_, err := c.Grant(ctx, time.Hour)
			testsupport.RequireNoError(t, err)
			lease, err := c.Grant(ctx, time.Second)
			testsupport.RequireNoError(t, err)
			clienttest.WaitUntil(t, "a renewal has timed out", hasTimedOut.Load)
			var calls sync.WaitGroup
			defer calls.Wait()
			defer c.Close()
			calls.Go(func() { _ = putKey(ctx, "held") })
			clienttest.WaitUntil(t, "the first put has arrived", hasHeldPut.Load)

			shortContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
			defer cancel()
			if err := putKey(shortContext, "key"); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, kv.ErrUnknownOutcome) {
				t.Errorf("a second put returned %v, expected a timeout without an attempt", err)
			}
			_, err = c.Do(ctx, &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("key")}}})
			testsupport.RequireNoError(t, err)
			endStall(lease, answerRenewals)
			testsupport.RequireNoError(t, putKey(ctx, "key"))
		})
	}
}
