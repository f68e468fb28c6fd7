package store_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

// sheddingRelay executes the first forwarded request but loses its reply, and sheds the second.
type sheddingRelay struct {
	replication.Relay
	forwardCount atomic.Int64
}

func (r *sheddingRelay) Forward(ctx context.Context, request *replication.ForwardRequest) (*kv.Response, error) {
	switch r.forwardCount.Add(1) {
	case 1:
		_, err := r.Relay.Forward(ctx, request)
		return nil, errors.Join(kv.ErrUnavailable, err)
	case 2:
		return nil, kv.ErrOverloaded
	}
	return r.Relay.Forward(ctx, request)
}

func TestShedRetryOfAForwardedWriteIsNotItsOutcome(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.stopBridge()
	backend, listener := wireserver.Backend{Relay: &sheddingRelay{Relay: s.source.nodes[0]}}, s.target.relay.listen(t)
	t.Cleanup(startTasks(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V2, listener, backend) }))
	expected := s.source.do(newGet("key")).Revision + 1
	s.target.do(newPut("key", "value"))
	s.source.requireValue("key", "value", expected)
}
