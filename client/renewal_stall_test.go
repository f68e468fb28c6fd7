package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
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
			site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, request *kv.Request,
				execute executeFunc) (*kv.Response, error) {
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
			if err := putKey(shortContext, "key"); !errors.Is(err, context.DeadlineExceeded) ||
				errors.Is(err, kv.ErrUnknownOutcome) {
				t.Errorf("a second put returned %v, expected a timeout without an attempt", err)
			}
			_, err = c.Do(ctx, &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("key")}}})
			testsupport.RequireNoError(t, err)
			endStall(lease, answerRenewals)
			testsupport.RequireNoError(t, putKey(ctx, "key"))
		})
	}
}

func TestStalledRenewalIsAloneOnANewSession(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	firstNode := site.FindNode(c)
	for _, node := range slices.Concat(site.Nodes[:]...) {
		node.SetFaults(clienttest.Faults{Unseeded: node != firstNode})
	}
	var hasTimedOut atomic.Bool
	site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Renew == nil {
			return execute()
		}
		hasTimedOut.Store(request.Renew.RenewalIDs[0].Sequence > 1)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	watch, err := c.Watch(ctx, kv.SingleKey("watched"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	_, err = c.Grant(ctx, time.Second)
	testsupport.RequireNoError(t, err)
	clienttest.WaitUntil(t, "a renewal has timed out", hasTimedOut.Load)

	startedAt := time.Now()
	firstNode.Kill()
	site.Put("watched", "value")
	site.SetFaults(clienttest.Source, clienttest.Faults{})
	var users sync.WaitGroup
	defer users.Wait()
	for name, useSession := range map[string]func() error{
		"put":   func() error { _, err := c.Put(ctx, "key", nil); return err },
		"watch": func() error { _, err := watch.Next(ctx); return err },
	} {
		users.Go(func() {
			if err, elapsed := useSession(), time.Since(startedAt); err != nil || elapsed < time.Second {
				t.Errorf("the %s returned %v after %v, expected success after 1 s of only renewals", name, err, elapsed)
			}
		})
	}
}

// oneWayConnection drops what is written once isBlocked is set, as does a path that cannot carry one of its segments.
type oneWayConnection struct {
	net.Conn
	isBlocked *atomic.Bool
}

func (c oneWayConnection) Write(buffer []byte) (int, error) {
	if c.isBlocked.Load() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

func TestRenewalsLeaveASessionThatOnlyReceives(t *testing.T) {
	t.Parallel()
	ctx, site := clienttest.NewContext(t), clienttest.StartSite(t)
	var isBlocked atomic.Pointer[atomic.Bool]
	isBlocked.Store(new(atomic.Bool))
	var confirmedSentAt atomic.Pointer[time.Time]
	config := site.GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return oneWayConnection{connection, isBlocked.Load()}, err
	}
	config.TraceRenewal = func(kv.LeaseID) func(client.Renewal) {
		return func(renewal client.Renewal) {
			if renewal.Err == nil {
				confirmedSentAt.Store(&renewal.SentAt)
			}
		}
	}
	_, err := clienttest.StartClient(t, config).Grant(ctx, 3*time.Second)
	testsupport.RequireNoError(t, err)
	clienttest.WaitUntil(t, "a renewal is confirmed", func() bool { return confirmedSentAt.Load() != nil })

	isBlocked.Swap(new(atomic.Bool)).Store(true)
	blockedAt := time.Now()
	clienttest.WaitUntil(t, "a later renewal is confirmed", func() bool {
		return confirmedSentAt.Load().After(blockedAt)
	})
}

func TestClientWithoutALeaseLeavesASessionThatOnlyReceives(t *testing.T) {
	t.Parallel()
	ctx, site := clienttest.NewContext(t), clienttest.StartSite(t)
	var isBlocked atomic.Pointer[atomic.Bool]
	isBlocked.Store(new(atomic.Bool))
	config := site.GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return oneWayConnection{connection, isBlocked.Load()}, err
	}
	c := clienttest.StartClient(t, config)
	_, err := c.Put(ctx, "key", nil)
	testsupport.RequireNoError(t, err)

	isBlocked.Swap(new(atomic.Bool)).Store(true)
	// The watch's first read stalls. A node receives the watch only once another session is active.
	watch, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	site.Put("key", "value")
	_, err = watch.Next(ctx)
	testsupport.RequireNoError(t, err)
}

func TestRenewalsLeaveAServingNodeThatAnswersNone(t *testing.T) {
	for _, announcedDelay := range []time.Duration{0, 6400 * time.Millisecond} {
		t.Run(announcedDelay.String(), func(t *testing.T) { requireRenewalOnAnotherNode(t, announcedDelay) })
	}
}

func requireRenewalOnAnotherNode(t *testing.T, announcedDelay time.Duration) {
	ctx, site, c := startSiteAndClient(t)
	site.SetFaults(clienttest.Source, clienttest.Faults{AnnouncedDelay: announcedDelay})
	var heldCount atomic.Int64
	var stuckNode atomic.Pointer[clienttest.Node]
	var isRenewed atomic.Bool
	site.SetInterceptor(func(ctx context.Context, node *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Renew != nil {
			stuckNode.CompareAndSwap(nil, node)
			if stuckNode.Load() == node {
				heldCount.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			isRenewed.Store(true)
		}
		return execute()
	})
	_, err := c.Grant(ctx, time.Second)
	testsupport.RequireNoError(t, err)
	clienttest.WaitUntil(t, "a renewal reaches another node", isRenewed.Load)
	if count := heldCount.Load(); count > 3 {
		t.Errorf("the node that answers none got %d renewals, expected at most 3", count)
	}
}
