package proxy

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/kv"
)

// messageOverheadBytes is charged for each message in a queue, and callOverheadBytes for each call until its reply.
const messageOverheadBytes, callOverheadBytes = 256, 384

// client is the connection of one library client. It implements muxserver.ProxyClient, and has no goroutine or timer.
type client struct {
	proxy      *Proxy
	connection muxserver.ProxyConnection
	heartbeat  muxserver.Heartbeat

	isStarted, isFlushScheduled, isLeaving, shouldMove atomic.Bool
	// isStateRequested is true from the client's FrameState until the answer is queued.
	isStandby, isStateRequested atomic.Bool
	// needsHeartbeat makes the next flush send something.
	needsHeartbeat atomic.Bool
	// isStateQueued is true while a FrameState is in the outbox. Whoever sets it may change the next three fields.
	isStateQueued  atomic.Bool
	sentState      atomic.Pointer[mux.GatewayState]
	wasToldToLeave atomic.Bool
	wasToldToMove  atomic.Bool

	mutex sync.Mutex
	// sessions holds each one until its node has ended it, so a client cannot fill a link with sessions that are
	// closing.
	sessions []*session
}

func newClient(p *Proxy, connection muxserver.ProxyConnection) *client {
	c := &client{proxy: p, connection: connection}
	c.heartbeat.Sender = c
	c.isStandby.Store(connection.IsStandby)
	c.sentState.Store(p.state.Load())
	return c
}

// Start implements muxserver.ProxyClient.
func (c *client) Start() {
	// The handshakes of a failed gateway's clients may need more descriptors than standby connections leave.
	network.SetReplaceable(c.connection.Peer.Conn, c.connection.IsStandby)
	c.isStarted.Store(true)
	c.proxy.heartbeats.RecordActivity(&c.heartbeat)
	c.proxy.heartbeats.SetActive(&c.heartbeat, true)
}

// Close implements muxserver.ProxyClient.
func (c *client) Close() {
	c.proxy.heartbeats.SetActive(&c.heartbeat, false)
	c.mutex.Lock()
	sessions := slices.Clone(c.sessions)
	c.mutex.Unlock()
	for _, s := range sessions {
		s.close()
	}
	c.proxy.removeClient(c)
}

func getIncomingCost(header mux.Header, size int) int64 {
	if header.Type == mux.FrameRequest {
		size += callOverheadBytes
	}
	return int64(size + messageOverheadBytes)
}

// AdmitMessage implements muxserver.ProxyClient. As on a node, only a request that is no renewal can be refused.
func (c *client) AdmitMessage(header mux.Header, size int) (mux.TransferMeter, bool) {
	account, cost := c.connection.Account, getIncomingCost(header, size)
	if header.Type == mux.FrameRequest && header.Method != mux.MethodRenew {
		return account, account.TryReserve(budget.Requests, cost)
	}
	account.Charge(budget.Requests, cost)
	return account, true
}

// HandleMessage implements muxserver.ProxyClient. A session's messages can cross its FrameClose, and are then dropped.
func (c *client) HandleMessage(header mux.Header, body mux.Payload) (err error) {
	if header.Type == mux.FrameState {
		c.isStateRequested.Store(true)
		c.scheduleFlush(false)
		return nil
	}
	isRelayed := false
	switch s := c.findSession(header.Session); {
	case header.Type == mux.FrameOpen && s != nil:
		err = mux.NewMalformedError("session %d is already open", header.Session)
	case header.Type == mux.FrameOpen:
		c.openSession(header.Session, body)
	case s == nil && header.Type == mux.FrameClose:
	case s == nil:
		// The session's FrameClose may still be queued.
		c.scheduleFlush(false)
	case header.Type == mux.FrameClose:
		s.close()
	default:
		isRelayed, err = s.handleClientMessage(header, body)
	}
	if !isRelayed && !body.IsDiscarded() {
		c.connection.Account.Release(budget.Requests, getIncomingCost(header, body.GetSize()))
	}
	return err
}

func (c *client) findSession(id mux.SessionID) *session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		if s.id == id {
			return s
		}
	}
	return nil
}

func (c *client) openSession(id mux.SessionID, body mux.Payload) {
	if c.isStandby.Load() {
		c.activate()
	}
	if err := c.addSession(id, body); err != nil {
		c.proxy.counters.refusedSessionCount.Add(1)
		c.queueClose(id, kv.ConvertError(err))
		c.scheduleFlush(false)
	}
}

func (c *client) addSession(id mux.SessionID, body mux.Payload) error {
	var opening mux.Opening
	err := mux.GatewayFormat.Unmarshal(body.JoinBlocks(), &opening)
	switch {
	case err != nil || opening.Hello == nil || opening.Target == nil:
		return kv.NewError(kv.CodeInvalidRequest,
			"the open frame of session %d is invalid, or lacks its Hello or Target", id)
	case opening.Hello.Identity != "" || opening.Hello.IsMonitor:
		return kv.NewError(kv.CodePermissionDenied,
			"a client is not permitted to set Hello.Identity or Hello.IsMonitor")
	}
	if err := mux.CheckVersion("the caller", opening.Version, version.Oldest); err != nil {
		return err
	}
	connected, err := c.proxy.findLink(*opening.Target)
	if err != nil {
		return err
	}
	opening.Hello.Identity, opening.Hello.Address = c.connection.Peer.Identity.String(), c.connection.Peer.Address
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.sessions) == mux.MaxGatewaySessionCount {
		return kv.NewError(kv.CodeLimitExceeded, "the connection has reached its limit of %d sessions",
			mux.MaxGatewaySessionCount)
	}
	s, err := openSession(c, id, connected, &opening)
	if err == nil {
		c.sessions = append(c.sessions, s)
	}
	return err
}

func (c *client) removeSession(ended *session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sessions = slices.DeleteFunc(c.sessions, func(s *session) bool { return s == ended })
}
