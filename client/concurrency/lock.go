package concurrency

import (
	"cmp"
	"context"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

// Lock is a distributed mutex that is released when its lease ends. It is safe for
// concurrent use and not reentrant. Locks that share a name and a lease exclude each other too.
// Each acquisition, even a lost one, needs an Unlock before the same Lock can be acquired again.
type Lock struct {
	*claim
}

// NewLock returns the lock called name, not yet acquired.
func NewLock(lease *client.Lease, name string) *Lock {
	return &Lock{newClaim(lease, name, formatStockKey(lease, name))}
}

// Lock waits for the lock, in arrival order, and returns its fencing token.
// The error matches kv.ErrLeaseNotFound if the lease ends first. It waits out the lock delay of a restore.
func (l *Lock) Lock(ctx context.Context) (kv.Revision, error) {
	return l.acquireHold(ctx, []byte(getTag(l.lease)))
}

// TryLock acquires the lock if it has no holder and no waiter, with one transaction
// that writes nothing on conflict. It returns the fencing token, or ErrLocked and the
// revision of the conflict. If the lease's validity had lapsed when the reply arrived,
// the lock is acquired but already lost: Err reports that, and Unlock frees it.
// During the lock delay of a restore, the error matches kv.ErrLockDelay.
func (l *Lock) TryLock(ctx context.Context) (kv.Revision, error) {
	if l.FencingToken() != 0 && l.lease.GetLifetime().Err() == nil {
		revision, err := l.client.GetRevision(ctx)
		return revision, cmp.Or(err, ErrLocked)
	}
	e, err := l.reserveEntry(ctx, 0)
	if err != nil {
		return 0, err
	}
	created := e.enterQueue(ctx, l.prefix, l.prefix, []byte(getTag(l.lease)))
	if created.err != nil {
		return 0, created.err
	}
	if !created.result.Succeeded {
		if !created.isKeyForeign && l.deleteRevivedKey(ctx, created.getOldestKey().Key) {
			return l.TryLock(ctx)
		}
		return created.revision, ErrLocked
	}
	if !l.beginHold(l.lease.GetValidity(), e, e.token) {
		// A concurrent call has acquired l, and one of the two keys was deleted.
		e.leaveQueue(ctx)
		return created.revision, ErrLocked
	}
	return e.token, nil
}

// Unlock releases the lock and returns the revision of the release. If the key was already
// gone, it returns ErrNotHeld and the revision at which it saw that. If ctx ends first,
// the release continues in the background.
func (l *Lock) Unlock(ctx context.Context) (kv.Revision, error) { return l.releaseHold(ctx) }
