package fault

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/network/socket"
)

const (
	// maxQueuedBytes bounds the delayed data of one direction of a connection.
	maxQueuedBytes = 256 << 20
	// The buffer that reads ahead during a delay starts small, because most connections are nearly idle.
	minReadAheadBytes = 1 << 10
	maxReadAheadBytes = 256 << 10
	// lingerTimeout bounds each write of delayed data after Close.
	lingerTimeout = 10 * time.Second
)

// segment is delayed data, or the error that follows it.
type segment struct {
	data []byte
	err  error
	due  time.Time
}

// direction is the delayed data of one direction of a connection.
type direction struct {
	// queued is true while data must pass through segments to stay in order.
	queued    atomic.Bool
	segments  []segment
	byteCount int
	// running is true while a goroutine transfers data between segments and the socket.
	running  bool
	deadline time.Time
}

func (d *direction) pushSegment(next segment) {
	d.segments = append(d.segments, next)
	d.byteCount += len(next.data)
	d.queued.Store(true)
}

// consumeBytes removes count bytes from the first segment.
func (d *direction) consumeBytes(count int) {
	d.byteCount -= count
	if first := &d.segments[0]; count < len(first.data) {
		first.data = first.data[count:]
		return
	}
	d.segments[0] = segment{}
	d.segments = d.segments[1:]
}

func (d *direction) isExpired() bool { return !d.deadline.IsZero() && !time.Now().Before(d.deadline) }

// connection calls the socket directly unless a fault is active or delayed data remains.
type connection struct {
	net.Conn
	gate      *Gate
	tryWriter socket.TryWriter
	parker    socket.Parker

	mutex             sync.Mutex
	inbound, outbound direction
	writeErr          error
	closed            bool
	// changed is closed when a field above changes. It is nil while nothing waits.
	changed chan struct{}
}

// Wrap returns conn with the faults of g applied.
func (g *Gate) Wrap(conn net.Conn) net.Conn {
	conn = socket.WrapRaw(conn)
	return &connection{Conn: conn, gate: g, tryWriter: socket.NewTryWriter(conn), parker: socket.NewParker(conn)}
}

// NetConn returns the wrapped connection.
func (c *connection) NetConn() net.Conn { return c.Conn }

// IsHoldingInput implements socket.InputGate.
func (c *connection) IsHoldingInput() bool { return c.gate.state.Load() != nil }

func (c *connection) notifyWaiters() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// waitForChange releases the mutex until c changes, signal is closed or a nonzero time of times passes.
func (c *connection) waitForChange(signal <-chan struct{}, times ...time.Time) {
	var earliest time.Time
	for _, candidate := range times {
		if !candidate.IsZero() && (earliest.IsZero() || candidate.Before(earliest)) {
			earliest = candidate
		}
	}
	var timeout <-chan time.Time
	if !earliest.IsZero() {
		timeout = time.After(time.Until(earliest))
	}
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-changed:
	case <-signal:
	case <-timeout:
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	for {
		if !c.inbound.queued.Load() {
			// The gate is checked after the read, because a fault may start while it blocks.
			count, err := c.Conn.Read(buffer)
			if c.gate.state.Load() == nil && err == nil || len(buffer) == 0 {
				return count, err
			}
			c.mutex.Lock()
			c.queueInbound(buffer[:count], err)
			c.mutex.Unlock()
		}
		if count, err := c.readQueued(buffer); count > 0 || err != nil {
			return count, err
		}
	}
}

// ParkRead implements socket.Parker.
func (c *connection) ParkRead(resume func()) bool {
	return !c.inbound.queued.Load() && c.parker.ParkRead(resume)
}

// queueInbound delays the result of a read. A timeout is local, so it is not queued.
func (c *connection) queueInbound(data []byte, err error) {
	due := time.Now().Add(c.gate.getDelay())
	if len(data) > 0 {
		c.inbound.pushSegment(segment{data: bytes.Clone(data), due: due})
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.inbound.pushSegment(segment{err: err, due: due})
	}
	c.notifyWaiters()
}

// readQueued returns 0 and nil when the caller must read from the socket again.
func (c *connection) readQueued(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for in := &c.inbound; ; {
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case in.isExpired():
			return 0, os.ErrDeadlineExceeded
		case len(in.segments) == 0 && !in.running:
			in.queued.Store(false)
			return 0, nil
		case !in.running && c.shouldReadAhead():
			in.running = true
			go c.readAhead()
		}
		signal := c.gate.getBlockedSignal()
		if signal != nil || len(in.segments) == 0 {
			c.waitForChange(signal, in.deadline)
			continue
		}
		first := in.segments[0]
		if time.Now().Before(first.due) {
			c.waitForChange(nil, in.deadline, first.due)
			continue
		}
		count := copy(buffer, first.data)
		in.consumeBytes(count)
		return count, first.err
	}
}

func (c *connection) shouldReadAhead() bool {
	in := &c.inbound
	failed := len(in.segments) > 0 && in.segments[len(in.segments)-1].err != nil
	return c.gate.getDelay() > 0 && !c.closed && !failed && !in.isExpired() && in.byteCount < maxQueuedBytes
}

// readAhead timestamps data as it arrives, so that a delay does not limit throughput.
func (c *connection) readAhead() {
	buffer := make([]byte, minReadAheadBytes)
	for running := true; running; {
		count, err := c.Conn.Read(buffer)
		c.mutex.Lock()
		c.queueInbound(buffer[:count], err)
		running = err == nil && c.shouldReadAhead()
		c.inbound.running = running
		c.mutex.Unlock()
		if count == len(buffer) && count < maxReadAheadBytes {
			buffer = make([]byte, 2*count)
		}
	}
}

func (c *connection) isWriteDirect() bool {
	return c.gate.state.Load() == nil && !c.outbound.queued.Load()
}

// TryWrite implements socket.TryWriter.
func (c *connection) TryWrite(data []byte) int {
	if !c.isWriteDirect() {
		return 0
	}
	return c.tryWriter.TryWrite(data)
}

func (c *connection) Write(data []byte) (int, error) {
	if c.isWriteDirect() {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for out := &c.outbound; ; {
		signal := c.gate.getBlockedSignal()
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case c.writeErr != nil:
			return 0, c.writeErr
		case out.isExpired():
			return 0, os.ErrDeadlineExceeded
		case signal != nil || out.byteCount >= maxQueuedBytes:
			c.waitForChange(signal, out.deadline)
		default:
			out.pushSegment(segment{data: bytes.Clone(data), due: time.Now().Add(c.gate.getDelay())})
			c.startWriter()
			return len(data), nil
		}
	}
}

func (c *connection) startWriter() {
	c.outbound.queued.Store(true)
	if !c.outbound.running {
		c.outbound.running = true
		// The caller's deadline applies to queueing the data, not to its delivery.
		_ = c.Conn.SetWriteDeadline(time.Time{})
		go c.writeQueued()
	}
}

// writeQueued delivers the outbound segments, and a Close that follows them.
func (c *connection) writeQueued() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	out := &c.outbound
	for len(out.segments) > 0 {
		first := out.segments[0]
		closed, failed := c.closed, c.writeErr != nil
		c.mutex.Unlock()
		time.Sleep(time.Until(first.due))
		c.gate.waitUntilHealed(nil)
		if closed {
			_ = c.Conn.SetWriteDeadline(time.Now().Add(lingerTimeout))
		}
		var err error
		if first.err != nil {
			err = c.Conn.Close()
		} else if !failed {
			_, err = c.Conn.Write(first.data)
		}
		c.mutex.Lock()
		c.writeErr = cmp.Or(c.writeErr, err)
		out.consumeBytes(len(first.data))
		c.notifyWaiters()
	}
	out.running = false
	out.queued.Store(c.closed || c.writeErr != nil)
	_ = c.Conn.SetWriteDeadline(out.deadline)
}

// Close takes effect locally at once. The peer sees it after any delay or partition.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.notifyWaiters()
	if c.isWriteDirect() {
		return c.Conn.Close()
	}
	c.inbound.queued.Store(true)
	c.outbound.pushSegment(segment{err: net.ErrClosed, due: time.Now().Add(c.gate.getDelay())})
	if c.outbound.running {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(c.gate.getDelay() + lingerTimeout))
		return c.Conn.SetReadDeadline(time.Now())
	}
	c.startWriter()
	return c.Conn.SetDeadline(time.Now())
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.inbound.deadline = deadline
	c.notifyWaiters()
	return c.Conn.SetReadDeadline(deadline)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.outbound.deadline = deadline
	c.notifyWaiters()
	if c.outbound.running {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}
