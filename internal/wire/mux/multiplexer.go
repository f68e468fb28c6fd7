package mux

import (
	"context"
	"math"
	"sync"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

// Multiplexer is the dialing side of a connection that carries many sessions. Each has its own Hello, slots, windows
// and end. They get no heartbeats: the connection's pings detect silence for all. It is safe for concurrent use.
type Multiplexer struct {
	connection connection

	mutex sync.Mutex
	// sessions holds each one until the server's FrameClose. It is nil once the connection has ended.
	sessions      map[SessionID]*Client
	lastSessionID SessionID
}

// OpenMultiplexer is Open for a multiplexed connection. A server that has none gives kv.CodeIncompatible.
func OpenMultiplexer(ctx context.Context, format codec.Format, transport Transport, address string) (*Multiplexer, error) {
	m := &Multiplexer{sessions: map[SessionID]*Client{}}
	c := &m.connection
	c.format, c.transport, c.address, c.multiplexer = format, transport, address, m
	if err := c.performHandshake(ctx, nil); err != nil {
		return nil, err
	}
	return m, nil
}

// OpenSession starts a session for a client whose build has clientVersion. It does not wait for the server, so
// requests can follow in the same packet. If the server refuses the session, Receive returns the cause.
func (m *Multiplexer) OpenSession(hello kv.Hello, clientVersion version.Number) (*Client, error) {
	c := &m.connection
	opening := EncodeMessage(c.format, Header{Type: FrameOpen}, &Opening{Hello: &hello, Version: clientVersion})
	if size := uint64(opening.GetSize()); size > MaxControlBytes {
		return nil, newTooLargeError("Hello", size, MaxControlBytes)
	}
	session, err := m.addSession()
	if err != nil {
		return nil, err
	}
	// Without priority, a renewal of the session could overtake it.
	opening.Session, opening.Priority = session.id, true
	c.outbox.SendMessageInBatch(opening)
	return session, nil
}

func (m *Multiplexer) addSession() (*Client, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sessions == nil {
		return nil, m.connection.root.getCallError()
	}
	if len(m.sessions) == MaxSessionCount || m.lastSessionID == math.MaxUint32 {
		return nil, kv.NewError(kv.CodeLimitExceeded,
			"the connection to %s has %d of at most %d sessions, and has used %d session ids; open another connection",
			m.connection.address, len(m.sessions), MaxSessionCount, m.lastSessionID)
	}
	m.lastSessionID++
	session := new(Client)
	session.initialize(&m.connection, m.lastSessionID, true)
	session.updateArrived.SetPool(&socket.Readers)
	m.sessions[session.id] = session
	return session, nil
}

// dispatchMessage drops the messages of a session that has ended.
func (m *Multiplexer) dispatchMessage(header Header, body Payload) {
	m.mutex.Lock()
	session := m.sessions[header.Session]
	if header.Type == FrameClose {
		delete(m.sessions, header.Session)
	}
	m.mutex.Unlock()
	if session == nil || session.Err() != nil {
		return
	}
	switch err := session.handleMessage(header, body); {
	case header.Type == FrameClose:
		session.endLocally(kv.ConvertError(err))
	case err != nil:
		session.fail(err)
	}
}

func (m *Multiplexer) endSessions(reason *kv.Error) {
	m.mutex.Lock()
	sessions := m.sessions
	m.sessions = nil
	m.mutex.Unlock()
	for _, session := range sessions {
		session.endLocally(reason)
	}
}

// Done returns a channel that is closed when the connection has ended.
func (m *Multiplexer) Done() <-chan struct{} { return m.connection.root.Done() }

// Err returns why the connection ended, as a *kv.Error, or nil if it has not.
func (m *Multiplexer) Err() error { return m.connection.root.Err() }

// Close ends the connection and all its sessions.
func (m *Multiplexer) Close() { m.connection.root.Close() }
