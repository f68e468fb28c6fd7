package mux

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/fifo"
)

const (
	// A batch holds about batchBytes of whole messages, and then the bytes of fragmentsPerBatch fragments of
	// MaxFragmentBytes.
	batchBytes        = 64 << 10
	fragmentsPerBatch = 4
	maxSpareBytes     = 16 << 10
	// maxNormalTransfers leaves one of maxOpenTransfers to a priority message.
	maxNormalTransfers = maxOpenTransfers - 1
)

// Message is an encoded outgoing message.
type Message struct {
	Header
	Priority bool
	// Receipt may be nil.
	Receipt Receipt
	// payload comes from acquirePayload, or is nil.
	payload *[]byte
	// relayed, unless nil, replaces payload.
	relayed *Payload
}

// Receipt follows the sending of one message.
type Receipt interface {
	// RecordFrame is called with the payload size of each frame as that enters a batch, so before the peer can see it.
	// It must not block or use the Outbox.
	RecordFrame(size int, isLast bool)
}

// ReceiptFunc is a Receipt that is called at the last frame.
type ReceiptFunc func()

// RecordFrame implements Receipt.
func (f ReceiptFunc) RecordFrame(_ int, isLast bool) {
	if isLast {
		f()
	}
}

// EncodeMessage returns a message whose payload is value, a pointer to a struct.
func EncodeMessage(format codec.Format, header Header, value any) Message {
	payload := acquirePayload(EstimateSize(value))
	*payload = format.Append((*payload)[:0], value)
	return Message{Header: header, payload: payload}
}

// getBytes returns the payload from offset to its end, or to the end of that block.
func (m *Message) getBytes(offset int) []byte {
	switch {
	case m.relayed != nil:
		return m.relayed.getBlock(offset)
	case m.payload != nil:
		return (*m.payload)[offset:]
	}
	return nil
}

// GetSize returns the size of the payload.
func (m *Message) GetSize() int {
	if m.relayed != nil {
		return m.relayed.GetSize()
	}
	return len(m.getBytes(0))
}

// orderKey is equal for the messages that stay in order.
type orderKey struct {
	session SessionID
	call    CallID
}

func (m *Message) getOrderKey() orderKey { return orderKey{m.Session, m.ID} }

func (m *Message) recordFrame(size int, isLast bool) {
	if m.Receipt != nil {
		m.Receipt.RecordFrame(size, isLast)
	}
}

// trimPayload keeps a message that waits in a queue from holding a pooled buffer of many times its size.
func (m *Message) trimPayload() {
	if m.payload != nil && cap(*m.payload) > 2*len(*m.payload)+maxSpareBytes && cap(*m.payload) <= maxPooledBytes {
		pooled := m.payload
		m.payload = new(slices.Clone(*pooled))
		releasePayload(pooled)
	}
}

// transfer is a message that is sent in fragments.
type transfer struct {
	Message
	offset int
	// followers are the later messages with the same orderKey, which must not overtake it.
	followers []Message
}

// scheduler decides the order of a connection's outgoing frames. Small priority messages go first, then large ones in
// their order, and then other small ones. Other large ones take turns, a fragment at a time.
// Messages that have the same orderKey and no priority stay in order.
type scheduler struct {
	// encoder is the Transport. A method value would be one more object to miss in the cache.
	encoder interface {
		AppendFrame(batch []byte, frame Frame) []byte
	}
	// fragmentBytes, unless 0, replaces MaxFragmentBytes as the size of a fragment, and interrupts a batch at that
	// size.
	fragmentBytes int
	// window, which may be nil, limits the frames without priority.
	window *uploadWindow

	priority, normal fifo.Queue[Message]
	// The first element of priorityTransfers and the first maxNormalTransfers of transfers are in progress.
	priorityTransfers, transfers []*transfer
	transfersByKey               map[orderKey]*transfer
	turn                         int
	queuedBytes                  int
	// These count the bytes of a batch that was interrupted. The next continues it, so that neither kind starves the
	// other.
	roundMessageBytes, roundFragmentBytes int
}

func (s *scheduler) isEmpty() bool {
	return !s.hasPriorityMessage() && s.normal.IsEmpty() && len(s.transfers) == 0
}

func (s *scheduler) hasPriorityMessage() bool {
	return !s.priority.IsEmpty() || len(s.priorityTransfers) > 0
}

func (s *scheduler) canFillBatch() bool {
	return s.hasPriorityMessage() || !s.isEmpty() && s.window.isOpen()
}

func (s *scheduler) addMessage(next Message) {
	s.queuedBytes += next.GetSize()
	if next.Priority {
		s.priority.PushBack(next)
	} else {
		s.normal.PushBack(next)
	}
}

// appendMessage is addMessage and fillBatch for an empty scheduler and a message of one fragment. It touches no queue.
func (s *scheduler) appendMessage(batch []byte, next Message) []byte {
	s.queuedBytes += next.GetSize()
	return s.startMessage(batch, next)
}

// fillBatch appends the next frames to batch. It appends at least one if canFillBatch is true.
func (s *scheduler) fillBatch(batch []byte) []byte {
	for len(batch) < batchBytes && !s.priority.IsEmpty() {
		batch = s.startMessage(batch, s.priority.PopFront())
	}
	fragmentBytes := cmp.Or(s.fragmentBytes, MaxFragmentBytes)
	if len(s.priorityTransfers) > 0 {
		return s.appendFragment(batch, &s.priorityTransfers, 0, fragmentBytes)
	}
	priorityEnd := len(batch)
	hasRoom := func() bool {
		return s.window.isOpen() && (s.fragmentBytes == 0 || len(batch)-priorityEnd < s.fragmentBytes)
	}
	for s.roundFragmentBytes == 0 && s.roundMessageBytes < batchBytes && len(batch) < batchBytes &&
		!s.normal.IsEmpty() && hasRoom() {
		next, start := s.normal.PopFront(), len(batch)
		if earlier := s.transfersByKey[next.getOrderKey()]; earlier != nil {
			earlier.followers = append(earlier.followers, next)
		} else {
			batch = s.startMessage(batch, next)
		}
		s.roundMessageBytes += len(batch) - start
	}
	for ; s.roundFragmentBytes < fragmentsPerBatch*MaxFragmentBytes &&
		len(s.transfers) > 0; s.roundFragmentBytes += fragmentBytes {
		if !hasRoom() {
			return batch
		}
		s.turn = (s.turn + 1) % min(len(s.transfers), maxNormalTransfers)
		batch = s.appendFragment(batch, &s.transfers, s.turn, fragmentBytes)
	}
	s.roundMessageBytes, s.roundFragmentBytes = 0, 0
	return batch
}

// appendMarkedFrame appends frame, and the markers that the window requires after it.
func (s *scheduler) appendMarkedFrame(batch []byte, frame Frame, hasPriority bool) []byte {
	start := len(batch)
	batch = s.encoder.AppendFrame(batch, frame)
	if s.window != nil && !hasPriority {
		for range s.window.recordFrame(time.Now(), len(batch)-start) {
			batch = s.encoder.AppendFrame(batch, Frame{Header: Header{Type: FrameMarker}})
		}
	}
	return batch
}

func (s *scheduler) startMessage(batch []byte, next Message) []byte {
	if next.GetSize() <= MaxFragmentBytes {
		batch = s.appendMarkedFrame(batch, Frame{Header: next.Header, Payload: next.getBytes(0)}, next.Priority)
		next.recordFrame(next.GetSize(), true)
		s.finishMessage(next)
		return batch
	}
	if s.transfersByKey == nil {
		s.transfersByKey = map[orderKey]*transfer{}
	}
	started := &transfer{Message: next}
	s.transfersByKey[next.getOrderKey()] = started
	if next.Priority {
		s.priorityTransfers = append(s.priorityTransfers, started)
	} else {
		s.transfers = append(s.transfers, started)
	}
	return batch
}

// appendFragment appends the next fragment of the transfer at index, and removes that from transfers after its last.
func (s *scheduler) appendFragment(batch []byte, transfers *[]*transfer, index, fragmentBytes int) []byte {
	current := (*transfers)[index]
	block := current.getBytes(current.offset)
	size := min(len(block), fragmentBytes)
	current.offset += size
	remaining := current.GetSize() - current.offset
	batch = s.appendMarkedFrame(batch,
		Frame{Header: current.Header, Remaining: uint64(remaining), Payload: block[:size]}, current.Priority)
	current.recordFrame(size, remaining == 0)
	if remaining == 0 {
		*transfers = slices.Delete(*transfers, index, index+1)
		delete(s.transfersByKey, current.getOrderKey())
		s.normal.PushFront(current.followers)
		s.finishMessage(current.Message)
	}
	return batch
}

func (s *scheduler) finishMessage(sent Message) {
	s.queuedBytes -= sent.GetSize()
	if sent.payload != nil {
		releasePayload(sent.payload)
	}
}

func (s *scheduler) dropSession(id SessionID) {
	isDropped := func(queued Message) bool {
		if queued.Session != id || queued.Type == FrameOpen || queued.Type == FrameClose {
			return false
		}
		s.finishMessage(queued)
		return true
	}
	s.priority.DeleteFunc(isDropped)
	s.normal.DeleteFunc(isDropped)
	isTransferDropped := func(t *transfer) bool {
		t.followers = slices.DeleteFunc(t.followers, isDropped)
		if t.offset > 0 || !isDropped(t.Message) {
			return false
		}
		delete(s.transfersByKey, t.getOrderKey())
		s.normal.PushFront(t.followers)
		return true
	}
	s.priorityTransfers = slices.DeleteFunc(s.priorityTransfers, isTransferDropped)
	s.transfers = slices.DeleteFunc(s.transfers, isTransferDropped)
}
