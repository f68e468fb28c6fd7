package store_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// sheddingRelay executes the first forwarded request but loses its reply, and sheds the second.
type sheddingRelay struct {
	replication.Relay
	forwardCount atomic.Int64
}

func shedSecondCall[Q, R any](
	ctx context.Context, r *sheddingRelay, call func(context.Context, *Q) (*R, error), request *Q,
) (*R, error) {
	switch r.forwardCount.Add(1) {
	case 1:
		_, err := call(ctx, request)
		return nil, errors.Join(kv.ErrUnavailable, err)
	case 2:
		return nil, kv.ErrOverloaded
	}
	return call(ctx, request)
}

func (r *sheddingRelay) Forward(ctx context.Context, request *replication.ForwardRequest) (*kv.Response, error) {
	return shedSecondCall(ctx, r, r.Relay.Forward, request)
}

func (r *sheddingRelay) ForwardWrites(
	ctx context.Context, batch *replication.WriteBatch,
) (*replication.WriteResults, error) {
	return shedSecondCall(ctx, r, r.Relay.ForwardWrites, batch)
}

func TestShedRetryOfAForwardedWriteIsNotItsOutcome(t *testing.T) {
	s := startSite(t)
	relay := &sheddingRelay{Relay: s.source.nodes[0]}
	s.seedAndReplaceRelay(relay)
	// The first write goes in a batch, and the second is too large for one.
	for _, value := range []string{"value", strings.Repeat("v", 32<<10)} {
		relay.forwardCount.Store(0)
		expected := s.source.do(newGet("key")).Revision + 1
		s.target.do(newPut("key", value))
		s.source.requireValue("key", value, expected)
		if count := relay.forwardCount.Load(); count != 3 {
			t.Fatalf("a write of %d bytes took %d calls, expected 3", len(value), count)
		}
	}
}
