package muxserver

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	// closeTimeout is the time that a client has to read FrameClose and close its connection.
	closeTimeout = 5 * time.Second
	// acknowledgementInterval is below every timeout of a client, and above the duration of an upload on a local
	// network.
	acknowledgementInterval = 100 * time.Millisecond
)

// connection is the accepting side of a transport. Its calls and sessions belong to channels.
type connection struct {
	server    *Server
	transport mux.Transport
	outbox    mux.Outbox

	// closeTimer closes the transport after HandshakeTimeout without FrameOpen, or closeTimeout after FrameClose.
	closeTimer *time.Timer
	// openSessions counts the sessions that may still call their backend.
	openSessions sync.WaitGroup

	resumeReading func()

	// Only the read loop sets these.
	incoming mux.Assembler
	opened   bool
	// multiplexer is nil unless the connection is multiplexed.
	multiplexer *multiplexer
	// proxyClient replaces it on a client's connection to a gateway.
	proxyClient ProxyClient
	// acknowledgedAt is when the current upload began or was last acknowledged.
	acknowledgedAt time.Time

	// A queued acknowledgement of an upload does not answer a ping, so each has its own flag.
	isPongQueued, isAcknowledgementQueued atomic.Bool
	// queuedMarkerCount counts the echoes in outbox.
	queuedMarkerCount atomic.Int32

	// root has SessionID 0, and ends with the connection. On a multiplexed connection it has no calls and no session.
	root channel
}

// readMessages returns nil if it has parked.
func (c *connection) readMessages() error {
	hooks := mux.ReadHooks{OnFrame: c.recordFrame, GetLimit: c.getMessageLimit, Admit: c.admitMessage}
	for {
		header, body, err := c.incoming.ReadMessage(c.transport, hooks)
		if err == nil {
			err = c.dispatchMessage(header, body)
		}
		if err != nil || (c.root.session != nil || c.proxyClient != nil) && c.transport.ParkRead(c.resumeReading) {
			return err
		}
	}
}

// recordFrame tells a client that its slow upload makes progress, which the buffers on the path hide from it.
// The client would otherwise take the request for stalled, and start it again on another node.
func (c *connection) recordFrame(frame mux.Frame) {
	if c.multiplexer != nil {
		c.multiplexer.idleTickCount.Store(0)
	}
	isFirst := !c.incoming.HasPartialMessage()
	if frame.Type != mux.FrameRequest && frame.Type != mux.FrameSession || isFirst && frame.Remaining == 0 {
		return
	}
	if now := time.Now(); isFirst {
		c.acknowledgedAt = now
	} else if now.Sub(c.acknowledgedAt) >= acknowledgementInterval {
		c.acknowledgedAt = now
		c.sendPong(cmp.Or(frame.ID, mux.SessionMessageID))
	}
}

func (c *connection) getMessageLimit(header mux.Header) (uint64, error) {
	isMultiplexed := header.Session != 0
	hasSession := isMultiplexed || c.root.session != nil
	if c.proxyClient != nil {
		header.Method, _ = header.Method.SplitClass()
	}
	carriesSessions := c.multiplexer != nil || c.proxyClient != nil
	switch {
	case isMultiplexed && !carriesSessions:
	case isMultiplexed && header.Type == mux.FrameOpen:
		return mux.MaxControlBytes, nil
	case c.opened == (header.Type == mux.FrameOpen):
		return 0,
			mux.NewMalformedError("frame type %d is out of order: a connection starts with exactly one open frame",
				header.Type)
	case header.Type == mux.FramePing, header.Type == mux.FrameMarker:
		// They belong to the connection. A session's messages are charged to an account, which these never release.
		if !isMultiplexed {
			return 0, nil
		}
	case header.Type == mux.FrameClose && isMultiplexed,
		header.Type == mux.FrameState && c.proxyClient != nil && !isMultiplexed:
		return 0, nil
	case carriesSessions && !isMultiplexed:
	case header.Type == mux.FrameRequest && header.ID != 0 && header.Method.IsKnown() &&
		header.Method.NeedsSession() == hasSession:
		return header.Method.GetMaxRequestBytes(),
			cmp.Or(c.root.peer.checkPermission(header.Method), c.checkBridgeVersion(header.Method))
	case header.Type == mux.FrameSession && hasSession:
		return mux.MaxSessionMessageBytes, nil
	case header.Type == mux.FrameOpen, header.Type == mux.FrameCredit && hasSession:
		return mux.MaxControlBytes, nil
	case header.Type == mux.FrameCancel, header.Type == mux.FrameGrant && c.multiplexer != nil:
		return 0, nil
	}
	return 0,
		mux.NewMalformedError("frame type %d with method %d, session %d and call %d is not valid on this connection",
			header.Type, header.Method, header.Session, header.ID)
}

// checkBridgeVersion refuses an older bridge, which would drop the fields that it does not know from what it passes on.
// Clients, orchestrators and operators pass nothing on, and nor does a bridge that replays etcd's revisions.
func (c *connection) checkBridgeVersion(method mux.Method) error {
	isForward := method == mux.MethodForward || method == mux.MethodForwardWrites
	if hasLink := c.server.backend.HasLink; isForward && hasLink != nil && !hasLink() {
		return nil
	}
	switch method {
	case mux.MethodForward, mux.MethodForwardRenew, mux.MethodForwardWrites, mux.MethodConfirm, mux.MethodReadChanges,
		mux.MethodApplyChanges, mux.MethodAcknowledge, mux.MethodReadSeed, mux.MethodStageSeed:
		if getRequiredVersion := c.server.backend.GetRequiredVersion; getRequiredVersion != nil {
			return mux.CheckVersion("the calling bridge", c.root.clientVersion, getRequiredVersion())
		}
	}
	return nil
}

// admitMessage implements mux.ReadHooks.Admit.
func (c *connection) admitMessage(header mux.Header, size int) (mux.TransferMeter, bool) {
	if c.proxyClient != nil && header.Session != 0 {
		return c.proxyClient.AdmitMessage(header, size)
	}
	target := &c.root
	if header.Session != 0 {
		target = c.multiplexer.findChannel(header.Session)
	}
	if target == nil || target.account == nil {
		return nil, header.Type == mux.FrameOpen
	}
	return target.account, chargeMessage(target.account, header, size)
}

// dispatchMessage handles a message that getMessageLimit has accepted.
func (c *connection) dispatchMessage(header mux.Header, body mux.Payload) error {
	switch {
	case header.Type == mux.FramePing:
		c.sendPong(0)
		return nil
	case header.Type == mux.FrameMarker:
		return c.echoMarker()
	case c.proxyClient != nil:
		return c.proxyClient.HandleMessage(header, body)
	case header.Session != 0:
		return c.multiplexer.dispatchMessage(header, body)
	case header.Type == mux.FrameOpen:
		return c.open(body)
	}
	return c.root.handleMessage(header, body)
}

func (c *connection) sendPong(id mux.CallID) {
	isQueued := &c.isPongQueued
	if id != 0 {
		isQueued = &c.isAcknowledgementQueued
	}
	if !isQueued.Swap(true) {
		receipt := mux.ReceiptFunc(func() { isQueued.Store(false) })
		c.outbox.SendMessage(mux.Message{
			Header: mux.Header{Type: mux.FramePong, ID: id}, Priority: true, Receipt: receipt,
		})
	}
}

func (c *connection) echoMarker() error {
	if c.queuedMarkerCount.Add(1) > mux.MaxQueuedMarkers {
		return mux.NewMalformedError("more than %d markers await their echo", mux.MaxQueuedMarkers)
	}
	receipt := mux.ReceiptFunc(func() { c.queuedMarkerCount.Add(-1) })
	c.outbox.SendMessage(mux.Message{Header: mux.Header{Type: mux.FrameMarker}, Priority: true, Receipt: receipt})
	return nil
}

func (c *connection) open(body mux.Payload) error {
	c.closeTimer.Stop()
	opening, err := c.root.decodeOpening(body)
	acceptance := &mux.Acceptance{Version: version.Current, EchoesMarkers: true, IsMultiplexed: opening.IsMultiplexed}
	switch {
	case err != nil:
	case opening.IsToGateway:
		acceptance.Gateway, err = c.openProxyClient(opening.IsStandby)
	case opening.IsMultiplexed:
		err = c.openMultiplexer()
	case opening.Hello != nil:
		err = c.openSingleSession(*opening.Hello)
	default:
		err = c.openReplication()
	}
	if err != nil {
		return err
	}
	c.opened = true
	network.MarkInUse(c.root.peer.Conn)
	socket.LimitUnsentBytes(c.root.peer.Conn, mux.MaxUnsentBytes)
	accepted := mux.EncodeMessage(c.server.format, mux.Header{Type: mux.FrameAccept}, acceptance)
	accepted.Priority = true
	s := c.root.session
	if s != nil && s.flowSource != nil {
		// The first update comes at once with the client's Flow, and shares the packet.
		c.outbox.QueueMessage(accepted)
	} else {
		c.outbox.SendMessage(accepted)
	}
	if s != nil {
		s.startUpdates()
	}
	if c.proxyClient != nil {
		c.proxyClient.Start()
	}
	return nil
}

func (c *connection) openReplication() error {
	peer := c.root.peer
	if err := peer.checkReplicationPermission(); err != nil {
		return err
	}
	mux.MarkReplicationConnection(peer.Conn)
	c.root.account = c.server.openAccount(c.server.budgets.Forwarded, peer, c.transport.Close)
	c.root.replicationAccount = c.server.openAccount(c.server.budgets.Replication, peer, c.transport.Close)
	return nil
}

func (c *connection) openSingleSession(hello kv.Hello) error {
	if err := c.server.admitMigrationObserver(&c.root.peer, &hello); err != nil {
		return err
	}
	peer := c.root.peer
	if err := c.server.AdmitClient(peer); err != nil {
		return err
	}
	if err := c.root.openSession(hello, c.transport.Close); err != nil {
		c.server.ReleaseClient()
		return err
	}
	socket.MarkClient(peer.Conn)
	socket.DisableKeepAlive(peer.Conn)
	return nil
}

func (c *connection) openMultiplexer() error {
	peer := c.root.peer
	if err := peer.checkGatewayPermission("open a multiplexed connection"); err != nil {
		return err
	}
	if err := c.server.AdmitClient(peer); err != nil {
		return err
	}
	mux.MarkReplicationConnection(peer.Conn)
	c.multiplexer = startMultiplexer(c)
	return nil
}

// end follows the read loop, which has returned err.
func (c *connection) end(err error) {
	defer c.closeTimer.Stop()
	if isRefusal(err) {
		c.root.abort(err)
		c.closeSessions()
		c.discardInput()
		c.closeTransport()
	} else {
		c.root.cancelWork()
		c.closeTransport()
		c.closeSessions()
	}
	c.outbox.WaitForWrites()
}

// isRefusal distinguishes an error that the client is told from a failure of the transport.
func isRefusal(err error) bool {
	_, refused := errors.AsType[*kv.Error](err)
	return refused || errors.Is(err, mux.ErrMalformed)
}

func (c *connection) closeTransport() {
	c.transport.Close()
	c.outbox.Close()
	c.root.closeAccount()
}

func (c *connection) closeSessions() {
	switch {
	case c.multiplexer != nil:
		c.multiplexer.close()
	case c.proxyClient != nil:
		c.proxyClient.Close()
	case c.root.session != nil:
		c.root.session.close(nil)
	default:
		return
	}
	c.openSessions.Wait()
	c.server.ReleaseClient()
}

// SharedTransport is a Transport whose connection carries other streams too.
type SharedTransport interface {
	// DiscardInput reads only its own stream, until that ends.
	DiscardInput()
}

// discardInput reads until the client or closeTimer closes the connection. Only the client's close shows that
// FrameClose has arrived: the outbox, grpc-go or the kernel may still hold it, and input to a closed socket resets the
// connection.
func (c *connection) discardInput() {
	if shared, isShared := c.transport.(SharedTransport); isShared {
		shared.DiscardInput()
		return
	}
	var err error
	for err == nil {
		_, err = c.transport.ReadFrame()
	}
	if conn := c.root.peer.Conn; isRefusal(err) && conn != nil {
		// The transport cannot read past invalid framing, so none of the connection's later bytes are needed.
		_, _ = io.Copy(io.Discard, conn)
	}
}
