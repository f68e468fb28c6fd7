package mux

import (
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/fifo"
	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// A side sends a FrameSession message only while less than its window is unconsumed.
	updateWindowBytes  = 512 << 10
	messageWindowBytes = 4 << 20
	// messageOverheadBytes is charged for each message, so that a window also bounds their number.
	messageOverheadBytes = 64
)

func getWindowCost(size int) int64 { return int64(size) + messageOverheadBytes }

// sendWindow is the sender's half of a session's flow control. It has one sender.
type sendWindow struct {
	available atomic.Int64
	// sent counts what has left the outbox without credit. A peer cannot
	// return more, so it cannot fill the outbox by granting credit without reading.
	sent     atomic.Int64
	credited chan struct{}
}

func (w *sendWindow) initialize(size int64) {
	w.available.Store(size)
	w.credited = make(chan struct{}, 1)
}

// waitUntilOpen returns true once a message may be sent, or false if done is closed first.
func (w *sendWindow) waitUntilOpen(done <-chan struct{}) bool {
	for w.available.Load() <= 0 {
		select {
		case <-w.credited:
		case <-done:
			return false
		}
	}
	return true
}

func (w *sendWindow) recordQueued(size int) { w.available.Add(-getWindowCost(size)) }

func (w *sendWindow) recordSent(size int) { w.sent.Add(getWindowCost(size)) }

func (w *sendWindow) applyCredit(format codec.Format, body payload) error {
	var granted credit
	if err := format.Unmarshal(body.joinBlocks(), &granted); err != nil {
		return NewMalformedError("cannot decode credit: %v", err)
	}
	if granted.Bytes <= 0 || w.sent.Add(-granted.Bytes) < 0 {
		return NewMalformedError("credit of %d bytes does not match what was sent", granted.Bytes)
	}
	w.available.Add(granted.Bytes)
	wakeup.SendSignal(w.credited)
	return nil
}

// inbox holds the FrameSession messages that have arrived and are not consumed yet.
type inbox struct {
	format      codec.Format
	outbox      *outbox
	windowBytes int64

	mutex    sync.Mutex
	payloads fifo.Queue[payload]
	// queuedBytes is the cost of payloads, and consumedBytes that of the messages without credit.
	queuedBytes, consumedBytes int64
	// consuming is true from a push until a pop finds nothing.
	consuming bool
}

// pushPayload queues body, and reports whether the consumer is idle and must be woken.
func (b *inbox) pushPayload(body payload) (bool, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queuedBytes >= b.windowBytes {
		return false, NewMalformedError("session messages exceed the window of %d bytes", b.windowBytes)
	}
	b.payloads.PushBack(body)
	b.queuedBytes += getWindowCost(body.getSize())
	wasIdle := !b.consuming
	b.consuming = true
	return wasIdle, nil
}

// popPayload returns the oldest message, if any. It returns credit once per half window.
func (b *inbox) popPayload() (payload, bool) {
	b.mutex.Lock()
	if b.payloads.IsEmpty() {
		b.consuming = false
		b.mutex.Unlock()
		return payload{}, false
	}
	body := b.payloads.PopFront()
	cost := getWindowCost(body.getSize())
	b.queuedBytes -= cost
	var granted int64
	if b.consumedBytes += cost; b.consumedBytes >= b.windowBytes/2 {
		granted, b.consumedBytes = b.consumedBytes, 0
	}
	b.mutex.Unlock()
	if granted > 0 {
		next := encodeMessage(b.format, Header{Type: FrameCredit}, &credit{Bytes: granted})
		next.priority = true
		b.outbox.sendMessage(next)
	}
	return body, true
}
