package h2server

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// batchBytes is the size from which a batch takes no further frame. A connection holds one only while it writes.
	batchBytes = 96 << 10
	// A batch under smallBatchBytes first lets the runnable goroutines add to it, because a write costs about as much
	// as copying that many bytes.
	smallBatchBytes = 16 << 10
)

var batchPool = sync.Pool{New: func() any { return &batch{data: make([]byte, 0, batchBytes+2*maxFrameBytes)} }}

// batch is the frames of one write.
type batch struct{ data []byte }

// appendFrame does not use http2.Framer, which would copy each payload twice.
func (b *batch) appendFrame(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	size := len(payload)
	b.data = append(b.data, byte(size>>16), byte(size>>8), byte(size), byte(kind), byte(flags),
		byte(id>>24), byte(id>>16), byte(id>>8), byte(id))
	b.data = append(b.data, payload...)
}

func (c *Connection) wakeWriter() { wakeup.SendSignal(c.writable) }

// runWriter returns after its last write to a closed connection.
func (c *Connection) runWriter() {
	isLingering := false
	for range c.writable {
		state, isIdle, err := c.writeBatches()
		switch {
		case err != nil:
			_ = c.conn.Close()
			return
		case state == stateClosed:
			return
		case state == stateDraining && isIdle && !isLingering:
			isLingering = true
			time.AfterFunc(lingerTimeout, func() { _ = c.conn.Close() })
		}
	}
}

// writeBatches writes until nothing is ready. It returns the state at that time, and whether no stream was left.
func (c *Connection) writeBatches() (state closeState, isIdle bool, err error) {
	b := batchPool.Get().(*batch)
	defer batchPool.Put(b)
	for {
		b.data = b.data[:0]
		state, isIdle = c.fillBatch(b)
		if len(b.data) == 0 {
			return state, isIdle, nil
		}
		if len(b.data) < smallBatchBytes {
			runtime.Gosched()
			c.fillBatch(b)
		}
		count, err := c.conn.Write(b.data)
		if err != nil {
			return state, isIdle, err
		}
		c.account.RecordProgress(count)
	}
}

// fillBatch gives each ready stream one DATA frame in turn, so a large response delays no small one.
func (c *Connection) fillBatch(b *batch) (state closeState, isIdle bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b.data = append(b.data, c.control.Next(batchBytes)...)
	for len(b.data) < batchBytes && c.sendWindow > 0 && !c.ready.IsEmpty() {
		stream := c.ready.PopFront()
		stream.isReady = false
		c.appendOutput(b, stream)
		stream.markReady()
	}
	return c.state, len(c.streams) == 0
}

// dropClosedStreams bounds c.ready while the client resets streams and reads nothing. Its amortized time is constant.
func (c *Connection) dropClosedStreams() {
	c.closedReadyCount++
	if c.closedReadyCount > len(c.streams) {
		c.closedReadyCount = 0
		c.ready.DeleteFunc(func(stream *Stream) bool { return stream.isClosed })
	}
}

// appendOutput moves up to maxFrameBytes of the stream's data to b, and the header blocks around them.
func (c *Connection) appendOutput(b *batch, stream *Stream) {
	for quota := int64(maxFrameBytes); len(stream.output) > 0; {
		part := &stream.output[0]
		if part.Fields != nil {
			c.appendHeaders(b, stream.id, part)
		} else {
			size := min(int64(len(part.Data)), max(min(quota, c.sendWindow, stream.sendWindow), 0))
			if size == 0 && len(part.Data) > 0 {
				return
			}
			var flags http2.Flags
			if part.IsLast && size == int64(len(part.Data)) {
				flags = http2.FlagDataEndStream
			}
			b.appendFrame(http2.FrameData, flags, stream.id, part.Data[:size])
			part.Data, quota, c.sendWindow = part.Data[size:], quota-size, c.sendWindow-size
			stream.recordSent(size)
		}
		c.hasSentSincePing = true
		switch {
		case len(part.Data) > 0:
			return
		case part.IsLast && !stream.isInputEnded:
			stream.reset(http2.ErrCodeNo)
		case part.IsLast:
			stream.close()
		default:
			stream.dropPart()
		}
	}
}

func (c *Connection) appendHeaders(b *batch, id uint32, part *Part) {
	c.headerBlock.Reset()
	for _, field := range part.Fields {
		_ = c.encoder.WriteField(field) // A bytes.Buffer does not fail.
	}
	kind, flags := http2.FrameHeaders, http2.Flags(0)
	if part.IsLast {
		flags = http2.FlagHeadersEndStream
	}
	for c.headerBlock.Len() > maxFrameBytes {
		b.appendFrame(kind, flags, id, c.headerBlock.Next(maxFrameBytes))
		kind, flags = http2.FrameContinuation, 0
	}
	b.appendFrame(kind, flags|http2.FlagHeadersEndHeaders, id, c.headerBlock.Bytes())
}
