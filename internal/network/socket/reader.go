package socket

import (
	"errors"
	"io"
	"sync"
)

const (
	idleBufferBytes = 2 << 10
	// MaxPeekBytes is the largest count for Reader.Peek.
	MaxPeekBytes = 128 << 10
)

var (
	idleBufferPool  = sync.Pool{New: func() any { return new([idleBufferBytes]byte) }}
	burstBufferPool = sync.Pool{New: func() any { return new([MaxPeekBytes]byte) }}
)

// Reader buffers a connection that is usually idle. It waits for data with a small
// buffer, and borrows a large one only while the rest of a burst is arriving. While parked it holds neither.
type Reader struct {
	source      io.Reader
	parker      Parker
	idleBuffer  *[idleBufferBytes]byte
	burstBuffer *[MaxPeekBytes]byte
	// unread is the part of one of the buffers that has not been discarded.
	unread []byte
	// OnPartialRead, if set, is called for each read that brings some, but not all, of the bytes that Peek waits for.
	OnPartialRead func()
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: source, parker: NewParker(source)}
}

// Peek returns the next count bytes, which are valid until its next call.
func (r *Reader) Peek(count int) ([]byte, error) {
	if len(r.unread) >= count {
		return r.unread[:count], nil
	}
	buffer := r.selectBuffer(count)
	r.unread = buffer[:copy(buffer, r.unread)]
	for {
		added, err := r.source.Read(buffer[len(r.unread):])
		switch r.unread = buffer[:len(r.unread)+added]; {
		case len(r.unread) >= count:
			return r.unread[:count], nil
		case errors.Is(err, io.EOF) && len(r.unread) > 0:
			return nil, io.ErrUnexpectedEOF
		case err != nil:
			return nil, err
		case added > 0 && r.OnPartialRead != nil:
			r.OnPartialRead()
		}
	}
}

// selectBuffer returns the buffer to read into. Unread bytes mean that more are on their way.
func (r *Reader) selectBuffer(count int) []byte {
	if len(r.unread) == 0 && count <= idleBufferBytes {
		r.releaseBurstBuffer()
		if r.idleBuffer == nil {
			r.idleBuffer = idleBufferPool.Get().(*[idleBufferBytes]byte)
		}
		return r.idleBuffer[:]
	}
	if r.burstBuffer == nil {
		r.burstBuffer = burstBufferPool.Get().(*[MaxPeekBytes]byte)
	}
	return r.burstBuffer[:]
}

// releaseBurstBuffer requires that nothing is unread.
func (r *Reader) releaseBurstBuffer() {
	r.unread = nil
	if r.burstBuffer != nil {
		burstBufferPool.Put(r.burstBuffer)
		r.burstBuffer = nil
	}
}

// ParkRead implements Parker. Like Peek, it invalidates the result of the previous Peek.
func (r *Reader) ParkRead(resume func()) bool {
	if len(r.unread) > 0 {
		return false
	}
	r.releaseBurstBuffer()
	if r.idleBuffer != nil {
		idleBufferPool.Put(r.idleBuffer)
		r.idleBuffer = nil
	}
	return r.parker.ParkRead(resume)
}

// Discard consumes count bytes that Peek has returned.
func (r *Reader) Discard(count int) { r.unread = r.unread[count:] }

// GetBuffered returns the bytes that have been read from the source and not discarded.
func (r *Reader) GetBuffered() []byte { return r.unread }

// HasPrefix reports whether the input continues with prefix. It consumes nothing,
// and waits for no more input once a byte differs.
func (r *Reader) HasPrefix(prefix string) (bool, error) {
	for {
		count := min(len(r.unread), len(prefix))
		if matches := string(r.unread[:count]) == prefix[:count]; !matches || count == len(prefix) {
			return matches, nil
		}
		if _, err := r.Peek(count + 1); err != nil {
			return false, err
		}
	}
}
