package mux

import (
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

const (
	// closeTimeout is the time that a client has to read FrameClose and close its connection.
	closeTimeout = 5 * time.Second
	// maxCloseMessageBytes keeps FrameClose within maxControlBytes.
	maxCloseMessageBytes = 1 << 10
	refusalLogInterval   = time.Second
	// A call of slowCallDuration, with its wait to be read, may have outlasted the kernel's delayed ACK.
	slowCallDuration = 25 * time.Millisecond
	// maxIdleWorkerCount bounds the goroutines that wait for a call.
	maxIdleWorkerCount = 512
	// tasksPerProcessor calls start in one pass of the run queue. It is several times what package
	// admission lets run in one, so that a backlog waits in its fair queue and not in the order of arrival.
	tasksPerProcessor = 128
)

// Server serves the connections of one listener.
type Server struct {
	format  codec.Format
	backend Backend
	workers wakeup.Pool

	heartbeats heartbeats

	maxClientCount int64
	clientCount    atomic.Int64
	refusedCount   atomic.Int64
	refusalLog     rate.Sometimes

	budgets     *budget.Set
	evictionLog rate.Sometimes
}

// NewServer returns a server whose payloads have the given format.
func NewServer(format codec.Format, backend Backend) *Server {
	s := &Server{format: format, backend: backend, maxClientCount: network.GetMaxClientCount()}
	s.refusalLog.First, s.refusalLog.Interval = 1, refusalLogInterval
	s.evictionLog.First, s.evictionLog.Interval = 1, refusalLogInterval
	s.budgets = cmp.Or(backend.Budgets, budget.ProcessSet)
	s.workers.MaxIdleCount, s.workers.MaxBurstCount = maxIdleWorkerCount, tasksPerProcessor*runtime.GOMAXPROCS(0)
	return s
}

// Close waits for the backend calls to end. Every connection must have ended.
func (s *Server) Close() {
	s.heartbeats.close()
	s.workers.Close()
}

// Serve runs the connection of peer. It calls onEnd once transport is closed and the connection's
// calls are cancelled. It returns after that, or as soon as the reader of a session parks.
func (s *Server) Serve(transport Transport, peer Peer, onEnd func()) {
	c := &serverConnection{server: s, transport: transport, peer: peer}
	c.outbox.initialize(transport, c.recordSent)
	c.closeTimer = time.AfterFunc(HandshakeTimeout, transport.Close)
	c.incoming.getLimit = c.getMessageLimit
	c.resumeReading = func() {
		if err := c.readMessages(); err != nil {
			c.endConnection(err)
			onEnd()
		}
	}
	c.resumeReading()
}

func (c *serverConnection) endConnection(err error) {
	defer c.closeTimer.Stop()
	if isRefusal(err) {
		c.abortConnection(err)
		c.closeSession()
		c.discardInput()
		c.closeTransport()
	} else {
		c.cancelWork()
		c.closeTransport()
		c.closeSession()
	}
	c.outbox.flushes.Wait()
}

// isRefusal distinguishes an error that the client is told from a failure of the transport.
func isRefusal(err error) bool {
	_, refused := errors.AsType[*kv.Error](err)
	return refused || errors.Is(err, ErrMalformed)
}

func (c *serverConnection) closeTransport() {
	c.transport.Close()
	c.outbox.close()
	if c.account != nil {
		c.account.Close()
	}
}

func (c *serverConnection) closeSession() {
	if c.session != nil {
		c.session.close()
		c.countOlderGateway(-1)
		c.server.ReleaseClient()
	}
}

// SharedTransport is a Transport whose connection carries other streams too.
type SharedTransport interface {
	// DiscardInput reads only its own stream, until that ends.
	DiscardInput()
}

// discardInput reads until the client or closeTimer closes the connection. Only the client's close shows that FrameClose
// has arrived: the outbox, grpc-go or the kernel may still hold it, and input to a closed socket resets the connection.
func (c *serverConnection) discardInput() {
	if shared, isShared := c.transport.(SharedTransport); isShared {
		shared.DiscardInput()
		return
	}
	var err error
	for err == nil {
		_, err = c.transport.ReadFrame()
	}
	if isRefusal(err) && c.peer.Conn != nil {
		// The transport cannot read past invalid framing, so none of the connection's later bytes are needed.
		_, _ = io.Copy(io.Discard, c.peer.Conn)
	}
}

type serverConnection struct {
	server    *Server
	transport Transport
	peer      Peer
	outbox    outbox

	// closeTimer closes the transport after HandshakeTimeout without FrameOpen, or closeTimeout after FrameClose.
	closeTimer *time.Timer

	resumeReading func()

	// Only the read loop sets these.
	incoming      assembler
	opened        bool
	isGateway     bool
	clientVersion version.Number
	session       *serverSession
	account       *budget.Account
	// acknowledgedAt is when the current upload began or was last acknowledged.
	acknowledgedAt time.Time

	// usedSlots counts the calls of each method whose reply has not left the outbox.
	usedSlots  [methodCount]atomic.Int64
	pongQueued atomic.Bool
	// queuedMarkerCount counts the echoes in outbox.
	queuedMarkerCount atomic.Int32
	// sentTick is the heartbeat tick of the latest message that shows a client that the server is alive.
	sentTick atomic.Int64

	mutex sync.Mutex
	// calls stays empty once isEnding is true.
	calls    callTable[serverCall]
	isEnding bool
}

// readMessages returns nil if it has parked.
func (c *serverConnection) readMessages() error {
	for {
		header, body, err := c.incoming.readMessage(c.transport, c.acknowledgeFragment)
		if err == nil {
			err = c.handleMessage(header, body)
		}
		if err != nil || c.session != nil && c.transport.ParkRead(c.resumeReading) {
			return err
		}
	}
}

func (c *serverConnection) getMessageLimit(header Header) (uint64, error) {
	hasSession := c.session != nil
	switch {
	case c.opened == (header.Type == FrameOpen):
		return 0, NewMalformedError("frame type %d is out of order: a connection starts with exactly one open frame", header.Type)
	case header.Type == FrameRequest && header.ID != 0 && header.Method.isKnown() && header.Method.needsSession() == hasSession:
		return methods[header.Method].maxRequestBytes, cmp.Or(c.peer.checkPermission(header.Method), c.checkClientVersion(header.Method))
	case header.Type == FrameSession && hasSession:
		return maxSessionMessageBytes, nil
	case header.Type == FrameOpen, header.Type == FrameCredit && hasSession:
		return maxControlBytes, nil
	case header.Type == FrameCancel, header.Type == FramePing, header.Type == FrameMarker:
		return 0, nil
	}
	return 0, NewMalformedError("frame type %d with method %d and call %d is not valid on this connection", header.Type, header.Method, header.ID)
}

// handleMessage handles a message that getMessageLimit has accepted.
func (c *serverConnection) handleMessage(header Header, body payload) error {
	switch header.Type {
	case FrameOpen:
		return c.openConnection(body)
	case FrameRequest:
		if c.session != nil && c.session.recorder != nil {
			c.session.recorder.RecordRequest()
		}
		return c.startCall(header, body)
	case FrameCancel:
		c.cancelCall(header.ID)
	case FrameSession:
		return c.session.queueMessage(body)
	case FrameCredit:
		return c.session.window.applyCredit(c.server.format, body)
	case FramePing:
		c.sendPong(0)
	case FrameMarker:
		return c.echoMarker()
	}
	return nil
}

func (c *serverConnection) sendPong(id CallID) {
	if !c.pongQueued.Swap(true) {
		c.outbox.sendMessage(message{Header: Header{Type: FramePong, ID: id}, priority: true})
	}
}

func (c *serverConnection) openConnection(body payload) error {
	c.closeTimer.Stop()
	var request opening
	if err := c.server.format.Unmarshal(body.joinBlocks(), &request); err != nil {
		return NewMalformedError("cannot decode the open frame: %v", err)
	}
	shared := c.server.budgets.Forwarded
	c.clientVersion = request.Version
	if request.Hello == nil {
		if err := cmp.Or(c.peer.checkReplicationPermission(), checkVersion("the caller", request.Version, version.Oldest)); err != nil {
			return err
		}
		MarkReplicationConnection(c.peer.Conn)
	} else {
		shared = c.server.budgets.Clients
	}
	c.account = c.server.openAccount(shared, c.peer, c.transport.Close)
	c.incoming.account = c.account
	c.outbox.account.Store(c.account)
	if request.Hello != nil {
		if c.server.backend.Service == nil {
			return kv.NewError(kv.CodeInvalidRequest, "the server at this address serves no client sessions")
		}
		if err := c.server.AdmitClient(c.peer); err != nil {
			return err
		}
		request.Hello.Address = c.peer.Address
		session, err := c.server.backend.Service.Open(*request.Hello)
		if err != nil {
			c.server.ReleaseClient()
			return kv.ConvertError(err)
		}
		c.session = newServerSession(c, session)
		c.isGateway = request.Hello.Group == kv.GatewayGroup
		c.countOlderGateway(1)
		socket.MarkClient(c.peer.Conn)
		socket.DisableKeepAlive(c.peer.Conn)
	}
	c.opened = true
	network.MarkInUse(c.peer.Conn)
	if c.session != nil && c.session.flowSource != nil {
		// The first update comes at once with the client's Flow, and shares the packet.
		c.outbox.queueMessage(c.encodeAcceptance())
	} else {
		c.outbox.sendMessage(c.encodeAcceptance())
	}
	if c.session != nil {
		c.session.startUpdates()
	}
	return nil
}

// recordSent runs before the client can see sent, so the client never frees a slot first.
func (c *serverConnection) recordSent(sent message) {
	sent.charge.Release()
	if sent.Type == FrameReply || sent.Type == FrameSession {
		c.sentTick.Store(c.server.heartbeats.tickCount.Load())
	}
	switch sent.Type {
	case FrameReply, FrameError:
		c.usedSlots[sent.Method].Add(-sent.slotCount)
	case FrameSession:
		c.session.window.recordSent(sent.getSize())
	case FramePong:
		c.pongQueued.Store(false)
	case FrameMarker:
		c.queuedMarkerCount.Add(-1)
	}
}

// cancelWork cancels every call and refuses new ones. It reports whether it was the first to do so.
func (c *serverConnection) cancelWork() bool {
	c.mutex.Lock()
	calls, wasEnding := c.calls.takeCalls(), c.isEnding
	c.isEnding = true
	c.mutex.Unlock()
	for _, call := range calls {
		call.cancel()
	}
	return !wasEnding
}

// abortConnection tells the client the cause, and closes the transport after closeTimeout at the latest.
func (c *serverConnection) abortConnection(cause error) {
	if !c.cancelWork() {
		return
	}
	reason := *kv.ConvertError(cause)
	if errors.Is(cause, ErrMalformed) {
		reason.Code = kv.CodeInvalidRequest
	}
	reason.Message = reason.Message[:min(len(reason.Message), maxCloseMessageBytes)]
	last := encodeMessage(c.server.format, Header{Type: FrameClose}, &reason)
	last.priority = true
	c.outbox.sendMessage(last)
	c.closeTimer.Reset(closeTimeout)
}

// serverCall is a call whose handler has not returned.
type serverCall struct {
	connection *serverConnection
	header     Header
	body       payload
	ctx        context.Context
	cancel     context.CancelFunc
	startedAt  time.Time
	// charge is used only if the method isBudgeted.
	charge budget.Call
}

func (c *serverConnection) startCall(header Header, body payload) error {
	if method := &methods[header.Method]; c.usedSlots[header.Method].Add(countSlots(body.getSize())) > method.maxSlots {
		return kv.NewError(kv.CodeLimitExceeded, "%s calls in flight exceed the limit of %d slots", method.name, method.maxSlots)
	}
	if body.isDiscarded {
		reply := c.encodeReply(header, nil, errNoRoom)
		reply.slotCount, reply.charge = countSlots(body.getSize()), c.account.ChargeUnsent(budget.Requests, reply.getSize()+queuedOverheadBytes)
		c.outbox.sendMessage(reply)
		return nil
	}
	call := &serverCall{connection: c, header: header, body: body, startedAt: time.Now()}
	call.charge.Start(c.account, getCallCost(body.getSize()))
	call.ctx, call.cancel = context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls.findCall(header.ID) != nil {
		return NewMalformedError("call %d is already in flight", header.ID)
	}
	if c.isEnding {
		return nil
	}
	if c.calls.addCall(header.ID, call); header.Method.isUrgent() {
		c.server.workers.StartUrgentTask(call)
	} else {
		c.server.workers.StartTask(call)
	}
	return nil
}

func (c *serverConnection) cancelCall(id CallID) {
	c.mutex.Lock()
	call := c.calls.findCall(id)
	c.mutex.Unlock()
	if call != nil {
		call.cancel()
	}
}

// RunTask implements wakeup.Task.
func (call *serverCall) RunTask() {
	c, method := call.connection, &methods[call.header.Method]
	response, err := method.handle(call)
	c.mutex.Lock()
	c.calls.removeCall(call.header.ID)
	ending, hasOtherCalls := c.isEnding, !c.calls.isEmpty()
	c.mutex.Unlock()
	if err == nil {
		// Nothing awaits the response of a cancelled call, so it is not encoded.
		err = call.ctx.Err()
	}
	call.cancel()
	if errors.Is(err, ErrMalformed) {
		c.abortConnection(err)
	} else if !ending {
		reply := c.encodeReply(call.header, response, err)
		reply.priority, reply.slotCount = method.priority, countSlots(call.body.getSize())
		if call.header.Method.isBudgeted() {
			reply.charge = call.charge.Finish(reply.getSize() + queuedOverheadBytes)
		}
		if c.session != nil {
			c.session.queuePendingUpdate()
			if time.Since(call.startedAt) >= slowCallDuration {
				socket.DelayAcks(c.peer.Conn)
			}
		}
		if hasOtherCalls && !call.header.Method.isUrgent() {
			c.outbox.sendMessageInBatch(reply)
		} else {
			c.outbox.sendMessage(reply)
		}
	}
}

func (c *serverConnection) encodeReply(header Header, response any, err error) message {
	if err == nil {
		header.Type = FrameReply
		reply := encodeMessage(c.server.format, header, response)
		size := reply.getSize()
		if size <= MaxFragmentBytes || size+c.outbox.getQueuedBytes() <= maxReplyBytes {
			return reply
		}
		code := kv.CodeUnavailable
		if size > maxReplyBytes {
			code = kv.CodeLimitExceeded
		}
		err = kv.NewError(code, "a reply of %d bytes exceeds the connection's limit of %d unsent bytes", size, maxReplyBytes)
	}
	header.Type = FrameError
	return encodeMessage(c.server.format, header, c.convertError(err))
}
