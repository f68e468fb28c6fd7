package store_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

// recordingRelay keeps the last forwarded request.
type recordingRelay struct {
	replication.Relay
	request atomic.Pointer[kv.Request]
}

func (r *recordingRelay) Forward(ctx context.Context, request *replication.ForwardRequest) (*kv.Response, error) {
	r.request.Store(new(*request.Request))
	return r.Relay.Forward(ctx, request)
}

func TestSeedingClusterStampsThePrimarysPositionAsMinRevision(t *testing.T) {
	s := startSite(t)
	s.stopBridge()
	expected := s.source.do(newPut("key", "first")).Revision
	s.openLink(1 << 30)
	relay, listener := &recordingRelay{Relay: s.source.nodes[0]}, s.target.relay.listen(t)
	t.Cleanup(startTasks(t, func(ctx context.Context) error {
		return wireserver.Serve(ctx, codec.V2, listener, wireserver.Backend{Relay: relay})
	}))
	s.target.execute(replication.Command{BeginSeed: s.source.getStatus(0).GetSeedCommand()})
	s.target.do(newPut("key", "second"))
	if request := relay.request.Load(); request.Floor != expected || request.FloorSequence == 0 {
		t.Fatalf("the minimum revision is revision %d at sequence %d, expected revision %d and its sequence",
			request.Floor, request.FloorSequence, expected)
	}
}
