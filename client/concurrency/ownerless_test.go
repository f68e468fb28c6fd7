package concurrency_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
)

var acquireMethods = map[string]func(*concurrency.Lock, context.Context) (kv.Revision, error){
	"Lock": (*concurrency.Lock).Lock, "TryLock": (*concurrency.Lock).TryLock,
}

func (f fixture) grantChosenID() *client.Lease {
	f.Helper()
	lease, err := clienttest.StartClient(f, f.site.GetConfig()).GrantWithID(f.ctx, 77, time.Hour)
	f.requireRevision(0, err)
	return lease
}

func (f fixture) replaceLease(lease *client.Lease) {
	f.site.Execute(&kv.Request{Revoke: &kv.RevokeRequest{ID: lease.GetID()}})
	f.site.Execute(&kv.Request{Grant: &kv.GrantRequest{ID: lease.GetID(), TTLSeconds: 3600}})
}

func TestAcquisitionInFlightUsesNoLaterLease(t *testing.T) {
	f := newFixture(t)
	for name, acquire := range acquireMethods {
		lease, revision := f.grantChosenID(), f.site.GetRevision()
		f.site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
			execute func() (*kv.Response, error)) (*kv.Response, error) {
			if request.Renew != nil {
				t.Errorf("%s sent a renewal", name)
			}
			if request.Op.Txn != nil {
				f.replaceLease(lease)
			}
			return execute()
		})
		if _, err := acquire(concurrency.NewLock(lease, name), f.ctx); !errors.Is(err, kv.ErrLeaseNotFound) ||
			f.site.GetRevision() != revision {
			t.Errorf("%s returned %v at revision %d, expected ErrLeaseNotFound at %d", name, err, f.site.GetRevision(),
				revision)
		}
	}
}

// loseRelease acknowledges the Unlock of lock without executing it.
func (f fixture) loseRelease(lock *concurrency.Lock) {
	f.site.SetInterceptor(func(context.Context, *clienttest.Node, *kv.Request,
		func() (*kv.Response, error)) (*kv.Response, error) {
		return &kv.Response{Revision: f.site.GetRevision(), Result: kv.OpResult{Txn: &kv.TxnResponse{Succeeded: true}}},
			nil
	})
	f.requireRevision(lock.Unlock(f.ctx))
	f.site.SetInterceptor(nil)
}

func TestRevivedKeyWithASuffixIsDeleted(t *testing.T) {
	for name, acquire := range acquireMethods {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			lease := f.grantLease(time.Hour)
			first, second := concurrency.NewLock(lease, "name"), concurrency.NewLock(lease, "name")
			token := f.requireRevision(first.Lock(f.ctx))
			result := startLocking(f.ctx, second)
			f.waitForRevision(token + 1)
			f.requireRevision(first.Unlock(f.ctx))
			f.requireRevision(0, f.receiveError(result))
			if _, err := first.TryLock(f.ctx); !errors.Is(err, concurrency.ErrLocked) {
				t.Fatalf("TryLock returned %v before the release, expected ErrLocked", err)
			}
			f.loseRelease(second)
			f.requireRevision(acquire(second, f.ctx))
		})
	}
}

func TestReleaseOfALostKeyDeletesTheRevivedOne(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Hour), "name")
	revived := f.requireRevision(lock.TryLock(f.ctx))
	f.loseRelease(lock)
	// The next acquisition is acknowledged and lost too.
	lostToken := f.site.Put("other", "value")
	f.site.SetInterceptor(func(context.Context, *clienttest.Node, *kv.Request,
		func() (*kv.Response, error)) (*kv.Response, error) {
		return &kv.Response{Revision: lostToken, Result: kv.OpResult{Txn: &kv.TxnResponse{Succeeded: true}}}, nil
	})
	f.requireRevision(lock.TryLock(f.ctx))
	f.site.SetInterceptor(nil)
	if _, err := lock.Unlock(f.ctx); !errors.Is(err, concurrency.ErrNotHeld) || f.site.GetRevision() != lostToken+1 {
		t.Errorf("Unlock returned %v, expected ErrNotHeld and the deletion of the key with token %d", err, revived)
	}
}
