package mux

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

// Client is the dialing side of a connection. It is safe for concurrent use,
// except that Send and Receive may each have only one caller at a time.
type Client struct {
	format    codec.Format
	transport Transport
	address   string
	outbox    outbox
	accepted  chan struct{}
	done      chan struct{}
	lastID    atomic.Uint64
	slots     [methodCount]*semaphore.Weighted

	// serverEchoesMarkers is set before accepted is closed.
	serverEchoesMarkers bool

	isSession     bool
	resumeReading func()
	// incoming and opened belong to the read loop.
	incoming assembler
	opened   bool

	window        sendWindow
	updates       inbox
	updateArrived wakeup.Signal
	closedLocally atomic.Bool

	liveness    livenessPolicy
	silentTicks atomic.Int32
	pingQueued  atomic.Bool
	arrivals    arrivalRecorder

	mutex sync.Mutex
	// calls holds each call until the server ends it, even if its caller has returned.
	calls callTable[clientCall]
	timer *time.Timer
	// err is set once, before done is closed.
	err *kv.Error
}

// Open performs the handshake with the server at address, and takes ownership of transport.
// With a hello the connection is a session; without one it carries replication calls.
func Open(ctx context.Context, format codec.Format, transport Transport, address string, hello *kv.Hello) (*Client, error) {
	c := &Client{
		format: format, transport: transport, address: address, liveness: endpointLiveness,
		accepted: make(chan struct{}), done: make(chan struct{}), isSession: hello != nil,
	}
	if hello != nil {
		c.liveness = getSessionLiveness(hello)
	}
	for method := MethodDo; method < methodCount; method++ {
		if method.needsSession() == (hello != nil) {
			c.slots[method] = semaphore.NewWeighted(methods[method].maxSlots)
		}
	}
	c.outbox.initialize(transport, c.recordSent)
	if c.isSession {
		c.outbox.scheduler.fragmentBytes = sessionFragmentBytes
	}
	if source, isSource := transport.(PartialReadSource); isSource {
		source.ObservePartialReads(c.recordPartialRead)
	}
	c.updateArrived.Initialize()
	c.window.initialize(messageWindowBytes)
	c.updates = inbox{format: format, outbox: &c.outbox, windowBytes: updateWindowBytes}
	c.outbox.sendMessage(encodeMessage(format, Header{Type: FrameOpen}, &opening{Hello: hello, Version: version.Current}))
	c.scheduleLivenessCheck()
	c.incoming.getLimit = func(header Header) (uint64, error) { return getServerMessageLimit(header, c.opened) }
	c.resumeReading = func() {
		// The receiver then shares the reader's worker. Clients that never park share nothing with each other.
		c.updateArrived.SetPool(&socket.Readers)
		c.runReader()
	}
	go c.runReader()
	select {
	case <-c.accepted:
		return c, nil
	case <-c.done:
		return nil, c.err
	case <-ctx.Done():
		c.Close()
		return nil, ctx.Err()
	}
}

// Done returns a channel that is closed when the connection has ended.
func (c *Client) Done() <-chan struct{} { return c.done }

// Err returns why the connection ended, as a *kv.Error, or nil if it has not.
func (c *Client) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		return nil
	}
	return c.err
}

// Close ends the connection, its calls and its session.
func (c *Client) Close() {
	c.closedLocally.Store(true)
	c.failConnection(kv.NewError(kv.CodeUnavailable, "connection to %s is closed", c.address))
}

// failConnection ends the connection. A *kv.Error cause keeps its code.
func (c *Client) failConnection(cause error) {
	reason := kv.ConvertError(cause)
	if error(reason) != cause { //nolint:errorlint // tests whether ConvertError made a new value
		reason = kv.NewError(reason.Code, "connection to %s failed: %v", c.address, cause)
	}
	c.mutex.Lock()
	if c.err != nil {
		c.mutex.Unlock()
		return
	}
	calls := c.calls.takeCalls()
	c.err = reason
	c.timer.Stop()
	c.mutex.Unlock()
	close(c.done)
	c.updateArrived.Send()
	for _, call := range calls {
		c.finishCall(call, callResult{frameType: FrameClose})
	}
	c.outbox.close()
	c.transport.Close()
}

func (c *Client) recordSent(sent message) {
	switch sent.Type {
	case FrameSession:
		c.window.recordSent(sent.getSize())
	case FramePing:
		c.pingQueued.Store(false)
	}
}

func (c *Client) runReader() {
	if err := c.readMessages(); err != nil {
		c.failConnection(err)
	}
}

// readMessages returns nil if it has parked.
func (c *Client) readMessages() error {
	for {
		header, body, err := c.incoming.readMessage(c.transport, c.recordFrame)
		// A small message may pass a large one, whose transfer continues.
		if len(c.incoming.partial) == 0 || body.getSize() > MaxFragmentBytes {
			c.arrivals.endTransfer()
		}
		if err == nil {
			err = c.handleMessage(header, body)
		}
		if err != nil {
			return err
		}
		if c.opened = true; c.isSession && c.transport.ParkRead(c.resumeReading) {
			return nil
		}
	}
}

func getServerMessageLimit(header Header, opened bool) (uint64, error) {
	switch {
	case header.Type == FrameClose, !opened && header.Type == FrameAccept, opened && header.Type == FrameCredit:
		return maxControlBytes, nil
	case opened && (header.Type == FramePong || header.Type == FrameMarker):
		return 0, nil
	case opened && (header.Type == FrameReply || header.Type == FrameError || header.Type == FrameSession):
		return maxReplyBytes, nil
	}
	return 0, NewMalformedError("frame type %d is not valid here", header.Type)
}

// handleMessage handles a message that getServerMessageLimit has accepted.
func (c *Client) handleMessage(header Header, body payload) error {
	switch header.Type {
	case FrameAccept:
		return c.handleAcceptance(body)
	case FrameClose:
		return c.decodeError(body)
	case FrameReply, FrameError:
		c.mutex.Lock()
		call := c.calls.removeCall(header.ID)
		c.mutex.Unlock()
		if call == nil {
			return NewMalformedError("reply to call %d, which is not in flight", header.ID)
		}
		c.finishCall(call, callResult{frameType: header.Type, body: body})
	case FrameSession:
		wasIdle, err := c.updates.pushPayload(body)
		if wasIdle {
			c.updateArrived.Send()
		}
		return err
	case FrameCredit:
		return c.window.applyCredit(c.format, body)
	case FrameMarker:
		return c.outbox.handleEcho()
	}
	return nil
}

// decodePayload decodes body into value, and ends the connection if it cannot.
func (c *Client) decodePayload(body payload, value any) error {
	if err := c.format.Unmarshal(body.joinBlocks(), value); err != nil {
		c.failConnection(NewMalformedError("cannot decode %T: %v", value, err))
		return c.getCallError()
	}
	return nil
}

func (c *Client) decodeError(body payload) error {
	reported := new(kv.Error)
	if err := c.decodePayload(body, reported); err != nil {
		return err
	}
	return reported
}

// getCallError returns the error of a call on the failed connection. Whatever the
// cause, the call may have taken effect, so the code is kv.CodeUnavailable.
func (c *Client) getCallError() error {
	<-c.done
	if c.err.Code == kv.CodeUnavailable {
		return c.err
	}
	return kv.NewError(kv.CodeUnavailable, "connection to %s failed: %v", c.address, c.err)
}
