package muxserver

import (
	"context"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// countingTransport discards its frames, and counts those of updates.
type countingTransport struct {
	mux.Transport
	updateCount int
}

func (t *countingTransport) AppendFrame(batch []byte, frame mux.Frame) []byte {
	if frame.Type == mux.FrameSession {
		t.updateCount++
	}
	return append(batch, 0)
}

func (*countingTransport) TryWrite(batch []byte) int { return len(batch) }

// queuedSession returns updates in order, and then an error.
type queuedSession struct {
	kv.Session
	updates []*kv.Update
}

func (s *queuedSession) Receive(context.Context) (*kv.Update, error) {
	if len(s.updates) == 0 {
		return nil, errConnectionEnded
	}
	next := s.updates[0]
	s.updates = s.updates[1:]
	return next, nil
}

// channel.abort sets isEnding at once, but the session's updates continue until a worker has closed it.
func TestEndingChannelSendsNoUpdateAfterADroppedOffer(t *testing.T) {
	server, transport := NewServer(codec.V2, Backend{}), new(countingTransport)
	defer server.Close()
	c := &connection{server: server, transport: transport}
	c.outbox.Initialize(transport)
	c.multiplexer = startMultiplexer(c)
	defer c.multiplexer.close()
	h := &channel{connection: c, id: 1, isRelayed: true, account: server.OpenClientAccount(Peer{}, func() {})}
	defer h.closeAccount()
	event := kv.Event{KV: kv.KeyValue{Value: make([]byte, 2*mux.MaxFragmentBytes)}}
	large := &kv.Update{Progress: 1, Watches: []kv.WatchEvents{{Events: []kv.Event{event}}}}
	h.session = newSession(h, &queuedSession{updates: []*kv.Update{large, {Progress: 2}}}, false)

	h.cancelWork()
	h.session.sendUpdates(func() {})
	if transport.updateCount != 0 {
		t.Fatalf("%d updates followed the dropped one; expected 0", transport.updateCount)
	}
}
