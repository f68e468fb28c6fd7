package mux

import (
	"runtime"
	"sync"
	"testing"
)

// countingTransport encodes each frame as one byte, and accepts every write.
type countingTransport struct {
	Transport
	writeCount, frameCount int
}

func (*countingTransport) AppendFrame(batch []byte, _ Frame) []byte { return append(batch, 0) }

func (t *countingTransport) TryWrite(batch []byte) int {
	t.writeCount++
	t.frameCount += len(batch)
	return len(batch)
}

func (t *countingTransport) Write(batch []byte) error {
	t.TryWrite(batch)
	return nil
}

func TestRunnableSendersShareWrites(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const senderCount = 200
	var transport countingTransport
	var shared Outbox
	shared.Initialize(&transport)
	var senders sync.WaitGroup
	for id := range CallID(senderCount) {
		senders.Go(func() { shared.SendMessageInBatch(Message{Header: Header{Type: FrameReply, ID: id}}) })
	}
	senders.Wait()
	shared.flushes.Wait()
	if transport.frameCount != senderCount || transport.writeCount > senderCount/4 {
		t.Fatalf("%d frames took %d writes; expected %d in at most %d", transport.frameCount, transport.writeCount,
			senderCount, senderCount/4)
	}
}

func TestMessageDoesNotWaitForYieldingSender(t *testing.T) {
	var transport countingTransport
	var shared Outbox
	shared.Initialize(&transport)
	shared.isYielding.Store(true)
	shared.SendMessageInBatch(Message{Header: Header{Type: FrameReply, ID: 1}})
	shared.SendMessage(Message{Header: Header{Type: FramePong}, Priority: true})
	if transport.frameCount != 2 || transport.writeCount != 1 {
		t.Fatalf("%d frames took %d writes; expected 2 in 1", transport.frameCount, transport.writeCount)
	}
}
