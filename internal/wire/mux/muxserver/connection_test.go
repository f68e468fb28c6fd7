package muxserver

import (
	"errors"
	"testing"

	"github.com/zorvanne/cutover/internal/wire/mux"
)

// blockedTransport completes no write until released is closed.
type blockedTransport struct {
	mux.Transport
	released <-chan struct{}
}

func (blockedTransport) AppendFrame(batch []byte, _ mux.Frame) []byte { return append(batch, 0) }

func (blockedTransport) TryWrite([]byte) int { return 0 }

func (t blockedTransport) Write([]byte) error {
	<-t.released
	return nil
}

func TestMarkersBeyondTheWindowAreMalformed(t *testing.T) {
	var blocked connection
	blocked.outbox.Initialize(blockedTransport{released: t.Context().Done()})
	blocked.sendPong(0)
	for index := range mux.MaxQueuedMarkers + 1 {
		if err := blocked.echoMarker(); errors.Is(err, mux.ErrMalformed) != (index == mux.MaxQueuedMarkers) {
			t.Fatalf("marker %d returned %v, expected ErrMalformed only for marker %d", index, err,
				mux.MaxQueuedMarkers)
		}
	}
}
