package mux

import (
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/fifo"
	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// UpdateWindowBytes bounds the server's unconsumed FrameSession messages: it sends one only while they are smaller.
	UpdateWindowBytes = 512 << 10
	// MessageWindowBytes is the same for the client's.
	MessageWindowBytes = 4 << 20
	// messageOverheadBytes is charged for each message, so that a window also bounds their number.
	messageOverheadBytes = 64
)

// GetWindowCost returns what a message of size bytes takes from a window.
func GetWindowCost(size int) int64 { return int64(size) + messageOverheadBytes }

// SendWindow is the sender's half of a session's flow control. It has one sender.
type SendWindow struct {
	available atomic.Int64
	// sent counts what has left the outbox without credit. A peer cannot
	// return more, so it cannot fill the outbox by granting credit without reading.
	sent     atomic.Int64
	credited wakeup.Signal
}

// Initialize must precede every other call.
func (w *SendWindow) Initialize(size int64) {
	w.available.Store(size)
	w.credited.Initialize()
}

// GetAvailableBytes is positive while a message may be sent.
func (w *SendWindow) GetAvailableBytes() int64 { return w.available.Load() }

// waitUntilOpen returns true once a message may be sent, or false if done is closed first.
func (w *SendWindow) waitUntilOpen(done <-chan struct{}) bool {
	for w.available.Load() <= 0 {
		select {
		case <-w.credited.GetChannel():
		case <-done:
			return false
		}
	}
	return true
}

// Park is wakeup.Signal.Park for the next credit or Wake.
func (w *SendWindow) Park(resume func()) bool { return w.credited.Park(resume) }

// Wake resumes a parked sender.
func (w *SendWindow) Wake() { w.credited.Send() }

// RecordQueued takes a message of size bytes from the window.
func (w *SendWindow) RecordQueued(size int) { w.available.Add(-GetWindowCost(size)) }

// RecordFrame implements Receipt for the messages of RecordQueued.
func (w *SendWindow) RecordFrame(size int, isLast bool) {
	if isLast {
		size += messageOverheadBytes
	}
	w.sent.Add(int64(size))
}

// ApplyCredit applies the payload of a FrameCredit.
func (w *SendWindow) ApplyCredit(format codec.Format, body Payload) error {
	var granted credit
	if err := format.Unmarshal(body.JoinBlocks(), &granted); err != nil {
		return NewMalformedError("cannot decode credit: %v", err)
	}
	if granted.Bytes <= 0 || w.sent.Add(-granted.Bytes) < 0 {
		return NewMalformedError("credit of %d bytes does not match what was sent", granted.Bytes)
	}
	w.available.Add(granted.Bytes)
	w.credited.Send()
	return nil
}

// Inbox holds the FrameSession messages that have arrived and are not consumed yet.
type Inbox struct {
	format      codec.Format
	outbox      *Outbox
	session     SessionID
	windowBytes int64

	mutex    sync.Mutex
	payloads fifo.Queue[Payload]
	// queuedBytes is the cost of payloads, and consumedBytes that of the messages without credit.
	queuedBytes, consumedBytes int64
	// consuming is true from a push until a pop finds nothing.
	consuming bool
}

// Initialize must precede every other call. The credit for session goes to outgoing.
func (b *Inbox) Initialize(format codec.Format, outgoing *Outbox, session SessionID, windowBytes int64) {
	b.format, b.outbox, b.session, b.windowBytes = format, outgoing, session, windowBytes
}

// PushPayload queues body, and reports whether the consumer is idle and must be woken.
func (b *Inbox) PushPayload(body Payload) (bool, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queuedBytes >= b.windowBytes {
		return false, NewMalformedError("session messages exceed the window of %d bytes", b.windowBytes)
	}
	b.payloads.PushBack(body)
	b.queuedBytes += GetWindowCost(body.GetSize())
	wasIdle := !b.consuming
	b.consuming = true
	return wasIdle, nil
}

// PopPayload returns the oldest message, if any. It returns credit once per half window.
func (b *Inbox) PopPayload() (Payload, bool) {
	b.mutex.Lock()
	if b.payloads.IsEmpty() {
		b.consuming = false
		b.mutex.Unlock()
		return Payload{}, false
	}
	body := b.payloads.PopFront()
	cost := GetWindowCost(body.GetSize())
	b.queuedBytes -= cost
	var granted int64
	b.consumedBytes += cost
	if b.consumedBytes >= b.windowBytes/2 {
		granted, b.consumedBytes = b.consumedBytes, 0
	}
	b.mutex.Unlock()
	if granted > 0 {
		next := EncodeMessage(b.format, Header{Type: FrameCredit, Session: b.session}, &credit{Bytes: granted})
		next.Priority = true
		b.outbox.SendMessage(next)
	}
	return body, true
}
