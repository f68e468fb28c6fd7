package concurrency_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
)

type fixture struct {
	*testing.T
	ctx  context.Context
	site *clienttest.Site
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	return fixture{T: t, ctx: clienttest.NewContext(t), site: clienttest.StartSite(t)}
}

// grantLease returns a lease on a new client.
func (f fixture) grantLease(ttl time.Duration) *client.Lease {
	f.Helper()
	lease, err := clienttest.StartClient(f, f.site.GetConfig()).Grant(f.ctx, ttl)
	if err != nil {
		f.Fatal(err)
	}
	return lease
}

func (f fixture) requireRevision(revision kv.Revision, err error) kv.Revision {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
	return revision
}

func (f fixture) waitForRevision(revision kv.Revision) {
	f.Helper()
	clienttest.WaitUntil(f, fmt.Sprint("the store is at revision ", revision), func() bool {
		return f.site.GetRevision() == revision
	})
}

func startLocking(ctx context.Context, lock *concurrency.Lock) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := lock.Lock(ctx)
		result <- err
	}()
	return result
}

func TestLockExcludesContendersAcrossMoves(t *testing.T) {
	f := newFixture(t)
	var holderCount, lastToken atomic.Int64
	var contenders sync.WaitGroup
	for range 3 {
		lease := f.grantLease(time.Minute)
		// Two contenders share each lease, and therefore a key.
		for range 2 {
			lock := concurrency.NewLock(lease, "name")
			contenders.Go(func() {
				for round := range 10 {
					token, err := lock.Lock(f.ctx)
					if err != nil {
						t.Error(err)
						return
					}
					count, previous := holderCount.Add(1), lastToken.Swap(int64(token))
					if count != 1 || previous >= int64(token) || lock.Err() != nil {
						t.Errorf("%d holders, token %d after %d, Err %v", count, token, previous, lock.Err())
					}
					f.site.Assign(round % 2)
					time.Sleep(time.Millisecond)
					holderCount.Add(-1)
					if _, err := lock.Unlock(f.ctx); err != nil {
						t.Error(err)
					}
				}
			})
		}
	}
	contenders.Wait()
}

func TestTryLockWritesNothingOnConflict(t *testing.T) {
	f := newFixture(t)
	lease := f.grantLease(time.Minute)
	holder := concurrency.NewLock(lease, "name")
	token := f.requireRevision(holder.TryLock(f.ctx))
	if expected := fmt.Sprintf("name/%x", int64(lease.GetID())); holder.GetKey() != expected ||
		holder.FencingToken() != token {
		t.Errorf("key is %q with token %d, expected %q with %d", holder.GetKey(), holder.FencingToken(), expected,
			token)
	}
	for _, other := range []*concurrency.Lock{
		concurrency.NewLock(lease, "name"), concurrency.NewLock(f.grantLease(time.Minute), "name"),
	} {
		if revision, err := other.TryLock(f.ctx); !errors.Is(err, concurrency.ErrLocked) || revision != token {
			t.Errorf("TryLock returned %d, %v; expected ErrLocked at revision %d", revision, err, token)
		}
		if _, err := other.Unlock(f.ctx); !errors.Is(err, concurrency.ErrNotHeld) ||
			!errors.Is(other.Err(), concurrency.ErrNotHeld) {
			t.Errorf("Unlock without the lock returned %v, and Err %v", err, other.Err())
		}
	}
	lost := holder.Lost()
	if revision := f.requireRevision(holder.Unlock(f.ctx)); revision != token+1 {
		t.Errorf("release has revision %d, expected %d", revision, token+1)
	}
	<-lost
}

func TestWaiterWhoseLeaseEndedDoesNotWin(t *testing.T) {
	f := newFixture(t)
	holder, waiterLease := concurrency.NewLock(f.grantLease(time.Minute), "name"), f.grantLease(time.Hour)
	token := f.requireRevision(holder.Lock(f.ctx))
	result := startLocking(f.ctx, concurrency.NewLock(waiterLease, "name"))
	f.waitForRevision(token + 1)
	f.site.Execute(&kv.Request{Revoke: &kv.RevokeRequest{ID: waiterLease.GetID()}})
	f.requireRevision(holder.Unlock(f.ctx))
	if err := <-result; !errors.Is(err, kv.ErrLeaseNotFound) {
		t.Errorf("Lock returned %v, expected ErrLeaseNotFound", err)
	}
}

func TestCancelledWaiterLeavesTheQueue(t *testing.T) {
	f := newFixture(t)
	token := f.requireRevision(concurrency.NewLock(f.grantLease(time.Minute), "name").Lock(f.ctx))
	ctx, cancel := context.WithCancel(f.ctx)
	result := startLocking(ctx, concurrency.NewLock(f.grantLease(time.Minute), "name"))
	f.waitForRevision(token + 1)
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("Lock returned %v, expected context.Canceled", err)
	}
	f.waitForRevision(token + 2)
}

func TestAcquisitionWithUnknownOutcomeIsUndone(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Minute), "name")
	ctx, cancel := context.WithCancel(f.ctx)
	returned := make(chan struct{})
	f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, _ *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		cancel()
		<-returned
		return execute()
	})
	_, err := lock.TryLock(ctx)
	close(returned)
	if !errors.Is(err, kv.ErrUnknownOutcome) || !errors.Is(err, context.Canceled) {
		t.Errorf("TryLock returned %v", err)
	}
	f.waitForRevision(3)
	f.requireRevision(lock.TryLock(f.ctx))
}

func TestLapsedHolderIsNotifiedAndFenced(t *testing.T) {
	f := newFixture(t)
	lease := f.grantLease(time.Second)
	holder := concurrency.NewLock(lease, "name")
	token := f.requireRevision(holder.Lock(f.ctx))
	f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		if request.Renew != nil {
			return nil, kv.ErrUnavailable
		}
		return execute()
	})
	<-holder.Lost()
	if !errors.Is(holder.Err(), client.ErrLeaseLapsed) {
		t.Errorf("Err is %v, expected ErrLeaseLapsed", holder.Err())
	}
	f.site.Execute(&kv.Request{Revoke: &kv.RevokeRequest{ID: lease.GetID()}})
	if next := f.requireRevision(concurrency.NewLock(f.grantLease(time.Minute), "name").TryLock(f.ctx)); next <= token {
		t.Errorf("token %d follows token %d", next, token)
	}
	if result, _, err := lease.GetClient().Txn(f.ctx,
		&kv.TxnRequest{If: []kv.Compare{holder.GetGuard()}}); err != nil || result.Succeeded {
		t.Errorf("guarded transaction returned %+v, %v; expected a failed compare", result, err)
	}
	if _, err := holder.Unlock(f.ctx); !errors.Is(err, concurrency.ErrNotHeld) {
		t.Errorf("Unlock returned %v, expected ErrNotHeld", err)
	}
}

func TestElection(t *testing.T) {
	f := newFixture(t)
	observer := clienttest.StartClient(t, f.site.GetConfig())
	if _, _, err := concurrency.GetLeader(f.ctx, observer, "name"); !errors.Is(err, concurrency.ErrNoLeader) {
		t.Fatalf("GetLeader returned %v, expected ErrNoLeader", err)
	}
	getNext, stop := iter.Pull2(concurrency.ObserveLeaders(f.ctx, observer, "name"))
	defer stop()
	requireLeader := func(expected string) {
		t.Helper()
		if leader, err, _ := getNext(); err != nil || string(leader.Value) != expected {
			t.Fatalf("observed %q, %v; expected %q", leader.Value, err, expected)
		}
	}
	first, second := concurrency.NewElection(f.grantLease(time.Minute), "name"),
		concurrency.NewElection(f.grantLease(time.Minute), "name")
	if _, err := first.Proclaim(f.ctx, []byte("early")); !errors.Is(err, concurrency.ErrNotHeld) {
		t.Errorf("Proclaim before Campaign returned %v, expected ErrNotHeld", err)
	}
	token := f.requireRevision(first.Campaign(f.ctx, []byte("first")))
	requireLeader("first")
	result := make(chan error, 1)
	go func() {
		_, err := second.Campaign(f.ctx, []byte("second"))
		result <- err
	}()
	f.waitForRevision(token + 1)
	f.requireRevision(first.Proclaim(f.ctx, []byte("updated")))
	requireLeader("updated")
	f.requireRevision(first.Resign(f.ctx))
	requireLeader("second")
	if err := <-result; err != nil || second.FencingToken() != token+1 {
		t.Errorf("Campaign returned %v with token %d, expected token %d", err, second.FencingToken(), token+1)
	}
}
