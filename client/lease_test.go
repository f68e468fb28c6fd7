package client_test

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestDueLeasesShareOneRenewal(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var log requestLog
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Renew != nil && len(request.Renew.IDs) > 1 {
			log.addRequest(request)
		}
		return execute()
	})
	for range 10 {
		_, err := c.Grant(ctx, 2*time.Second)
		testsupport.RequireNoError(t, err)
	}
	clienttest.WaitUntil(t, "a renewal has several leases", func() bool { return len(log.getRequests()) > 0 })
}

func TestRetryOfARenewalKeepsItsIDAndTheNextRenewalHasAnother(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var seenIDs sync.Map
	var retries requestLog
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Renew != nil {
			if _, isRetry := seenIDs.LoadOrStore(request.Renew.GetRenewal(0).ID, true); !isRetry {
				return nil, kv.ErrUnavailable
			}
			retries.addRequest(request)
		}
		return execute()
	})
	_, err := c.Grant(ctx, 3*time.Second)
	testsupport.RequireNoError(t, err)
	clienttest.WaitUntil(t, "a later renewal of the same writer is retried", func() bool {
		requests := retries.getRequests()
		if len(requests) == 0 {
			return false
		}
		first, last := requests[0].Renew.GetRenewal(0).ID, requests[len(requests)-1].Renew.GetRenewal(0).ID
		return first.Writer != 0 && last.Writer == first.Writer && last.Sequence > first.Sequence
	})
}

func TestRenewalCarriesTheLastLeaseClockPlusTheTimeSince(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	const grantClock, renewalClock, period = time.Hour, 2 * time.Hour, 2 * time.Second
	var log requestLog
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		response, err := execute()
		if err != nil {
			return nil, err
		}
		stamped := *response
		stamped.LeaseClock = grantClock
		if request.Renew != nil {
			stamped.LeaseClock = renewalClock
			log.addRequest(request)
		}
		return &stamped, nil
	})
	_, err := c.Grant(ctx, 3*period)
	testsupport.RequireNoError(t, err)
	clienttest.WaitUntil(t, "a renewal uses the reading of an earlier one", func() bool {
		requests := log.getRequests()
		return len(requests) > 1 && requests[len(requests)-1].Renew.GetRenewal(0).SendClock >= renewalClock+period
	})
	if first := log.getRequests()[0].Renew.GetRenewal(0).SendClock; first < grantClock+period || first >= renewalClock {
		t.Errorf("first renewal has SendClock %v, expected at least %v and less than %v", first, grantClock+period,
			renewalClock)
	}
}

func TestRenewalOfAShortTTLHasASendClockThatBackdatesNothing(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var log requestLog
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Renew != nil {
			log.addRequest(request)
		}
		return execute()
	})
	_, err := c.Grant(ctx, time.Second)
	testsupport.RequireNoError(t, err)
	clienttest.WaitUntil(t, "a renewal has arrived", func() bool { return len(log.getRequests()) > 0 })
	if sendClock := log.getRequests()[0].Renew.GetRenewal(0).SendClock; sendClock != math.MaxInt64 {
		t.Errorf("the renewal has SendClock %v, expected the largest one", sendClock)
	}
}

func TestValidityCountsFromTheSendTime(t *testing.T) {
	t.Parallel()
	site := clienttest.StartSite(t)
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, _ *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		defer time.Sleep(200 * time.Millisecond)
		return execute()
	})
	renewals, proceed := make(chan client.Renewal), make(chan struct{})
	defer close(proceed)
	config := site.GetConfig()
	config.TraceRenewal = func(kv.LeaseID) func(client.Renewal) {
		return func(renewal client.Renewal) {
			select {
			case renewals <- renewal:
			case <-proceed:
			}
		}
	}
	lease, err := clienttest.StartClient(t, config).Grant(clienttest.NewContext(t), 1500*time.Millisecond)
	testsupport.RequireNoError(t, err)
	grantDeadline := lease.GetDeadline()
	renewal := <-renewals
	if renewal.Err != nil || renewal.Lease != lease.GetID() ||
		renewal.CompletedAt.Sub(renewal.SentAt) < 200*time.Millisecond {
		t.Fatalf("renewal is %+v", renewal)
	}
	clienttest.WaitUntil(t, "the deadline advances", func() bool { return lease.GetDeadline().After(grantDeadline) })
	if validFor := lease.GetDeadline().Sub(renewal.SentAt); lease.GetTTL() != 2*time.Second ||
		validFor != 1900*time.Millisecond {
		t.Errorf("lease with TTL %v is valid for %v after the send, expected 2s and 1.9s", lease.GetTTL(), validFor)
	}
}

func TestLapsedLeaseRecoversAfterAnOutage(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	lease, err := c.Grant(ctx, time.Second)
	testsupport.RequireNoError(t, err)
	validity := lease.GetValidity()
	for cluster := range site.Nodes {
		site.SetFaults(cluster, clienttest.Faults{Paused: true})
	}
	<-lease.Lapsed()
	if cause := context.Cause(validity); !errors.Is(cause, client.ErrLeaseLapsed) || lease.GetLifetime().Err() != nil {
		t.Fatalf("validity ended with %v and lifetime with %v", cause, lease.GetLifetime().Err())
	}
	site.SetFaults(clienttest.Source, clienttest.Faults{})
	testsupport.RequireNoError(t, lease.WaitValid(ctx))
	if lease.GetValidity() == validity {
		t.Error("the recovered lease has the validity context that ended")
	}
}

func TestLeaseEnds(t *testing.T) {
	for name, test := range map[string]struct {
		end      func(*clienttest.Site, *client.Lease)
		expected error
	}{
		"expired": {func(s *clienttest.Site, l *client.Lease) {
			s.Execute(&kv.Request{Revoke: &kv.RevokeRequest{ID: l.GetID()}})
		}, kv.ErrLeaseNotFound},
		"revoked": {func(_ *clienttest.Site, l *client.Lease) {
			_, _ = l.GetClient().Revoke(context.Background(), l.GetID())
		}, kv.ErrLeaseNotFound},
		"abandoned":     {func(_ *clienttest.Site, l *client.Lease) { l.Abandon() }, client.ErrClosed},
		"client closed": {func(_ *clienttest.Site, l *client.Lease) { l.GetClient().Close() }, client.ErrClosed},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, site, c := startSiteAndClient(t)
			lease, err := c.Grant(ctx, time.Second)
			testsupport.RequireNoError(t, err)
			lapsed := lease.Lapsed()
			test.end(site, lease)
			<-lease.Done()
			<-lapsed
			if !errors.Is(lease.Err(), test.expected) || !errors.Is(lease.WaitValid(ctx), test.expected) {
				t.Errorf("Err is %v, expected %v", lease.Err(), test.expected)
			}
		})
	}
}

func TestRevokeOfAnEndedLeaseNamesItsGrant(t *testing.T) {
	const grantID = 7
	ctx, site, c := startSiteAndClient(t)
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Grant != nil {
			return &kv.Response{Leases: []kv.Lease{{ID: 1, GrantID: grantID, TTLSeconds: 3600}}}, nil
		}
		if revoke := request.Revoke; revoke != nil && (!revoke.ChecksGrant || revoke.GrantID != grantID) {
			t.Errorf("the request is %+v, expected a check of grant %d", *revoke, grantID)
		}
		return execute()
	})
	lease, err := c.Grant(ctx, time.Hour)
	testsupport.RequireNoError(t, err)
	lease.Abandon()
	if _, err := lease.Revoke(ctx); !errors.Is(err, kv.ErrLeaseNotFound) {
		t.Errorf("Revoke returned %v, expected the store's ErrLeaseNotFound", err)
	}
}

func TestGrantReplacesALeaseThatExpiredBeforeItsReply(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var expiredID atomic.Int64
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		response, err := execute()
		if request.Grant != nil && expiredID.CompareAndSwap(0, int64(response.Leases[0].ID)) {
			time.Sleep(time.Second)
			site.Execute(&kv.Request{Revoke: &kv.RevokeRequest{ID: response.Leases[0].ID}})
		}
		return response, err
	})
	lease, err := c.Grant(ctx, time.Second)
	testsupport.RequireNoError(t, err)
	if int64(lease.GetID()) == expiredID.Load() {
		t.Errorf("Grant returned the expired lease %d", lease.GetID())
	}
}

func TestRevokeEndsALaterGrantWithoutALease(t *testing.T) {
	const id = 42
	for name, test := range map[string]struct{ isReplyLost, isFirstLeaseRenewed bool }{
		"Do": {}, "unknown outcome": {true, false}, "Do beside a stale Lease": {false, true},
		"unknown outcome beside a stale Lease": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, site, c := startSiteAndClient(t)
			first, err := c.GrantWithID(ctx, id, time.Hour)
			testsupport.RequireNoError(t, err)
			if !test.isFirstLeaseRenewed {
				first.Abandon()
			}
			site.Execute(&kv.Request{Revoke: &kv.RevokeRequest{ID: id}})
			grantContext, cancelGrant := context.WithCancel(ctx)
			defer cancelGrant()
			site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, request *kv.Request,
				execute executeFunc) (*kv.Response, error) {
				response, err := execute()
				if request.Grant != nil && test.isReplyLost {
					cancelGrant()
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return response, err
			})
			_, err = c.Do(grantContext, &kv.Request{Grant: &kv.GrantRequest{ID: id, TTLSeconds: 3600}})
			if test.isReplyLost && !errors.Is(err, kv.ErrUnknownOutcome) || !test.isReplyLost && err != nil {
				t.Fatalf("the second grant returned %v with isReplyLost %t", err, test.isReplyLost)
			}
			_, err = c.Revoke(ctx, id)
			testsupport.RequireNoError(t, err)
			if first.Err() == nil {
				t.Error("the first lease is valid after Revoke")
			}
		})
	}
}

func TestRevokeAfterUnresolvedGrantsEndsOnlyAnOwnLease(t *testing.T) {
	const id, grantCount = 42, 20
	// executedIndex selects the one grant that takes effect.
	for name, executedIndex := range map[string]int{
		"none": -1, "oldest remembered": grantCount - 16, "latest": grantCount - 1,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, site, c := startSiteAndClient(t)
			first, err := c.GrantWithID(ctx, id, time.Hour)
			testsupport.RequireNoError(t, err)
			_, err = first.Revoke(ctx)
			testsupport.RequireNoError(t, err)
			for index := range grantCount {
				site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, _ *kv.Request,
					execute executeFunc) (*kv.Response, error) {
					if index == executedIndex {
						_, _ = execute()
					}
					return nil, kv.ErrUnknownOutcome
				})
				if _, err := c.GrantWithID(ctx, id, time.Hour); !errors.Is(err, kv.ErrUnknownOutcome) {
					t.Fatalf("grant %d returned %v, expected ErrUnknownOutcome", index, err)
				}
			}
			site.SetInterceptor(nil)
			var expected error
			if executedIndex < 0 {
				site.Execute(&kv.Request{Grant: &kv.GrantRequest{ID: id, TTLSeconds: 3600}})
				expected = kv.ErrLeaseNotFound
			}
			if _, err := c.Revoke(ctx, id); !errors.Is(err, expected) {
				t.Errorf("Revoke returned %v, expected %v", err, expected)
			}
		})
	}
}
