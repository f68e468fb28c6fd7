package consensus

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network/socket"
)

const (
	maxHandshakeBytes = 64 << 10
	maxFrameBytes     = MaxCommandBytes + 8<<20
	readBufferBytes   = 64 << 10
	// maxReusedBufferBytes is the largest encoding buffer that is kept.
	maxReusedBufferBytes = 4 << 20
	frameHeaderBytes     = 4
)

// errRefused marks a mismatch between two nodes that retrying will not resolve.
var errRefused = errors.New("peer connection refused")

// getPreamble returns the bytes with which each side opens a connection. It is as long
// as that of release v0.1.0, which therefore reads all of it and logs it as the cause.
func getPreamble(format codec.Format) string { return "cutover-0.2+/" + format.String() + "\n" }

// connection exchanges length-prefixed frames. One goroutine may read while another writes.
type connection struct {
	socket net.Conn
	format codec.Format
	reader *bufio.Reader
	// pending holds the frames that flush has not written yet.
	pending   []byte
	tryWriter socket.TryWriter
	// idleTickCount is reset by every read, also of a part of a frame.
	idleTickCount atomic.Int32
	// writtenBytes and readBytes count from the preamble on, so the two ends agree once everything has arrived.
	writtenBytes, readBytes atomic.Uint64
	stopWatcher             func() bool
}

// newConnection wraps conn, which is closed when ctx ends. The preamble goes out with the first flush.
func newConnection(ctx context.Context, conn net.Conn, format codec.Format) *connection {
	c := &connection{
		socket:      conn,
		format:      format,
		tryWriter:   socket.NewTryWriter(conn),
		pending:     []byte(getPreamble(format)),
		stopWatcher: context.AfterFunc(ctx, func() { _ = conn.Close() }),
	}
	c.reader = bufio.NewReaderSize(c, readBufferBytes)
	return c
}

// Read is the source of c.reader.
func (c *connection) Read(buffer []byte) (int, error) {
	defer c.idleTickCount.Store(0)
	count, err := c.socket.Read(buffer)
	c.readBytes.Add(uint64(count))
	return count, err
}

func (c *connection) close() {
	c.stopWatcher()
	_ = c.socket.Close() // nothing that is unsent matters any more
}

func (c *connection) readPreamble() error {
	expected := getPreamble(c.format)
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(c.reader, received); err != nil {
		return err
	}
	if strings.HasPrefix(string(received), "cutover-peer/") {
		return fmt.Errorf("%w: %w", errRefused, version.CheckPeer("the other node", 0, version.Oldest))
	}
	if string(received) != expected {
		return fmt.Errorf("%w: this node speaks the %v peer protocol, but the other side opened with %q", errRefused,
			c.format, received)
	}
	return nil
}

// getByteOrder returns the byte order of a version's frame lengths.
func getByteOrder(format codec.Format) binary.ByteOrder {
	if format == codec.V1 {
		return binary.BigEndian
	}
	return binary.LittleEndian
}

func (c *connection) appendFrame(frame any) {
	start := len(c.pending)
	c.pending = c.format.Append(append(c.pending, make([]byte, frameHeaderBytes)...), frame)
	getByteOrder(c.format).PutUint32(c.pending[start:], uint32(len(c.pending)-start-frameHeaderBytes))
}

// tryFlush writes without blocking, and reports whether nothing is left for flush.
func (c *connection) tryFlush() bool {
	count := c.tryWriter.TryWrite(c.pending)
	c.writtenBytes.Add(uint64(count))
	c.pending = slices.Delete(c.pending, 0, count)
	return len(c.pending) == 0
}

func (c *connection) flush() error {
	if len(c.pending) == 0 {
		return nil
	}
	count, err := c.socket.Write(c.pending)
	c.writtenBytes.Add(uint64(count))
	c.pending = releaseLargeBuffer(c.pending[:0])
	return err
}

func (c *connection) writeFrame(frame any) error {
	c.appendFrame(frame)
	return c.flush()
}

// readFrame decodes the next frame, whose byte slices own their memory.
func (c *connection) readFrame(frame any, maxBytes uint32) error {
	header, err := c.reader.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	length := getByteOrder(c.format).Uint32(header)
	if length > maxBytes {
		return fmt.Errorf("a frame of %d bytes exceeds the limit of %d", length, maxBytes)
	}
	data := make([]byte, frameHeaderBytes+length)
	if _, err := io.ReadFull(c.reader, data); err != nil {
		return err
	}
	return c.format.Unmarshal(data[frameHeaderBytes:], frame)
}

// hasBufferedFrame reports whether readFrame can return without waiting.
func (c *connection) hasBufferedFrame() bool {
	if c.reader.Buffered() < frameHeaderBytes {
		return false
	}
	header, _ := c.reader.Peek(frameHeaderBytes) // cannot fail for buffered bytes
	return int64(c.reader.Buffered()-frameHeaderBytes) >= int64(getByteOrder(c.format).Uint32(header))
}

func releaseLargeBuffer(buffer []byte) []byte {
	if cap(buffer) > maxReusedBufferBytes {
		return nil
	}
	return buffer
}
