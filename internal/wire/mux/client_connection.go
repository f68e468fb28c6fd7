package mux

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

// connection is the dialing side of a transport. It detects idle timeouts once for all its sessions.
type connection struct {
	format    codec.Format
	transport Transport
	address   string
	outbox    Outbox
	accepted  chan struct{}
	lastID    atomic.Uint64

	// root has SessionID 0, and ends with the connection.
	root Client
	// multiplexer is nil unless the connection is multiplexed.
	multiplexer *Multiplexer
	// gateway is nil unless the server is one. It then holds multiplexer.
	gateway *Gateway

	// resumeReading is nil unless the reader may park.
	resumeReading func()
	// These belong to the read loop.
	incoming          Assembler
	opened, hasParked bool

	liveness livenessPolicy
	// root.mutex guards timer, which is nil if multiplexer detects idle timeouts.
	timer      *time.Timer
	idleTicks  atomic.Int32
	pingQueued atomic.Bool
	arrivals   arrivalRecorder
}

// Open performs the handshake with the server at address, and takes ownership of transport.
// With a hello the connection is a session; without one it carries replication calls.
func Open(
	ctx context.Context, format codec.Format, transport Transport, address string, hello *kv.Hello,
) (*Client, error) {
	c := &connection{format: format, transport: transport, address: address}
	if err := c.performHandshake(ctx, hello); err != nil {
		return nil, err
	}
	return &c.root, nil
}

func (c *connection) performHandshake(ctx context.Context, hello *kv.Hello) error {
	c.accepted, c.liveness = make(chan struct{}), endpointLiveness
	c.outbox.Initialize(c.transport)
	c.root.initialize(c, c.format, 0, hello != nil)
	if hello != nil || c.gateway != nil {
		c.liveness, c.outbox.scheduler.fragmentBytes = getSessionLiveness(cmp.Or(hello, &gatewayHello)),
			sessionFragmentBytes
		c.resumeReading = func() {
			// The receiver then shares the reader's worker. Clients that never park share nothing with each other.
			if !c.hasParked {
				c.hasParked = true
				c.root.updateArrived.SetPool(&socket.Readers)
			}
			c.runReader()
		}
	}
	if source, isSource := c.transport.(PartialReadSource); isSource {
		source.ObservePartialReads(c.recordPartialRead)
	}
	opening := &Opening{
		Hello: hello, Version: version.Current, IsMultiplexed: c.multiplexer != nil, IsToGateway: c.gateway != nil,
	}
	opening.IsStandby = c.gateway != nil && c.gateway.isStandby
	c.outbox.SendMessage(EncodeMessage(c.format, Header{Type: FrameOpen}, opening))
	if c.multiplexer == nil || c.gateway != nil {
		c.scheduleLivenessCheck()
	}
	go c.runReader()
	select {
	case <-c.accepted:
		return nil
	case <-c.root.done:
		return c.root.err
	case <-ctx.Done():
		c.root.Close()
		return ctx.Err()
	}
}

// closeTransport follows the end of root, for the given reason.
func (c *connection) closeTransport(reason *kv.Error) {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.outbox.Close()
	c.transport.Close()
	if c.multiplexer != nil {
		c.multiplexer.endSessions(reason)
	}
	if c.gateway != nil {
		c.gateway.reportChange()
	}
}

func (c *connection) runReader() {
	if err := c.readMessages(); err != nil {
		c.root.fail(err)
	}
}

// readMessages returns nil if it has parked.
func (c *connection) readMessages() error {
	hooks := ReadHooks{OnFrame: c.recordFrame, GetLimit: c.getMessageLimit}
	for {
		header, body, err := c.incoming.ReadMessage(c.transport, hooks)
		// A small message may pass a large one, whose transfer continues.
		if !c.incoming.HasPartialMessage() || body.GetSize() > MaxFragmentBytes {
			c.arrivals.endTransfer()
		}
		if err == nil {
			err = c.dispatchMessage(header, body)
		}
		if err != nil {
			return err
		}
		c.opened = true
		if c.resumeReading != nil && c.transport.ParkRead(c.resumeReading) {
			return nil
		}
	}
}

func (c *connection) getMessageLimit(header Header) (uint64, error) {
	switch {
	case header.Session != 0 && (c.multiplexer == nil || !c.opened):
	case c.gateway != nil && header.Session == 0 &&
		(!c.opened && header.Type == FrameAccept || c.opened && header.Type == FrameState):
		return maxStateBytes, nil
	case header.Type == FrameClose, !c.opened && header.Type == FrameAccept, c.opened && header.Type == FrameCredit,
		header.Type == FrameOffer && header.Session != 0:
		return MaxControlBytes, nil
	case c.opened && (header.Type == FramePong || header.Type == FrameMarker):
		return 0, nil
	case c.opened && (header.Type == FrameReply || header.Type == FrameError || header.Type == FrameSession):
		return MaxReplyBytes, nil
	}
	return 0, NewMalformedError("frame type %d with session %d is not valid here", header.Type, header.Session)
}

// dispatchMessage handles a message that getMessageLimit has accepted.
func (c *connection) dispatchMessage(header Header, body Payload) error {
	if c.gateway != nil {
		// The gateway ends the sessions of a failed node, so each of its messages counts for all sessions.
		c.arrivals.data.setTime(time.Now())
	}
	switch {
	case header.Session != 0:
		c.multiplexer.dispatchMessage(header, body)
		return nil
	case header.Type == FrameAccept:
		return c.handleAcceptance(body)
	case header.Type == FrameState:
		return c.gateway.handleState(body)
	case header.Type == FrameMarker:
		return c.outbox.handleEcho()
	}
	return c.root.handleMessage(header, body)
}

func (c *connection) handleAcceptance(body Payload) error {
	var accepted Acceptance
	if err := c.root.decodePayload(body, &accepted); err != nil {
		return err
	}
	if err := CheckVersion("the server at "+c.address, accepted.Version, version.Oldest); err != nil {
		return err
	}
	if c.gateway != nil {
		if err := c.gateway.acceptState(accepted.Gateway); err != nil {
			return err
		}
	}
	if c.multiplexer != nil && !accepted.IsMultiplexed {
		return kv.NewError(kv.CodeIncompatible,
			"the server at %s has feature version %d, and serves one session on each connection; upgrade it",
			c.address, accepted.Version)
	}
	close(c.accepted)
	return nil
}
