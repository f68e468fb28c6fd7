package mux

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

// SessionHandler receives the messages of one session of a Multiplexer. Its methods must not block.
type SessionHandler interface {
	// HandleSessionMessage runs in the read loop.
	HandleSessionMessage(header Header, body Payload)
	// HandleSessionEnd follows the server's FrameClose or the connection's end. It may overlap the last message.
	HandleSessionEnd(reason *kv.Error)
}

// Multiplexer is the dialing side of a connection that carries many sessions. Each has its own Hello, slots, windows
// and end. They get no heartbeats: the connection detects idle timeouts for all. It is safe for concurrent use.
type Multiplexer struct {
	connection      connection
	maxSessionCount int
	// detector is unused in a Gateway, which gets heartbeats.
	detector idleDetector

	mutex sync.Mutex
	// sessions holds each one until the server's FrameClose. It is nil once the connection has ended.
	sessions      map[SessionID]SessionHandler
	lastSessionID SessionID
}

// OpenMultiplexer is Open for a multiplexed connection. A server that has none gives kv.CodeIncompatible.
// conn is the connection under transport.
func OpenMultiplexer(
	ctx context.Context, format codec.Format, transport Transport, conn net.Conn, address string,
) (*Multiplexer, error) {
	m, startedAt := new(Multiplexer), time.Now()
	if err := m.open(ctx, format, transport, address, MaxSessionCount); err != nil {
		return nil, err
	}
	m.detector.initialize(time.Now(), time.Since(startedAt))
	go m.runPings(conn)
	return m, nil
}

func (m *Multiplexer) open(
	ctx context.Context, format codec.Format, transport Transport, address string, maxSessionCount int,
) error {
	m.sessions, m.maxSessionCount = map[SessionID]SessionHandler{}, maxSessionCount
	c := &m.connection
	c.format, c.transport, c.address, c.multiplexer = format, transport, address, m
	return c.performHandshake(ctx, nil)
}

// OpenSession starts a session for a client whose build has clientVersion. It does not wait for the server, so
// requests can follow in the same packet. If the server refuses the session, Receive returns the cause.
func (m *Multiplexer) OpenSession(hello kv.Hello, clientVersion version.Number) (*Client, error) {
	return m.openClient(m.connection.format, &Opening{Hello: &hello, Version: clientVersion})
}

func (m *Multiplexer) openClient(format codec.Format, opening *Opening) (*Client, error) {
	session := new(Client)
	err := m.openSession(opening, session, func(id SessionID) {
		session.initialize(&m.connection, format, id, true)
		session.updateArrived.SetPool(&socket.Readers)
	})
	if err != nil {
		return nil, err
	}
	m.connection.outbox.Flush()
	return session, nil
}

// openSession queues the FrameOpen of a session. setID precedes the first call of handler.
func (m *Multiplexer) openSession(opening *Opening, handler SessionHandler, setID func(SessionID)) error {
	c := &m.connection
	message := EncodeMessage(c.format, Header{Type: FrameOpen}, opening)
	if size := uint64(message.GetSize()); size > MaxControlBytes {
		return newTooLargeError("Hello", size, MaxControlBytes)
	}
	id, err := m.addSession(handler, setID)
	if err != nil {
		return err
	}
	// Without priority, a renewal of the session could overtake it.
	message.Session, message.Priority = id, true
	c.outbox.QueueMessage(message)
	return nil
}

func (m *Multiplexer) addSession(handler SessionHandler, setID func(SessionID)) (SessionID, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sessions == nil {
		return 0, m.connection.root.getCallError()
	}
	if len(m.sessions) == m.maxSessionCount {
		return 0, kv.NewError(kv.CodeLimitExceeded, "the connection to %s has reached its limit of %d sessions",
			m.connection.address, m.maxSessionCount)
	}
	m.lastSessionID++
	for m.lastSessionID == 0 || m.sessions[m.lastSessionID] != nil {
		m.lastSessionID++
	}
	setID(m.lastSessionID)
	m.sessions[m.lastSessionID] = handler
	return m.lastSessionID, nil
}

// dispatchMessage drops the messages of a session that has ended.
func (m *Multiplexer) dispatchMessage(header Header, body Payload) {
	m.mutex.Lock()
	session := m.sessions[header.Session]
	if header.Type == FrameClose {
		delete(m.sessions, header.Session)
	}
	m.mutex.Unlock()
	switch {
	case session == nil:
	case header.Type == FrameClose:
		session.HandleSessionEnd(kv.ConvertError(m.connection.root.decodeError(body)))
	default:
		session.HandleSessionMessage(header, body)
	}
}

// HandleSessionMessage implements SessionHandler.
func (c *Client) HandleSessionMessage(header Header, body Payload) {
	if c.Err() != nil {
		return
	}
	if err := c.handleMessage(header, body); err != nil {
		c.fail(err)
	}
}

// HandleSessionEnd implements SessionHandler.
func (c *Client) HandleSessionEnd(reason *kv.Error) { c.endLocally(reason) }

func (m *Multiplexer) listSessions() []SessionHandler {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.sessions))
}

func (m *Multiplexer) endSessions(reason *kv.Error) {
	m.mutex.Lock()
	sessions := m.sessions
	m.sessions = nil
	m.mutex.Unlock()
	for _, session := range sessions {
		session.HandleSessionEnd(reason)
	}
}

// Done returns a channel that is closed when the connection has ended.
func (m *Multiplexer) Done() <-chan struct{} { return m.connection.root.Done() }

// GetLastArrival returns when the latest bytes arrived from the server.
func (m *Multiplexer) GetLastArrival() time.Time { return m.connection.root.GetLastArrival() }

// Err returns why the connection ended, as a *kv.Error, or nil if it has not.
func (m *Multiplexer) Err() error { return m.connection.root.Err() }

// Close ends the connection and all its sessions.
func (m *Multiplexer) Close() { m.connection.root.Close() }
