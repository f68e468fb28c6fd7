package wirev1

import (
	"encoding/binary"
	"net"
	"sync"

	"golang.org/x/net/http2"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

// maxControlBytes bounds the unsent acknowledgements and window updates.
const maxControlBytes = 16 << 10

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// directWriter sends each batch as one gRPC message, within the peer's flow-control windows.
type directWriter struct {
	conn      net.Conn
	tryWriter socket.TryWriter
	// socketMutex keeps frames whole. After an incomplete TryWrite it stays locked until Write has sent unsent.
	socketMutex sync.Mutex
	unsent      []byte

	mutex sync.Mutex
	// windowChanged is signalled when a window grows or closed is set.
	windowChanged                  sync.Cond
	connectionWindow, streamWindow int64
	// control holds the frames that precede the next DATA frame.
	control []byte
	// started is true once the opening has left control, and flushing while flushControl is pending.
	started, flushing, closed bool
}

func (w *directWriter) initialize(conn net.Conn, opening string) {
	w.conn, w.tryWriter, w.control = conn, socket.NewTryWriter(conn), []byte(opening)
	w.connectionWindow, w.streamWindow = initialWindowBytes, initialWindowBytes
	w.windowChanged.L = &w.mutex
}

func (w *directWriter) growWindows(connectionBytes, streamBytes int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.connectionWindow += connectionBytes
	w.streamWindow += streamBytes
	w.windowChanged.Signal()
}

// reserveWindow takes up to count bytes of the windows and returns how many. With wait it
// returns 0 only when w is closed. Without, it takes either count or nothing.
func (w *directWriter) reserveWindow(count int, wait bool) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for wait && !w.closed && min(w.connectionWindow, w.streamWindow) <= 0 {
		w.windowChanged.Wait()
	}
	reserved := min(int64(count), w.connectionWindow, w.streamWindow)
	if w.closed || !wait && reserved < int64(count) {
		return 0
	}
	w.connectionWindow -= reserved
	w.streamWindow -= reserved
	return int(reserved)
}

// queueControl sends a frame without blocking. Before the first message it travels with that,
// and an acknowledgement of settings, for which no peer waits, always travels with the next frame.
func (w *directWriter) queueControl(
	frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte,
) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.control) > maxControlBytes {
		return mux.NewMalformedError("the peer has left %d bytes of HTTP/2 acknowledgements unread", len(w.control))
	}
	w.control = append(appendFrameHeader(w.control, len(payload), frameType, flags, streamID), payload...)
	if w.started && !w.flushing && frameType != http2.FrameSettings {
		w.flushing = true
		go w.flushControl()
	}
	return nil
}

// flushControl ends at the latest when the connection is closed. The read loop reports any failure.
func (w *directWriter) flushControl() {
	w.socketMutex.Lock()
	defer w.socketMutex.Unlock()
	w.mutex.Lock()
	frames := w.control
	w.control, w.flushing = nil, false
	w.mutex.Unlock()
	if len(frames) > 0 {
		_, _ = w.conn.Write(frames)
	}
}

// encodeFrames returns a pooled buffer with the control frames, and the DATA frames of the bytes
// [start, end) of batch's gRPC message. The caller holds socketMutex.
func (w *directWriter) encodeFrames(batch []byte, start, end int) *[]byte {
	buffer := bufferPool.Get().(*[]byte)
	output := (*buffer)[:0]
	w.mutex.Lock()
	output = append(output, w.control...)
	w.control, w.started = nil, true
	w.mutex.Unlock()
	var header [messageHeaderBytes]byte
	binary.BigEndian.PutUint32(header[1:], uint32(len(batch)))
	for start < end {
		stop := min(end, start+maxDataBytes)
		output = appendFrameHeader(output, stop-start, http2.FrameData, 0, connectStreamID)
		output = append(output, header[min(start, len(header)):min(stop, len(header))]...)
		output = append(output, batch[max(start-len(header), 0):max(stop-len(header), 0)]...)
		start = stop
	}
	*buffer = output
	return buffer
}

// TryWrite implements mux.Transport. It returns 0 if it has sent only part of batch, and Write then sends the rest.
func (w *directWriter) TryWrite(batch []byte) int {
	if !w.socketMutex.TryLock() {
		return 0
	}
	size := messageHeaderBytes + len(batch)
	if w.reserveWindow(size, false) == 0 {
		w.socketMutex.Unlock()
		return 0
	}
	buffer := w.encodeFrames(batch, 0, size)
	if count := w.tryWriter.TryWrite(*buffer); count < len(*buffer) {
		w.unsent = (*buffer)[count:]
		return 0
	}
	w.socketMutex.Unlock()
	bufferPool.Put(buffer)
	return len(batch)
}

// Write implements mux.Transport.
func (w *directWriter) Write(batch []byte) error {
	if w.unsent != nil {
		defer w.socketMutex.Unlock()
		_, err := w.conn.Write(w.unsent)
		w.unsent = nil
		return err
	}
	for start, size := 0, messageHeaderBytes+len(batch); start < size; {
		count := w.reserveWindow(size-start, true)
		if count == 0 {
			return net.ErrClosed
		}
		w.socketMutex.Lock()
		buffer := w.encodeFrames(batch, start, start+count)
		_, err := w.conn.Write(*buffer)
		w.socketMutex.Unlock()
		bufferPool.Put(buffer)
		if err != nil {
			return err
		}
		start += count
	}
	return nil
}

// Close implements mux.Transport.
func (w *directWriter) Close() {
	w.mutex.Lock()
	w.closed = true
	w.windowChanged.Signal()
	w.mutex.Unlock()
	_ = w.conn.Close()
}
