package h2server

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

const (
	// StreamStateBytes is charged for a stream and its observer, with a header of up to ordinaryHeaderBytes.
	StreamStateBytes    = 1 << 10
	ordinaryHeaderBytes = 1 << 10
	// maxUnsentBytes is the output from which Stream.Write blocks.
	maxUnsentBytes = 64 << 10
	// maxRetainedBytes bounds the discarded input that the rest of its array may keep in memory.
	maxRetainedBytes = 4 << 10
)

// ErrClosed is returned for a stream that has ended, or whose waits have been interrupted.
var ErrClosed = errors.New("the stream is closed")

// Part is a piece of a response: a header block if Fields is set, or else Data.
type Part struct {
	Fields []hpack.HeaderField
	Data   []byte
	// IsLast ends the response.
	IsLast bool
	// Owner, if set, is released when Data has been sent or dropped.
	Owner interface{ Release() }
}

// Stream is one request and its response. One goroutine may read while another writes.
type Stream struct {
	// Fields is the request's header.
	Fields []hpack.HeaderField
	// HasEffect marks the stream of a write, which some clients repeat after any reset. Only a short pool resets it.
	HasEffect atomic.Bool

	connection *Connection
	id         uint32
	stateBytes int64
	observer   Observer

	// connection.mutex guards the other fields. changed wakes Peek and Write.
	changed sync.Cond
	// input is charged to the account. Its array is only appended to, so the results of Peek stay valid.
	input []byte
	// remainingBodyBytes is what content-length still requires, or unknownLength.
	remainingBodyBytes int64
	// receiveWindow is what the client may still send, and sendWindow what the server may.
	receiveWindow int
	sendWindow    int64
	output        []Part
	unsentBytes   int64
	progress      budget.StreamProgress
	// isReady is true while the stream is in connection.ready.
	isReady                     bool
	isInputEnded, isOutputEnded bool
	isInterrupted, isClosed     bool
}

func newStream(c *Connection, id uint32, fields []hpack.HeaderField, fieldBytes int64) *Stream {
	s := &Stream{Fields: fields, connection: c, id: id, receiveWindow: defaultWindowBytes}
	s.stateBytes, s.changed.L = StreamStateBytes+max(fieldBytes-ordinaryHeaderBytes, 0), &c.mutex
	return s
}

// GetField returns the first value of the request's field called name, or "".
func (s *Stream) GetField(name string) string {
	for _, field := range s.Fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// Peek returns at least count bytes of the request's body. If that ends first, it returns the rest and io.EOF.
// It extends the stream's window to count, so the caller bounds that.
func (s *Stream) Peek(count int) ([]byte, error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for isTransfer := false; len(s.input) < count; s.changed.Wait() {
		switch {
		case s.isClosed || s.isInterrupted:
			return nil, ErrClosed
		case s.isInputEnded:
			return s.input, io.EOF
		case len(s.input)+s.receiveWindow < count:
			s.grantWindow(max(count, defaultWindowBytes))
		}
		if len(s.input) > 0 && !isTransfer {
			isTransfer = true
			c.account.BeginTransfer()
			defer c.account.EndTransfer()
		}
	}
	return s.input, nil
}

// Discard consumes count bytes that Peek has returned. They are no longer charged.
func (s *Stream) Discard(count int) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isClosed {
		return
	}
	c.account.Release(budget.Requests, int64(count))
	switch s.input = s.input[count:]; {
	case len(s.input) == 0:
		s.input = nil
	case count > maxRetainedBytes:
		s.input = bytes.Clone(s.input)
	}
	if !s.isInputEnded && len(s.input)+s.receiveWindow < defaultWindowBytes*3/4 {
		s.grantWindow(defaultWindowBytes)
	}
}

// Write queues parts, whose owners it releases in any case. Unless they end the response, it first waits until
// the earlier ones are nearly sent.
func (s *Stream) Write(parts ...Part) error {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := parts[len(parts)-1]
	for !last.IsLast && s.unsentBytes >= maxUnsentBytes && !s.isInterrupted {
		s.changed.Wait()
	}
	if s.isClosed || s.isOutputEnded || s.isInterrupted && !last.IsLast {
		for index := range parts {
			parts[index].release()
		}
		return ErrClosed
	}
	s.output = append(s.output, parts...)
	for index := range parts {
		s.unsentBytes += int64(len(parts[index].Data))
	}
	if last.IsLast {
		// The stream's state now waits for the client to read.
		s.isOutputEnded, s.isInterrupted = true, true
		s.changed.Broadcast()
		c.account.BeginTransfer()
		for _, field := range last.Fields {
			s.stateBytes += int64(len(field.Value))
			c.account.Charge(budget.Requests, int64(len(field.Value)))
		}
	}
	s.markReady()
	return nil
}

// Interrupt makes Peek and Write fail instead of waiting. The end of the response can still be written.
func (s *Stream) Interrupt() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.isInterrupted = true
	s.changed.Broadcast()
}

// Refuse resets the stream with the code that tells the client that the request has had no effect.
func (s *Stream) Refuse() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.reset(http2.ErrCodeRefusedStream)
}

func (p *Part) release() {
	if p.Owner != nil {
		p.Owner.Release()
	}
}

// The remaining methods need connection.mutex.

// grantWindow lets the client send until the input has size bytes.
func (s *Stream) grantWindow(size int) {
	increment := size - len(s.input) - s.receiveWindow
	s.receiveWindow += increment
	_ = s.connection.queueControl().WriteWindowUpdate(s.id, uint32(increment))
}

// addInput reports whether the protocol allows the frame.
func (s *Stream) addInput(data []byte, frameBytes int, isEnd bool) bool {
	hasLength := s.remainingBodyBytes != unknownLength
	if hasLength {
		s.remainingBodyBytes -= int64(len(data))
	}
	switch {
	case s.isInputEnded:
		s.reset(http2.ErrCodeStreamClosed)
	case frameBytes > s.receiveWindow:
		s.reset(http2.ErrCodeFlowControl)
	case hasLength && (s.remainingBodyBytes < 0 || isEnd && s.remainingBodyBytes > 0):
		s.reset(http2.ErrCodeProtocol)
	default:
		s.input, s.receiveWindow, s.isInputEnded = append(s.input, data...), s.receiveWindow-frameBytes, isEnd
		s.connection.account.Charge(budget.Requests, int64(len(data)))
		s.connection.account.RecordProgress(len(data))
		s.changed.Broadcast()
	}
	return !s.isClosed
}

func (s *Stream) growSendWindow(change int64) {
	s.sendWindow += change
	if s.sendWindow > maxWindowBytes {
		s.reset(http2.ErrCodeFlowControl)
	}
	s.markReady()
}

func (s *Stream) markReady() {
	if !s.isReady && len(s.output) > 0 && (s.sendWindow > 0 || len(s.output[0].Data) == 0) {
		s.isReady = true
		s.connection.ready.PushBack(s)
		s.connection.wakeWriter()
	}
}

func (s *Stream) recordSent(size int64) {
	s.sendWindow, s.unsentBytes = s.sendWindow-size, s.unsentBytes-size
	s.progress.RecordSent(size)
	if s.unsentBytes < maxUnsentBytes && s.unsentBytes+size >= maxUnsentBytes {
		s.changed.Broadcast()
	}
}

func (s *Stream) dropPart() {
	s.output[0].release()
	s.output[0] = Part{}
	if len(s.output) == 1 {
		s.output = s.output[:0]
	} else {
		s.output = s.output[1:]
	}
}

func (s *Stream) reset(code http2.ErrCode) {
	if !s.isClosed {
		_ = s.connection.queueControl().WriteRSTStream(s.id, code)
		s.close()
	}
}

func (s *Stream) close() {
	c := s.connection
	delete(c.streams, s.id)
	c.account.Release(budget.Requests, s.stateBytes+int64(len(s.input)))
	if s.isOutputEnded {
		c.account.EndTransfer()
	}
	for len(s.output) > 0 {
		s.dropPart()
	}
	s.isClosed, s.input, s.unsentBytes = true, nil, 0
	s.changed.Broadcast()
	s.observer.HandleClose()
	if s.isReady {
		c.dropClosedStreams()
	}
	if c.state == stateDraining {
		c.wakeWriter()
	}
}
