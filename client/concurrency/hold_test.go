package concurrency_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (f fixture) receiveError(result <-chan error) error {
	f.Helper()
	select {
	case err := <-result:
		return err
	case <-f.ctx.Done():
		f.Fatal("Lock has not returned")
		return nil
	}
}

// discardNextReply executes the next write, calls onExecuted, and answers with an unknown outcome.
func (f fixture) discardNextReply(onExecuted func()) {
	var hasDiscarded atomic.Bool
	f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		response, err := execute()
		if request.IsWrite() && !hasDiscarded.Swap(true) {
			onExecuted()
			return nil, kv.ErrUnknownOutcome
		}
		return response, err
	})
}

func TestHoldEndsWithItsKey(t *testing.T) {
	for name, hidesEvent := range map[string]bool{"deletion": false, "loss without an event": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			lease := f.grantLease(time.Hour)
			lost, kept := concurrency.NewLock(lease, "lost"), concurrency.NewLock(lease, "kept")
			setLagging := func(isLagging bool) {
				f.site.SetFaults(clienttest.Source, clienttest.Faults{Lagging: isLagging})
				f.site.SetFaults(clienttest.Target, clienttest.Faults{Lagging: isLagging})
			}
			setLagging(true)
			f.requireRevision(kept.Lock(f.ctx))
			f.requireRevision(lost.Lock(f.ctx))
			f.site.Execute(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(lost.GetKey())}}})
			if hidesEvent {
				f.site.Put("other", "1")
				f.site.Execute(&kv.Request{Compact: &kv.CompactRequest{Revision: f.site.Put("other", "2")}})
				f.site.TrimHistory()
			}
			setLagging(false)
			clienttest.WaitUntil(t, "the hold has ended", func() bool { return lost.Err() != nil })
			if !errors.Is(lost.Err(), concurrency.ErrNotHeld) || kept.Err() != nil {
				t.Errorf("Err is %v for the lost key and %v for the other; expected ErrNotHeld and nil", lost.Err(),
					kept.Err())
			}
		})
	}
}

func TestHoldWithALostKeyEndsBeforeTheNextBegins(t *testing.T) {
	f := newFixture(t)
	first, second := concurrency.NewLock(f.grantLease(time.Hour), "name"),
		concurrency.NewLock(f.grantLease(time.Hour), "name")
	f.site.SetFaults(clienttest.Source, clienttest.Faults{Lagging: true})
	f.site.SetFaults(clienttest.Target, clienttest.Faults{Lagging: true})
	f.requireRevision(first.TryLock(f.ctx))
	f.site.Execute(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(first.GetKey())}}})
	f.requireRevision(second.TryLock(f.ctx))
	testsupport.ExpectFailure(t, "bug-lock-outlives-restore", first.Err() == nil,
		"a holder that receives nothing about its key keeps its hold")
}

func TestAcquisitionRepeatsAfterADiscardedReply(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Hour), "name")
	for _, acquire := range []func(context.Context) (kv.Revision, error){lock.Lock, lock.TryLock} {
		f.discardNextReply(func() {})
		// The key is created, deleted, and created again.
		expected := f.site.GetRevision() + 3
		if token := f.requireRevision(acquire(f.ctx)); token != expected {
			t.Errorf("token is %d, expected %d", token, expected)
		}
		f.requireRevision(lock.Unlock(f.ctx))
	}
}

func TestCancelledAcquisitionWithADiscardedReplyIsUndone(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Hour), "name")
	ctx, cancel := context.WithCancel(f.ctx)
	f.discardNextReply(cancel)
	if _, err := lock.Lock(ctx); !errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("Lock returned %v, expected ErrUnknownOutcome", err)
	}
	f.waitForRevision(3)
}

func TestReleaseWithAnUnknownOutcomeIsRepeated(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Hour), "name")
	token := f.requireRevision(lock.Lock(f.ctx))
	var hasFailed atomic.Bool
	f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, _ *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		if !hasFailed.Swap(true) {
			return nil, kv.ErrUnknownOutcome
		}
		return execute()
	})
	if _, err := lock.Unlock(f.ctx); f.site.GetRevision() != token+1 {
		t.Errorf("Unlock returned %v and left its key", err)
	}
}

func TestReleasedKeyThatARestoreRevivesIsReplaced(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Hour), "name")
	revived := f.requireRevision(lock.Lock(f.ctx))
	// The release is acknowledged and lost.
	f.site.SetInterceptor(func(context.Context, *clienttest.Node, *kv.Request,
		func() (*kv.Response, error)) (*kv.Response, error) {
		return &kv.Response{Revision: revived, Result: kv.OpResult{Txn: &kv.TxnResponse{Succeeded: true}}}, nil
	})
	f.requireRevision(lock.Unlock(f.ctx))
	f.site.SetInterceptor(nil)
	if token := f.requireRevision(lock.TryLock(f.ctx)); token <= revived {
		t.Errorf("token %d does not follow the revived key's revision %d", token, revived)
	}
}

func TestKeyOfAnotherUserOfTheLeaseIDIsKept(t *testing.T) {
	f := newFixture(t)
	lease := f.grantLease(time.Hour)
	lock := concurrency.NewLock(lease, "name")
	// In the second round, this lease has used the key before.
	for range 2 {
		key := lock.GetKey()
		foreign := f.requireRevision(lease.GetClient().PutWithLease(f.ctx, key, nil, lease.GetID()))
		for _, prepare := range []func(){func() {}, func() { f.discardNextReply(func() {}) }} {
			prepare()
			if _, err := lock.TryLock(f.ctx); !errors.Is(err, concurrency.ErrLocked) ||
				f.site.GetRevision() != foreign {
				t.Fatalf("TryLock returned %v at revision %d, expected ErrLocked at %d", err, f.site.GetRevision(),
					foreign)
			}
		}
		result := startLocking(f.ctx, lock)
		f.waitForRevision(foreign + 1)
		if lock.FencingToken() != 0 ||
			f.site.Execute(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(key)}}}) != foreign+2 {
			t.Fatalf("Lock has not queued behind key %q", key)
		}
		f.requireRevision(0, f.receiveError(result))
		f.requireRevision(lock.Unlock(f.ctx))
		f.requireRevision(lock.Lock(f.ctx))
		f.requireRevision(lock.Unlock(f.ctx))
	}
}

// replaceNextRequest executes requests in place of the next request, and answers that with an unknown outcome.
func (f fixture) replaceNextRequest(requests ...*kv.Request) {
	var hasReplaced atomic.Bool
	f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, _ *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		if hasReplaced.Swap(true) {
			return execute()
		}
		for _, request := range requests {
			f.site.Execute(request)
		}
		return nil, kv.ErrUnknownOutcome
	})
}

func buildPut(key, value string, lease *client.Lease) *kv.Request {
	return &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease.GetID()}}}
}

func TestUnknownOutcomeSparesAConcurrentUserOfTheLeaseID(t *testing.T) {
	f := newFixture(t)
	lease := f.grantLease(time.Hour)
	lock := concurrency.NewLock(lease, "name")
	f.replaceNextRequest(buildPut(lock.GetKey(), "", lease))
	if _, err := lock.TryLock(f.ctx); !errors.Is(err, concurrency.ErrLocked) {
		t.Errorf("TryLock returned %v, expected ErrLocked", err)
	}
}

func TestUnknownOutcomeSparesTheCandidateOfALaterLease(t *testing.T) {
	f := newFixture(t)
	lease := f.grantLease(time.Hour)
	election, foreignToken := concurrency.NewElection(lease, "name"), f.site.GetRevision()+1
	f.replaceNextRequest(
		&kv.Request{Revoke: &kv.RevokeRequest{ID: lease.GetID()}},
		&kv.Request{Grant: &kv.GrantRequest{ID: lease.GetID(), TTLSeconds: 3600}},
		buildPut(formatStockKey(lease), "equal", lease),
	)
	if _, err := election.Campaign(f.ctx, []byte("equal")); !errors.Is(err, kv.ErrLeaseNotFound) ||
		f.site.GetRevision() != foreignToken {
		t.Errorf("Campaign returned %v at revision %d, expected ErrLeaseNotFound at %d", err, f.site.GetRevision(),
			foreignToken)
	}
}

func TestCampaignRepeatsAfterADiscardedReply(t *testing.T) {
	f := newFixture(t)
	election := concurrency.NewElection(f.grantLease(time.Hour), "name")
	f.discardNextReply(func() {})
	// The key is created, deleted, and created again.
	expected := f.site.GetRevision() + 3
	if token := f.requireRevision(election.Campaign(f.ctx, []byte("value"))); token != expected {
		t.Errorf("token is %d, expected %d", token, expected)
	}
}

func TestReplacementOfAnOwnKeyRenewsNoLease(t *testing.T) {
	f := newFixture(t)
	lease, err := clienttest.StartClient(t, f.site.GetConfig()).GrantWithID(f.ctx, 41, time.Hour)
	f.requireRevision(0, err)
	var hasDiscarded atomic.Bool
	var renewalCount atomic.Int64
	f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		response, err := execute()
		if request.Renew != nil {
			renewalCount.Add(1)
		} else if request.IsWrite() && !hasDiscarded.Swap(true) {
			return nil, kv.ErrUnknownOutcome
		}
		return response, err
	})
	// The key is created, deleted, and created again.
	expected := f.site.GetRevision() + 3
	if token := f.requireRevision(concurrency.NewElection(lease, "name").Campaign(f.ctx, nil)); token != expected ||
		renewalCount.Load() != 0 {
		t.Errorf("Campaign returned token %d after %d renewals, expected %d after none", token, renewalCount.Load(),
			expected)
	}
}

func TestLockFailsAtTheLeaseEndWithoutANode(t *testing.T) {
	f := newFixture(t)
	token := f.requireRevision(concurrency.NewLock(f.grantLease(time.Hour), "name").Lock(f.ctx))
	lease := f.grantLease(time.Hour)
	var isWaiting atomic.Bool
	f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		if request.IsWrite() && !isWaiting.Load() {
			return execute()
		}
		isWaiting.Store(true)
		return nil, kv.ErrUnavailable
	})
	result := startLocking(context.Background(), concurrency.NewLock(lease, "name"))
	clienttest.WaitUntil(t, "the waiter reads its predecessor", isWaiting.Load)
	lease.Abandon()
	if err := f.receiveError(result); !errors.Is(err, client.ErrClosed) {
		t.Errorf("Lock returned %v, expected ErrClosed", err)
	}
	f.site.SetInterceptor(nil)
	f.waitForRevision(token + 2)
}

func TestWaitersThatShareALeaseKeepTheirArrivalOrder(t *testing.T) {
	f := newFixture(t)
	holder, sharedLease := concurrency.NewLock(f.grantLease(time.Hour), "name"), f.grantLease(time.Hour)
	token := f.requireRevision(holder.Lock(f.ctx))
	var waiters []*concurrency.Lock
	var results []<-chan error
	for index, lease := range []*client.Lease{sharedLease, sharedLease, sharedLease, f.grantLease(time.Hour)} {
		waiters = append(waiters, concurrency.NewLock(lease, "name"))
		results = append(results, startLocking(f.ctx, waiters[index]))
		f.waitForRevision(token + kv.Revision(index+1))
	}
	for index, waiter := range waiters {
		f.requireRevision(holder.Unlock(f.ctx))
		if err := f.receiveError(results[index]); err != nil || waiter.FencingToken() != token+kv.Revision(index+1) {
			t.Fatalf("waiter %d got token %d and error %v after token %d", index, waiter.FencingToken(), err, token)
		}
		holder = waiter
	}
}

func TestSharedLockKeepsALostAcquisitionUntilItsRelease(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Hour), "name")
	token := f.requireRevision(lock.Lock(f.ctx))
	result := startLocking(f.ctx, lock)
	f.waitForRevision(token + 1)
	f.site.Execute(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(lock.GetKey())}}})
	select {
	case err := <-result:
		t.Fatalf("the second Lock returned %v before the first Unlock", err)
	case <-time.After(300 * time.Millisecond):
	}
	if guard := lock.GetGuard(); guard.Number != int64(token) {
		t.Errorf("the guard has token %d, expected %d", guard.Number, token)
	}
	if _, err := lock.Unlock(f.ctx); !errors.Is(err, concurrency.ErrNotHeld) {
		t.Errorf("the first Unlock returned %v, expected ErrNotHeld", err)
	}
	if err := f.receiveError(result); err != nil || lock.Err() != nil || lock.FencingToken() != token+1 {
		t.Errorf("the second Lock returned %v, with Err %v and token %d after %d", err, lock.Err(), lock.FencingToken(),
			token)
	}
}

func TestUnreleasedLostLockWritesNoKey(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Hour), "name")
	token := f.requireRevision(lock.Lock(f.ctx))
	f.site.Execute(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(lock.GetKey())}}})
	clienttest.WaitUntil(t, "the hold has ended", func() bool { return lock.Err() != nil })
	if _, err := lock.TryLock(f.ctx); !errors.Is(err, concurrency.ErrLocked) {
		t.Errorf("TryLock returned %v, expected ErrLocked", err)
	}
	ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
	defer cancel()
	if _, err := lock.Lock(ctx); !errors.Is(err, context.DeadlineExceeded) || f.site.GetRevision() != token+1 {
		t.Errorf("Lock returned %v at revision %d, expected a timeout at %d", err, f.site.GetRevision(), token+1)
	}
}

func TestCampaignAfterAFailedProclaimWinsAgain(t *testing.T) {
	f := newFixture(t)
	election := concurrency.NewElection(f.grantLease(time.Hour), "name")
	token := f.requireRevision(election.Campaign(f.ctx, nil))
	key := election.GetKey()
	f.site.Execute(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(key)}}})
	if _, err := election.Proclaim(f.ctx, nil); !errors.Is(err, concurrency.ErrNotHeld) {
		t.Fatalf("Proclaim returned %v, expected ErrNotHeld", err)
	}
	if next := f.requireRevision(election.Campaign(f.ctx, nil)); next <= token || election.GetKey() != key {
		t.Errorf("the second Campaign has token %d and key %q, expected a token above %d and %q", next,
			election.GetKey(), token, key)
	}
	f.requireRevision(election.Proclaim(f.ctx, nil))
	f.requireRevision(election.Resign(f.ctx))
	if _, _, err := concurrency.GetLeader(f.ctx, f.grantLease(time.Hour).GetClient(), "name"); !errors.Is(err,
		concurrency.ErrNoLeader) {
		t.Errorf("GetLeader returned %v after the Resign, expected ErrNoLeader", err)
	}
}

func TestUnknownOutcomeSparesAStockCandidateWithTheSameLeaseAndValue(t *testing.T) {
	f := newFixture(t)
	lease := f.grantLease(time.Hour)
	stockToken := f.site.GetRevision() + 1
	f.replaceNextRequest(buildPut(formatStockKey(lease), "equal", lease))
	go func() { _, _ = concurrency.NewElection(lease, "name").Campaign(f.ctx, []byte("equal")) }()
	clienttest.WaitUntil(t, "Campaign has written", func() bool { return f.site.GetRevision() > stockToken })
	if leader, _, err := concurrency.GetLeader(f.ctx, lease.GetClient(), "name"); leader.CreateRevision != stockToken {
		t.Errorf("GetLeader returned token %d and %v; the stock candidate's token is %d", leader.CreateRevision, err,
			stockToken)
	}
}

func formatStockKey(lease *client.Lease) string { return fmt.Sprintf("name/%x", int64(lease.GetID())) }

func TestHoldEndsWhenARestoreRevivesItsPredecessor(t *testing.T) {
	f := newFixture(t)
	f.requireRevision(concurrency.NewLock(f.grantLease(time.Hour), "name").Lock(f.ctx))
	lease := f.grantLease(time.Hour)
	successor := concurrency.NewLock(lease, "name")
	setLagging := func(isLagging bool) {
		f.site.SetFaults(clienttest.Source, clienttest.Faults{Lagging: isLagging})
		f.site.SetFaults(clienttest.Target, clienttest.Faults{Lagging: isLagging})
	}
	// In the history that is lost, the successor reads that its predecessor is gone.
	setLagging(true)
	f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		response, err := execute()
		if err == nil && request.Op.Txn != nil && !request.IsWrite() {
			response.Result.Txn.Results[0].Range.KVs = nil
		}
		return response, err
	})
	f.requireRevision(successor.Lock(f.ctx))
	guard := successor.GetGuard()
	f.site.SetInterceptor(nil)
	f.site.Put("other", "1")
	f.site.Execute(&kv.Request{Compact: &kv.CompactRequest{Revision: f.site.Put("other", "2")}})
	f.site.TrimHistory()
	setLagging(false)
	clienttest.WaitUntil(t, "the hold has ended", func() bool {
		return errors.Is(successor.Err(), concurrency.ErrNotHeld)
	})
	clienttest.WaitUntil(t, "the guard fails", func() bool {
		result, _, err := lease.GetClient().Txn(f.ctx, &kv.TxnRequest{If: []kv.Compare{guard}})
		return err == nil && !result.Succeeded
	})
}

func TestAcquisitionWaitsOutTheLockDelay(t *testing.T) {
	f := newFixture(t)
	lease := f.grantLease(time.Hour)
	var refusalCount atomic.Int64
	startDelay := func(delay time.Duration) {
		refusalCount.Store(0)
		end := time.Now().Add(delay)
		f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
			execute func() (*kv.Response, error)) (*kv.Response, error) {
			if remaining := time.Until(end); remaining > 0 && request.IsWrite() {
				refusalCount.Add(1)
				return nil, &kv.Error{Code: kv.CodeLockDelay, Message: "lock delay", RetryAfter: remaining}
			}
			return execute()
		})
	}
	lock := concurrency.NewLock(lease, "lock")
	startDelay(time.Hour)
	if _, err := lock.TryLock(f.ctx); !errors.Is(err, kv.ErrLockDelay) {
		t.Errorf("TryLock returned %v, expected ErrLockDelay", err)
	}
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	if _, err := lock.Lock(ctx); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, kv.ErrLockDelay) {
		t.Errorf("Lock returned %v, expected a timeout that names the lock delay", err)
	}
	campaign := func(ctx context.Context) (kv.Revision, error) {
		return concurrency.NewElection(lease, "election").Campaign(ctx, nil)
	}
	for _, acquire := range []func(context.Context) (kv.Revision, error){lock.Lock, campaign} {
		startDelay(500 * time.Millisecond)
		f.requireRevision(acquire(f.ctx))
		if refusalCount.Load() > 1 {
			t.Errorf("the acquisition was refused %d times, expected it to wait for RetryAfter", refusalCount.Load())
		}
	}
}
