package mux

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

type concurrentTransport struct {
	Transport
	writeCount, frameCount atomic.Int64
}

func (t *concurrentTransport) AppendFrame(batch []byte, _ Frame) []byte { return append(batch, 0) }

func (t *concurrentTransport) TryWrite(batch []byte) int {
	t.writeCount.Add(1)
	t.frameCount.Add(int64(len(batch)))
	return len(batch)
}

// Write gets the messages that were queued during a TryWrite.
func (t *concurrentTransport) Write(batch []byte) error {
	t.TryWrite(batch)
	return nil
}

func TestPacerBoundsWritesOnlyWithManySessions(t *testing.T) {
	checkPacedWrites(t, 2, time.Millisecond)
}

func TestPacerBoundsTheWritesOfAllGateways(t *testing.T) {
	checkPacedWrites(t, 32, 4*time.Millisecond)
}

func checkPacedWrites(t *testing.T, gatewayCount int, interval time.Duration) {
	transport, pacer := new(concurrentTransport), WritePacer{Outbox: new(Outbox)}
	pacer.Outbox.Initialize(transport)
	if !pacer.TakeToken(maxUnpacedSessionCount+1, gatewayCount) ||
		!pacer.TakeToken(maxUnpacedSessionCount, gatewayCount) {
		t.Fatal("the first write waits, or one of a connection with few sessions does")
	}
	startedAt, messageCount := time.Now(), int64(0)
	for ; time.Since(startedAt) < 20*interval; messageCount++ {
		pacer.Outbox.QueueMessage(Message{})
		if pacer.TakeToken(maxUnpacedSessionCount+1, gatewayCount) {
			pacer.Outbox.Flush()
		}
		for queuedAt := time.Now(); time.Since(queuedAt) < interval/50; {
			runtime.Gosched()
		}
	}
	testsupport.WaitUntil(t, time.Minute, "all messages are written", func() bool {
		return transport.frameCount.Load() == messageCount
	})
	// A message that arrives during a write shares the next, which follows at once.
	if actual, limit := transport.writeCount.Load(), 2*int64(time.Since(startedAt)/interval+1); actual > limit {
		t.Errorf("%d messages took %d writes; expected at most %d", messageCount, actual, limit)
	}
}
