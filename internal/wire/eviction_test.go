package wire_test

import (
	"context"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// lateUpdateService has sessions whose Receive returns an update that it had taken just before the session's end.
type lateUpdateService struct{ *mockService }

func (s lateUpdateService) Open(hello kv.Hello) (kv.Session, error) {
	session, err := s.mockService.Open(hello)
	return lateUpdateSession{session}, err
}

type lateUpdateSession struct{ kv.Session }

func (s lateUpdateSession) Receive(ctx context.Context) (*kv.Update, error) {
	if update, err := s.Session.Receive(ctx); err == nil {
		return update, nil
	}
	time.Sleep(50 * time.Millisecond)
	return &kv.Update{Progress: 3}, nil
}

func TestEvictedSessionSendsNoUpdateAfterADroppedOne(t *testing.T) {
	t.Parallel()
	service, budgets := lateUpdateService{newMockService()}, budget.NewSet(budget.Limits{1 << 20, poolBytes, poolBytes})
	transport := dialTransport(t, codec.V2,
		startServer(t, codec.V2, wireserver.Backend{Service: service, Budgets: budgets}).address)
	writeFrame(t, transport, mux.Header{Type: mux.FrameOpen},
		codec.V2.Append(nil, &mux.Opening{Version: version.Current, IsMultiplexed: true}))
	var backends [2]*mockSession
	for index := range backends {
		header := mux.Header{Type: mux.FrameOpen, Session: mux.SessionID(1 + index)}
		writeFrame(t, transport, header,
			codec.V2.Append(nil, &mux.Opening{Version: version.Current, Hello: &kv.Hello{}}))
		backends[index] = receiveValue(t, service.sessions)
	}
	// The first session fills the socket, so the updates of the second stay in the outbox.
	backends[0].updates <- newUpdate(1, make([]byte, 16<<20))
	time.Sleep(200 * time.Millisecond)
	backends[1].updates <- &kv.Update{Progress: 1}
	backends[1].updates <- &kv.Update{Progress: 2}
	oversized := mux.Frame{
		Header: mux.Header{Type: mux.FrameSession, Session: 2}, Remaining: 3 << 20, Payload: []byte{0},
	}
	testsupport.RequireNoError(t, transport.Write(transport.AppendFrame(nil, oversized)))
	receiveValue(t, backends[1].closed)

	for progress := kv.Revision(0); ; {
		frame, err := transport.ReadFrame()
		testsupport.RequireNoError(t, err)
		if frame.Session != 2 {
			continue
		}
		if frame.Type == mux.FrameClose {
			return
		}
		var update kv.Update
		testsupport.RequireNoError(t, codec.V2.Unmarshal(frame.Payload, &update))
		progress++
		if update.Progress != progress {
			t.Fatalf("the session got update %d; expected update %d or its end", update.Progress, progress)
		}
	}
}
