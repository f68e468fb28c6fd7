package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxTransferBytes bounds one system call, during which the goroutine cannot be preempted.
	maxTransferBytes = 256 << 10
	// maxUnpolledCount is the number of a process's client connections that stay with the runtime's
	// poller, which adds no delay. An application with a few clients therefore never starts another.
	maxUnpolledCount = 256
)

// clientConnectionCount counts the open connections that MarkClient has marked.
var clientConnectionCount atomic.Int64

// rawConnection reads and writes a non-blocking socket without telling the scheduler.
// An ordinary system call wakes the runtime's monitor thread, which then polls every
// 20 µs and hands the caller's processor to another thread. See journal/system-calls.md.
type rawConnection struct {
	// Conn is closed, and supplies only the addresses, once polled is set.
	net.Conn
	raw            syscall.RawConn
	reader, writer transfer
	// polled is set with all three mutexes held. It points to polledStorage, because a separate allocation costs a
	// cache miss.
	polled        *polledSocket
	polledStorage polledSocket
	// shouldPoll tells the next Read to hand the socket to the poller.
	shouldPoll atomic.Bool
	isPeer     atomic.Bool
	// isDrained is true if the last read did not fill its buffer. reader.mutex guards it.
	isDrained bool
	// segments belongs to the holder of reader.mutex too.
	segments segmentCounter

	mutex                       sync.Mutex
	isClient, isClosed          bool
	readDeadline, writeDeadline *time.Time
	// releaseMonitor is the result of MonitorInput, or nil.
	releaseMonitor func()
}

// transfer passes its arguments in fields, so that a call allocates no closure.
type transfer struct {
	mutex    sync.Mutex
	callback func(descriptor uintptr) bool
	trap     uintptr
	data     []byte
	mayWait  bool
	count    int
	errno    syscall.Errno
}

// WrapRaw returns a TCP connection as a TryWriter with cheaper reads and writes, and any other conn as it is.
func WrapRaw(conn net.Conn) net.Conn {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &rawConnection{Conn: conn, raw: raw}
	// Unlike read and write, these calls skip the kernel's file layer.
	c.reader.trap, c.reader.callback = unix.SYS_RECVFROM, c.reader.attempt
	c.writer.trap, c.writer.callback = unix.SYS_SENDTO, c.writer.attempt
	return c
}

// MarkClient says that conn is one of possibly thousands between clients and a server. Its reads may then be batched
// with theirs, behind the process's other connections. A wrapper of a WrapRaw result needs a NetConn method, as
// tls.Conn has.
func MarkClient(conn net.Conn) {
	if c := findRawConnection(conn); c != nil {
		c.monitorInput()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !c.isClient && !c.isClosed {
			c.isClient = true
			c.shouldPoll.Store(clientConnectionCount.Add(1) > maxUnpolledCount)
		}
	}
}

// monitorInput calls MonitorInput for as long as c is open.
func (c *rawConnection) monitorInput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.releaseMonitor == nil && !c.isClosed {
		c.releaseMonitor = MonitorInput()
	}
}

// findRawConnection returns nil if conn is no WrapRaw result, and wraps none.
func findRawConnection(conn net.Conn) *rawConnection {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return findRawConnection(wrapper.NetConn())
	}
	c, _ := conn.(*rawConnection)
	return c
}

// needsPolling is true for a peer too once there are many clients. The caller holds reader.mutex.
func (c *rawConnection) needsPolling() bool {
	return c.shouldPoll.Load() || c.polled == nil && c.isPeer.Load() && clientConnectionCount.Load() > maxUnpolledCount
}

// startPolling replaces Conn with a polled socket, unless a write is in progress.
// If that fails, for lack of a descriptor, Conn stays. The caller holds reader.mutex.
func (c *rawConnection) startPolling() {
	if !c.writer.mutex.TryLock() {
		return
	}
	defer c.writer.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shouldPoll.Store(false)
	_ = c.raw.Control(func(descriptor uintptr) {
		if c.polledStorage.open(descriptor, c.isPeer.Load()) == nil {
			c.polled = &c.polledStorage
		}
	})
	if c.polled != nil {
		c.polled.reads.deadline.Store(c.readDeadline)
		c.polled.writes.deadline.Store(c.writeDeadline)
		_ = c.Conn.Close()
	}
}

// attempt returns false to wait until the descriptor is ready.
func (t *transfer) attempt(descriptor uintptr) bool {
	for {
		count, _, errno := syscall.RawSyscall6(t.trap, descriptor, uintptr(unsafe.Pointer(&t.data[0])),
			uintptr(len(t.data)), 0, 0, 0)
		if errno == syscall.EINTR {
			continue
		}
		t.count, t.errno = int(count), errno
		if errno != 0 {
			t.count = 0
		}
		return errno != syscall.EAGAIN || !t.mayWait
	}
}

// begin prepares the transfer of a part of data, which is not empty. The caller holds t.mutex.
func (t *transfer) begin(data []byte, mayWait bool) {
	t.data, t.mayWait, t.count, t.errno = data[:min(len(data), maxTransferBytes)], mayWait, 0, 0
}

// finish returns the result of the transfer, given that of waiting for the socket.
func (t *transfer) finish(operation string, err error) (int, error) {
	t.data = nil
	if err == nil && t.errno != 0 {
		err = &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, t.errno)}
	}
	return t.count, err
}

func (c *rawConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	if c.needsPolling() {
		c.startPolling()
	}
	c.reader.begin(buffer, true)
	var err error
	if c.polled != nil {
		err = c.polled.read(c.reader.attempt, c.isDrained)
	} else {
		err = c.raw.Read(c.reader.callback)
	}
	c.isDrained = c.reader.count > 0 && c.reader.count < len(c.reader.data)
	count, err := c.reader.finish("read", err)
	if count == 0 && err == nil {
		err = io.EOF
	}
	if count > 0 && !c.isPeer.Load() {
		c.segments.recordResponse(c)
	}
	return count, err
}

// writePart writes a part of data. The caller holds writer.mutex.
func (c *rawConnection) writePart(data []byte, mayWait bool) (int, error) {
	c.writer.begin(data, mayWait)
	if c.polled != nil {
		return c.writer.finish("write", c.polled.write(c.writer.attempt))
	}
	return c.writer.finish("write", c.raw.Write(c.writer.callback))
}

func (c *rawConnection) Write(data []byte) (int, error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	written := 0
	for written < len(data) {
		count, err := c.writePart(data[written:], true)
		written += count
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// TryWrite implements TryWriter.
func (c *rawConnection) TryWrite(data []byte) int {
	if len(data) == 0 {
		return 0
	}
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	count, _ := c.writePart(data, false)
	return count
}

func (c *rawConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClient && !c.isClosed {
		clientConnectionCount.Add(-1)
	}
	if c.releaseMonitor != nil && !c.isClosed {
		c.releaseMonitor()
	}
	c.isClosed = true
	if c.polled != nil {
		return c.polled.close()
	}
	return c.Conn.Close()
}

func (c *rawConnection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *rawConnection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = convertDeadline(deadline)
	if c.polled != nil {
		c.polled.reads.setDeadline(c.readDeadline)
		return nil
	}
	return c.Conn.SetReadDeadline(deadline)
}

func (c *rawConnection) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = convertDeadline(deadline)
	if c.polled != nil {
		c.polled.writes.setDeadline(c.writeDeadline)
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// convertDeadline returns nil for the zero time, which means no deadline.
func convertDeadline(deadline time.Time) *time.Time {
	if deadline.IsZero() {
		return nil
	}
	return &deadline
}
