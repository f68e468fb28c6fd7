package hedge

import (
	"context"
	"sync/atomic"

	"github.com/zorvanne/cutover/kv"
)

var errAborted = kv.NewError(kv.CodeUnavailable, "the destination does not answer, and another one does")

// Peer is a destination for calls that are too many or too large to copy when it is merely slow.
// They have no timer: they wait until its owner's failure detector calls Abort.
type Peer[D any] struct {
	Destination D
	// calls is nil if no call has begun since the last Abort.
	calls atomic.Pointer[generation]
}

type generation struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// Abort ends the calls in progress with kv.ErrUnavailable. Later calls are unaffected.
func (p *Peer[D]) Abort() {
	if calls := p.calls.Swap(nil); calls != nil {
		calls.cancel()
	}
}

func (p *Peer[D]) getGeneration() *generation {
	for {
		if calls := p.calls.Load(); calls != nil {
			return calls
		}
		ctx, cancel := context.WithCancel(context.Background())
		p.calls.CompareAndSwap(nil, &generation{ctx, cancel})
	}
}

// CallPeer makes one attempt, on the caller's goroutine.
func CallPeer[D, Q, R any](
	ctx context.Context, peer *Peer[D], method func(D, context.Context, Q) (R, error), request Q,
) (R, error) {
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(peer.getGeneration().ctx, cancel)()
	reply, err := method(peer.Destination, attemptContext, request)
	if err != nil && attemptContext.Err() != nil && ctx.Err() == nil {
		err = errAborted
	}
	return reply, err
}
