package concurrency

import (
	"context"

	"github.com/zorvanne/cutover/kv"
)

// Hold is one acquisition of a Lock. Its methods never act on another, so goroutines that share
// a Lock cannot end each other's holds. It is safe for concurrent use.
type Hold struct{ *claim }

// Release is Lock.Unlock for this acquisition. Even a lost one needs it, to free its key.
func (h *Hold) Release(ctx context.Context) (kv.Revision, error) { return h.releaseHold(ctx) }

// Leadership is a Hold of an Election.
type Leadership struct{ Hold }

// Proclaim replaces the leader's value. It returns ErrNotHeld if this leadership has ended.
func (l *Leadership) Proclaim(ctx context.Context, value []byte) (kv.Revision, error) {
	return l.replaceValue(ctx, value)
}

// Acquire is Lock, but returns the acquisition. The other methods of l do not see it.
func (l *Lock) Acquire(ctx context.Context) (*Hold, error) {
	private := NewLock(l.lease, l.name)
	if _, err := private.Lock(ctx); err != nil {
		return nil, err
	}
	return &Hold{private.claim}, nil
}

// Acquire is Campaign, but returns the leadership. The other methods of e do not see it.
func (e *Election) Acquire(ctx context.Context, value []byte) (*Leadership, error) {
	private := NewElection(e.lease, e.name)
	if _, err := private.Campaign(ctx, value); err != nil {
		return nil, err
	}
	return &Leadership{Hold{private.claim}}, nil
}
