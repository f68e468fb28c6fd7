package forwarding

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// abandonTimeout is how long a write may still wait on one side once the other gets the new requests.
const abandonTimeout = 2 * time.Second

var errWriteAbandoned = kv.NewError(kv.CodeUnknownOutcome,
	"the node has lost the path by which it sent the write, which may have taken effect")

// sideRequests ends the requests of stock clients that wait on one side while the other gets the new ones.
// Nothing else would: such a node has no outage. It is immutable, and its zero value has no requests.
type sideRequests struct {
	repeatable, writes             context.Context
	cancelRepeatable, cancelWrites context.CancelFunc
	// usedAt is when the side last got the new requests.
	usedAt time.Time
}

// renew returns r for a decision that sends new requests to its side.
func (r sideRequests) renew(now time.Time) sideRequests {
	if r.repeatable == nil || r.repeatable.Err() != nil {
		r.repeatable, r.cancelRepeatable = context.WithCancel(context.Background())
	}
	if r.writes == nil || r.writes.Err() != nil {
		r.writes, r.cancelWrites = context.WithCancel(context.Background())
	}
	r.usedAt = now
	return r
}

func (r sideRequests) cancelWaiting(now time.Time) {
	if r.usedAt.IsZero() {
		return
	}
	r.cancelRepeatable()
	if now.Sub(r.usedAt) >= abandonTimeout {
		r.cancelWrites()
	}
}

// publishDecision makes next the current decision, and returns the previous one.
func (s *Service) publishDecision(next *decision, now time.Time) (previous *decision) {
	previous = s.current.Load()
	next.active, next.inactive = previous.active, previous.inactive
	if stock := new(kv.Request); next.forwardsRequest(stock) != previous.forwardsRequest(stock) {
		next.active, next.inactive = next.inactive, next.active
	}
	next.active = next.active.renew(now)
	s.current.Store(next)
	next.inactive.cancelWaiting(now)
	return previous
}

// Do implements kv.Service. A write of a stock client finishes on the side where it began, or has an unknown outcome.
func (s *Service) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	isRepeatable := !request.IsWrite() || request.ID.Writer != 0
	for {
		current := s.current.Load()
		side := s.getSide(current, current.forwardsRequest(request))
		if !current.isStockRequest(request) {
			return side.Do(ctx, request)
		}
		lifetime := current.active.writes
		if isRepeatable {
			lifetime = current.active.repeatable
		}
		response, err := executeUntil(ctx, lifetime, side, *request)
		switch {
		case err == nil || ctx.Err() != nil || lifetime.Err() == nil:
			return response, err
		case !isRepeatable:
			return nil, errWriteAbandoned
		}
	}
}

// executeUntil passes request to side until ctx or lifetime ends.
func executeUntil(ctx, lifetime context.Context, side kv.Service, request kv.Request) (*kv.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(lifetime, cancel)()
	return side.Do(ctx, &request)
}
