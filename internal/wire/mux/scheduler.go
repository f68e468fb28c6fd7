package mux

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/fifo"
	"github.com/zorvanne/cutover/internal/flow/budget"
)

const (
	// A batch holds about batchBytes of whole messages, and then the bytes of fragmentsPerBatch fragments of MaxFragmentBytes.
	batchBytes        = 64 << 10
	fragmentsPerBatch = 4
	maxPooledBytes    = 8 << 20
	maxSpareBytes     = 16 << 10
)

// payloadPool holds the buffers of outgoing messages, which no decoded value aliases.
var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// message is an encoded outgoing message.
type message struct {
	Header
	priority bool
	// slotCount is the number of in-flight slots that a reply frees when it is sent.
	slotCount int64
	// payload comes from payloadPool, or is nil.
	payload *[]byte
	// charge is released when a server has sent the message.
	charge budget.Unsent
}

func encodeMessage(format codec.Format, header Header, value any) message {
	payload := payloadPool.Get().(*[]byte)
	if size := estimateSize(value); size > cap(*payload) {
		*payload = make([]byte, 0, size)
	}
	*payload = format.Append((*payload)[:0], value)
	return message{Header: header, payload: payload}
}

func (m *message) getPayload() []byte {
	if m.payload == nil {
		return nil
	}
	return *m.payload
}

func (m *message) getSize() int { return len(m.getPayload()) }

// trimPayload keeps a message that waits in a queue from holding a pooled buffer of many times its size.
func (m *message) trimPayload() {
	if m.payload != nil && cap(*m.payload) > 2*len(*m.payload)+maxSpareBytes && cap(*m.payload) <= maxPooledBytes {
		pooled := m.payload
		m.payload = new(slices.Clone(*pooled))
		payloadPool.Put(pooled)
	}
}

// transfer is a message that is sent in fragments.
type transfer struct {
	message
	offset int
	// followers are the later messages with the same ID, which must not overtake it.
	followers []message
}

// scheduler decides the order of a connection's outgoing frames. Priority messages go
// first, then other small ones; large ones take turns, a fragment at a time.
// Messages that have the same ID and no priority stay in order.
type scheduler struct {
	appendFrame func(batch []byte, frame Frame) []byte
	// onSent, if set, is called when the last frame of a message enters a batch.
	onSent func(sent message)
	// fragmentBytes, unless 0, replaces MaxFragmentBytes as the size of a fragment, and interrupts a batch at that size.
	fragmentBytes int
	// window, which may be nil, limits the frames without priority.
	window *uploadWindow

	priority, normal fifo.Queue[message]
	// The first maxOpenTransfers elements of transfers are in progress.
	transfers     []*transfer
	transfersByID map[CallID]*transfer
	turn          int
	queuedBytes   int
	// These count the bytes of a batch that was interrupted. The next continues it, so that neither kind starves the other.
	roundMessageBytes, roundFragmentBytes int
}

func (s *scheduler) isEmpty() bool {
	return s.priority.IsEmpty() && s.normal.IsEmpty() && len(s.transfers) == 0
}

func (s *scheduler) canFillBatch() bool {
	return !s.priority.IsEmpty() || !s.isEmpty() && s.window.isOpen()
}

func (s *scheduler) addMessage(next message) {
	s.queuedBytes += next.getSize()
	if next.priority {
		s.priority.PushBack(next)
	} else {
		s.normal.PushBack(next)
	}
}

// appendMessage is addMessage and fillBatch for an empty scheduler and a message of one fragment. It touches no queue.
func (s *scheduler) appendMessage(batch []byte, next message) []byte {
	s.queuedBytes += next.getSize()
	return s.startMessage(batch, next)
}

// fillBatch appends the next frames to batch. It appends at least one if canFillBatch is true.
func (s *scheduler) fillBatch(batch []byte) []byte {
	for len(batch) < batchBytes && !s.priority.IsEmpty() {
		batch = s.startMessage(batch, s.priority.PopFront())
	}
	priorityEnd := len(batch)
	hasRoom := func() bool {
		return s.window.isOpen() && (s.fragmentBytes == 0 || len(batch)-priorityEnd < s.fragmentBytes)
	}
	for s.roundFragmentBytes == 0 && s.roundMessageBytes < batchBytes && len(batch) < batchBytes && !s.normal.IsEmpty() && hasRoom() {
		next, start := s.normal.PopFront(), len(batch)
		if earlier := s.transfersByID[next.ID]; earlier != nil {
			earlier.followers = append(earlier.followers, next)
		} else {
			batch = s.startMessage(batch, next)
		}
		s.roundMessageBytes += len(batch) - start
	}
	fragmentBytes := cmp.Or(s.fragmentBytes, MaxFragmentBytes)
	for ; s.roundFragmentBytes < fragmentsPerBatch*MaxFragmentBytes && len(s.transfers) > 0; s.roundFragmentBytes += fragmentBytes {
		if !hasRoom() {
			return batch
		}
		batch = s.appendFragment(batch, fragmentBytes)
	}
	s.roundMessageBytes, s.roundFragmentBytes = 0, 0
	return batch
}

// appendMarkedFrame appends frame, and the markers that the window requires after it.
func (s *scheduler) appendMarkedFrame(batch []byte, frame Frame, hasPriority bool) []byte {
	start := len(batch)
	if batch = s.appendFrame(batch, frame); s.window != nil && !hasPriority {
		for range s.window.recordFrame(time.Now(), len(batch)-start) {
			batch = s.appendFrame(batch, Frame{Header: Header{Type: FrameMarker}})
		}
	}
	return batch
}

func (s *scheduler) startMessage(batch []byte, next message) []byte {
	if next.getSize() <= MaxFragmentBytes {
		batch = s.appendMarkedFrame(batch, Frame{Header: next.Header, Payload: next.getPayload()}, next.priority)
		s.finishMessage(next)
		return batch
	}
	if s.transfersByID == nil {
		s.transfersByID = map[CallID]*transfer{}
	}
	started := &transfer{message: next}
	s.transfersByID[next.ID] = started
	s.transfers = append(s.transfers, started)
	return batch
}

func (s *scheduler) appendFragment(batch []byte, fragmentBytes int) []byte {
	s.turn = (s.turn + 1) % min(len(s.transfers), maxOpenTransfers)
	current := s.transfers[s.turn]
	rest := current.getPayload()[current.offset:]
	size := min(len(rest), fragmentBytes)
	batch = s.appendMarkedFrame(batch, Frame{Header: current.Header, Remaining: uint64(len(rest) - size), Payload: rest[:size]}, current.priority)
	current.offset += size
	if size == len(rest) {
		s.transfers = slices.Delete(s.transfers, s.turn, s.turn+1)
		delete(s.transfersByID, current.ID)
		s.normal.PushFront(current.followers)
		s.finishMessage(current.message)
	}
	return batch
}

func (s *scheduler) finishMessage(sent message) {
	s.queuedBytes -= sent.getSize()
	if s.onSent != nil {
		s.onSent(sent)
	}
	if sent.payload != nil && cap(*sent.payload) <= maxPooledBytes {
		payloadPool.Put(sent.payload)
	}
}
