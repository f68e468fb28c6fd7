package forwarding

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// localWriteTimeout is how long a write may still wait in the store once the gateways get the new requests.
const localWriteTimeout = 2 * time.Second

var errWriteAbandoned = kv.NewError(kv.CodeUnknownOutcome, "this node is cut off from its cluster; the write may have taken effect")

// localRequests ends the requests of stock clients that wait in the store while the gateways get the new ones.
// Nothing else would: such a node has no outage. It is immutable.
type localRequests struct {
	repeatable, writes             context.Context
	cancelRepeatable, cancelWrites context.CancelFunc
	// usedAt is when the store last got new requests.
	usedAt time.Time
}

// renew returns r for a decision that sends new requests to the store.
func (r localRequests) renew(now time.Time) localRequests {
	if r.repeatable == nil || r.repeatable.Err() != nil {
		r.repeatable, r.cancelRepeatable = context.WithCancel(context.Background())
	}
	if r.writes == nil || r.writes.Err() != nil {
		r.writes, r.cancelWrites = context.WithCancel(context.Background())
	}
	r.usedAt = now
	return r
}

// publishDecision makes next the current decision, and returns the previous one.
func (s *Service) publishDecision(next *decision, now time.Time) (previous *decision) {
	previous = s.current.Load()
	if !next.forwardsRequest(&kv.Request{}) {
		next.local = previous.local.renew(now)
		s.current.Store(next)
		return previous
	}
	next.local = previous.local
	s.current.Store(next)
	next.local.cancelRepeatable()
	if now.Sub(next.local.usedAt) >= localWriteTimeout {
		next.local.cancelWrites()
	}
	return previous
}

// Do implements kv.Service. A write of a stock client finishes on the side where it began, or has an unknown outcome.
func (s *Service) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	isRepeatable := !request.IsWrite() || request.ID.Writer != 0
	for {
		current := s.current.Load()
		if isForwarded := current.forwardsRequest(request); isForwarded || !isStockRequest(request) {
			return s.getSide(current, isForwarded).Do(ctx, request)
		}
		lifetime := current.local.writes
		if isRepeatable {
			lifetime = current.local.repeatable
		}
		response, err := s.executeLocally(ctx, lifetime, *request)
		switch {
		case err == nil || ctx.Err() != nil || lifetime.Err() == nil:
			return response, err
		case !isRepeatable:
			return nil, errWriteAbandoned
		}
	}
}

// executeLocally passes request to the store until ctx or lifetime ends.
func (s *Service) executeLocally(ctx, lifetime context.Context, request kv.Request) (*kv.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(lifetime, cancel)()
	return s.config.Node.Do(ctx, &request)
}
