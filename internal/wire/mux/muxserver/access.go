package muxserver

import (
	"cmp"
	"net"
	"slices"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// permittedMethods lists what each role may call. A bridge, which carries the changes and the
// gateway's clients, may call everything. Which roles may connect at all is up to the listener:
// a node reaches only relays, and the gateways to which it forwards its clients.
var permittedMethods = map[security.Role][]mux.Method{
	security.RoleClient: {mux.MethodDo, mux.MethodRenew},
	// executeCommand limits a gateway's commands.
	security.RoleGateway: {mux.MethodDo, mux.MethodRenew, mux.MethodGetStatus, mux.MethodReadBackup, mux.MethodExecute},
	security.RoleNode: {
		mux.MethodForward, mux.MethodForwardRenew, mux.MethodForwardWrites, mux.MethodConfirm, mux.MethodDo,
		mux.MethodRenew, mux.MethodGetStatus,
	},
	security.RoleOrchestrator: {mux.MethodGetStatus, mux.MethodExecute, mux.MethodOverride, mux.MethodScan},
	security.RoleOperator: {
		mux.MethodGetStatus, mux.MethodInit, mux.MethodDeclare, mux.MethodChangeMembers, mux.MethodReadBackup,
		mux.MethodRestore, mux.MethodFreeze,
	},
	security.RoleMonitor: {mux.MethodGetStatus},
}

// Peer is the client of a connection.
type Peer struct {
	Address string
	// Conn is the connection under the transport, or nil.
	Conn net.Conn
	// Identity is zero on a plaintext listener, which permits everything.
	Identity security.Identity
	// isMigrationObserver is set by admitMigrationObserver.
	isMigrationObserver bool
}

func (p Peer) checkPermission(method mux.Method) error {
	role := p.Identity.Role
	if role == "" || role == security.RoleBridge || slices.Contains(permittedMethods[role], method) ||
		p.isMigrationObserver && method.NeedsSession() {
		return nil
	}
	return kv.NewError(kv.CodePermissionDenied, "%s is not permitted to call %s", p.Identity, method.GetName())
}

// checkReplicationPermission keeps clients from the connections without a session, which AdmitClient does not count.
func (p Peer) checkReplicationPermission() error {
	if p.Identity.Role == security.RoleClient {
		return kv.NewError(kv.CodePermissionDenied,
			"%s is not permitted to call the methods of a connection without a session", p.Identity)
	}
	return nil
}

func (p Peer) checkGatewayPermission(action string) error {
	if role := p.Identity.Role; role != "" && role != security.RoleGateway {
		return kv.NewError(kv.CodePermissionDenied, "%s is not permitted to %s; only a gateway is", p.Identity, action)
	}
	return nil
}

// identifyClient sets the Address and Identity of hello to those of p, unless p is a gateway that names its client.
// It moves the limits of that identity to the policy that it returns.
func (p Peer) identifyClient(hello *kv.Hello) (*access.Policy, error) {
	if hello.Identity == "" {
		hello.Identity = p.Identity.OmitLimits().String()
		if hello.Address == "" || !hello.IsMultiplexed {
			hello.Address = p.Address
		}
		return p.Identity.NewPolicy(), nil
	}
	if err := p.checkGatewayPermission("pass a client's identity"); err != nil {
		return nil, err
	}
	identity, err := security.ParseIdentity(hello.Identity)
	if err == nil {
		err = identity.Check(security.Identity{Role: security.RoleClient, Site: p.Identity.Site})
	}
	if err != nil {
		return nil, kv.NewError(kv.CodePermissionDenied, "the gateway at %s passed an invalid identity: %v", p.Address,
			err)
	}
	hello.Identity, hello.Address = identity.OmitLimits().String(), cmp.Or(hello.Address, p.Address)
	return identity.NewPolicy(), nil
}

// AdmitClient counts a connection with sessions or a connection of a stock client, unless peer may not
// read and write keys or the server is full. After a nil result, call ReleaseClient.
func (s *Server) AdmitClient(peer Peer) error {
	if err := peer.checkPermission(mux.MethodDo); err != nil {
		return err
	}
	// A gateway admits these roles only for their polls of an address that was a node's. They then try another.
	role := peer.Identity.Role
	if s.backend.Proxy != nil && (role == security.RoleGateway || role == security.RoleBridge) {
		return kv.NewError(kv.CodeUnavailable, "this address leads to a gateway, which shows %s only its status",
			peer.Identity)
	}
	if s.clientCount.Add(1) > s.maxClientCount {
		s.ReleaseClient()
		s.logRefusal()
		return kv.NewError(kv.CodeLimitExceeded, "the server has reached its limit of %d client connections",
			s.maxClientCount)
	}
	return nil
}

func (s *Server) logRefusal() {
	if refusedCount := s.refusedCount.Add(1); s.backend.Logger != nil {
		s.refusalLog.Do(func() {
			s.backend.Logger.Warn("refused a client at the connection limit; raise the descriptor limit", "limit",
				s.maxClientCount, "refused_count", refusedCount)
		})
	}
}

// ReleaseClient reverses AdmitClient.
func (s *Server) ReleaseClient() { s.clientCount.Add(-1) }
