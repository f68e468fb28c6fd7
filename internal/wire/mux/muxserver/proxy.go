package muxserver

import (
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// Standby connections must never cause a refusal of another, so they leave 1/standbyReserveDivisor of the limit unused.
// Other connections evict them only from 1/evictionReserveDivisor on: while a failed gateway's clients dial, the rest
// of them are about to activate theirs. See journal/standby-connections.md.
const standbyReserveDivisor, evictionReserveDivisor = 16, 32

// Proxy carries the sessions of clients to nodes. A gateway has one.
type Proxy interface {
	// OpenClient takes a client's connection, and returns the state for its FrameAccept. It must send nothing before
	// Start.
	OpenClient(connection ProxyConnection) (ProxyClient, *mux.GatewayState, error)
	// EvictStandby closes one standby connection, if there is any.
	EvictStandby()
	CountStandbys() int64
}

// ProxyConnection is what a Proxy uses of a connection. The server handles its pings and markers, and checks its
// frames.
type ProxyConnection struct {
	Peer    Peer
	Outbox  *mux.Outbox
	Account *budget.Account
	// Close ends the connection. It may be called more than once, from any goroutine.
	Close func()
	// IsStandby is mux.Opening.IsStandby.
	IsStandby bool
}

// ProxyClient receives the messages of a connection's sessions. The read loop calls its methods, which must not block.
type ProxyClient interface {
	// Start follows the FrameAccept.
	Start()
	// AdmitMessage is mux.ReadHooks.Admit.
	AdmitMessage(header mux.Header, size int) (mux.TransferMeter, bool)
	// HandleMessage returns an error if the connection must end.
	HandleMessage(header mux.Header, body mux.Payload) error
	// Close is the last call.
	Close()
}

func (c *connection) openProxyClient(isStandby bool) (*mux.GatewayState, error) {
	server, peer := c.server, c.root.peer
	if server.backend.Proxy == nil {
		return nil, kv.NewError(kv.CodeIncompatible, "the server at this address is no gateway for library sessions")
	}
	// A node takes only a client's identity from a gateway.
	if role := peer.Identity.Role; role != "" && role != security.RoleClient {
		return nil, kv.NewError(kv.CodePermissionDenied,
			"%s is not permitted to open sessions through a gateway; only a client is", peer.Identity)
	}
	switch freeCount := server.maxClientCount - server.clientCount.Load(); {
	case isStandby && freeCount <= server.maxClientCount/standbyReserveDivisor:
		return nil, kv.NewError(kv.CodeLimitExceeded,
			"the gateway accepts no standby connection in the last 1/%d of its limit of %d connections",
			standbyReserveDivisor, server.maxClientCount)
	case freeCount <= server.maxClientCount/evictionReserveDivisor:
		server.backend.Proxy.EvictStandby()
	}
	if err := server.AdmitClient(peer); err != nil {
		return nil, err
	}
	c.root.account = server.openAccount(server.budgets.Clients, peer, c.transport.Close)
	client, state, err := server.backend.Proxy.OpenClient(ProxyConnection{
		peer, &c.outbox, c.root.account, c.transport.Close, isStandby,
	})
	if err != nil {
		server.ReleaseClient()
		return nil, err
	}
	c.proxyClient = client
	socket.MarkClient(peer.Conn)
	socket.DisableKeepAlive(peer.Conn)
	return state, nil
}
