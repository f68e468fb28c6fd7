// Package concurrency provides locks and elections. They use etcd's key recipe,
// so they contend correctly with etcd's own concurrency package: each contender
// writes a key that begins with NAME/LEASE, and the key with the lowest create revision wins.
//
// A lock's key is NAME/LEASE with the value TAG, and an election's is NAME/LEASE-TAG. LEASE is the id in hexadecimal,
// and TAG is drawn at random for each Lease. While that key is in use, further contenders add -1, -2 and so on.
// The package deletes a key that it does not hold only if the key has its tag: after an unknown outcome, or when a
// restore has revived it. An acquisition writes no key if its lease's id has been granted again.
package concurrency

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

var (
	// ErrLocked means that TryLock found a holder or a waiter.
	ErrLocked = errors.New("lock is held by another contender")
	// ErrNotHeld means that the lock or leadership was not acquired, was released, or has lost its key or its position.
	ErrNotHeld = errors.New("lock or leadership is not held")
)

// keyCheckInterval separates the reads of a held key while its watch fails, as at the limit of watches.
const keyCheckInterval = time.Second

// claim is one contender's state. Lock and Election share it.
type claim struct {
	lease  *client.Lease
	client *client.Client
	name   string
	prefix kv.KeyRange
	// firstKey is used unless another contender with the same lease has it.
	firstKey string

	mutex sync.Mutex
	// acquired is nil before an acquisition and after its release.
	acquired *entry
	// released is closed by the release of acquired.
	released chan struct{}
	// isLossReported is true once Proclaim has told the holder that the key of acquired is gone.
	isLossReported bool
	// held ends when the claim is lost or released. It is nil before the first acquisition.
	held    context.Context
	endHold context.CancelCauseFunc
}

func newClaim(lease *client.Lease, name, firstKey string) *claim {
	return &claim{
		lease: lease, client: lease.GetClient(), name: name, prefix: kv.Prefix(name + "/"), firstKey: firstKey,
	}
}

// getAcquisition returns the key and the token of the current acquisition, or firstKey and 0.
func (c *claim) getAcquisition() (key kv.KeyRange, token kv.Revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acquired == nil {
		return kv.SingleKey(c.firstKey), 0
	}
	return c.acquired.key, c.acquired.token
}

// FencingToken returns the create revision of the key, which is higher for each
// later holder, or 0 before acquisition and after release. A resource must reject
// a token that is lower than one that it has seen.
func (c *claim) FencingToken() kv.Revision {
	_, token := c.getAcquisition()
	return token
}

// GetKey returns the contender's key: NAME/LEASE for a lock, and NAME/LEASE-TAG for an election, where TAG is drawn
// once for each Lease. During an acquisition that had to queue beside another with the same lease, the key has a
// suffix.
func (c *claim) GetKey() string {
	key, _ := c.getAcquisition()
	return string(key.Key)
}

// GetGuard returns a compare that holds only while the current acquisition's key exists.
// A transaction with it is fenced by the store itself.
func (c *claim) GetGuard() kv.Compare {
	key, token := c.getAcquisition()
	if token == 0 {
		// A missing key has create revision 0; no key has a negative one.
		token = -1
	}
	return compareCreateRevision(key, token)
}

// Lost returns a channel that is closed when the current acquisition ends: on release;
// when the lease's validity lapses, which is before any other contender can win; or when
// the client learns that the key was deleted, or that a restore has lost it or revived an older one.
// It is closed already if nothing is held.
func (c *claim) Lost() <-chan struct{} { return c.getHold().Done() }

// Err returns nil while the acquisition is valid, and otherwise ErrNotHeld or the
// lease's error. It reads the clock, so it is correct immediately after a process pause.
// A lost acquisition stays lost even if the lease recovers; release it to free its key and allow the next.
func (c *claim) Err() error {
	// This call ends the hold's parent context if the deadline has passed.
	_ = c.lease.Err()
	return context.Cause(c.getHold())
}

func (c *claim) getHold() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.held == nil {
		c.held, c.endHold = context.WithCancelCause(context.Background())
		c.endHold(ErrNotHeld)
	}
	return c.held
}

// beginHold records an acquisition. The key of e was the oldest at revision, and validity is the lease's from a time at
// which it did. It returns false until the previous one is released, even if that is lost: its holder would take the
// new guard and key for its own.
func (c *claim) beginHold(validity context.Context, e *entry, revision kv.Revision) (hasBegun bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acquired != nil {
		return false
	}
	held, endHold := context.WithCancelCause(validity)
	c.acquired, c.released, c.held, c.endHold = e, make(chan struct{}), held, endHold
	go func() {
		isDisplaced := c.waitForLoss(held, e, revision)
		// A lease that has lapsed during a pause of this process is the more exact cause.
		_ = c.lease.Err()
		endHold(ErrNotHeld)
		if isDisplaced {
			// The guard holds for as long as the key exists.
			e.executeUntilResolved(e.buildDelete(compareCreateRevision(e.key, e.token)))
		}
	}()
	return true
}

// waitForRelease waits until the current acquisition, if any, is released. With onlyIfLost it does not wait for a valid
// one.
func (c *claim) waitForRelease(ctx context.Context, onlyIfLost bool) error {
	c.mutex.Lock()
	released, shouldWait := c.released, c.acquired != nil && (!onlyIfLost || c.held.Err() != nil)
	c.mutex.Unlock()
	if !shouldWait {
		return nil
	}
	select {
	case <-released:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the previous acquisition of %q awaits Unlock or Resign: %w", c.name, ctx.Err())
	}
}

// waitForLoss returns once the key of e, which was the oldest at revision, is gone or displaced by an older one, or ctx
// has ended. In a history that includes revision, only a deletion can end the hold. Any other history sends no event,
// but ends the watch as compacted, because revision is then inside the gap of a revision bump.
func (c *claim) waitForLoss(ctx context.Context, e *entry, revision kv.Revision) (isDisplaced bool) {
	for ctx.Err() == nil {
		err := receiveEvent(ctx, c.client, e.key, client.WatchOptions{StartRevision: revision + 1, SkipPuts: true})
		if err == nil || !errors.Is(err, kv.ErrCompacted) && !wakeup.Sleep(ctx, keyCheckInterval) {
			return false
		}
		switch result, readRevision, err := c.readPredecessor(ctx, e); {
		case err != nil:
			wakeup.Sleep(ctx, keyCheckInterval)
		case !result.Succeeded:
			return false
		case len(result.Results[0].Range.KVs) > 0:
			return true
		default:
			revision = readRevision
		}
	}
	return false
}

// recordReportedLoss lets the next acquisition release the one that guard belongs to.
func (c *claim) recordReportedLoss(guard kv.Compare) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acquired != nil && int64(c.acquired.token) == guard.Number {
		c.isLossReported = true
	}
}

// takeAcquisition ends the current acquisition and returns its entry, or nil. With onlyIfLossReported it ends no other.
func (c *claim) takeAcquisition(onlyIfLossReported bool) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e := c.acquired
	if e == nil || onlyIfLossReported && !c.isLossReported {
		return nil
	}
	c.acquired, c.isLossReported = nil, false
	c.endHold(ErrNotHeld)
	close(c.released)
	return e
}

func (c *claim) releaseHold(ctx context.Context) (kv.Revision, error) {
	e := c.takeAcquisition(false)
	if e == nil {
		return 0, ErrNotHeld
	}
	outcome := e.leaveQueue(ctx)
	if outcome.err == nil && !outcome.result.Succeeded {
		outcome.err = ErrNotHeld
	}
	return outcome.revision, outcome.err
}
