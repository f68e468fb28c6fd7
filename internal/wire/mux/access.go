package mux

import (
	"net"
	"slices"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/kv"
)

// permittedMethods lists what each role may call. A bridge, which carries the changes and the
// gateway's clients, may call everything. Which roles may connect at all is up to the listener.
var permittedMethods = map[security.Role][]Method{
	security.RoleClient:       {MethodDo, MethodRenew},
	security.RoleNode:         {MethodForward, MethodForwardRenew, MethodConfirm},
	security.RoleOrchestrator: {MethodGetStatus, MethodExecute, MethodScan},
	security.RoleOperator:     {MethodGetStatus, MethodInit},
	security.RoleMonitor:      {MethodGetStatus},
}

// Peer is the client of a connection.
type Peer struct {
	Address string
	// Conn is the connection under the transport, or nil.
	Conn net.Conn
	// Identity is zero on a plaintext listener, which permits everything.
	Identity security.Identity
}

func (p Peer) checkPermission(method Method) error {
	role := p.Identity.Role
	if role == "" || role == security.RoleBridge || slices.Contains(permittedMethods[role], method) {
		return nil
	}
	return kv.NewError(kv.CodePermissionDenied, "%s is not permitted to call %s", p.Identity, methods[method].name)
}

// checkReplicationPermission keeps clients from the connections without a session, which AdmitClient does not count.
func (p Peer) checkReplicationPermission() error {
	if p.Identity.Role == security.RoleClient {
		return kv.NewError(kv.CodePermissionDenied, "%s is not permitted to call the methods of a connection without a session", p.Identity)
	}
	return nil
}

// AdmitClient counts a session or a connection of a stock client, unless peer may not
// read and write keys or the server is full. After a nil result, call ReleaseClient.
func (s *Server) AdmitClient(peer Peer) error {
	if err := peer.checkPermission(MethodDo); err != nil {
		return err
	}
	if s.clientCount.Add(1) > s.maxClientCount {
		s.ReleaseClient()
		s.logRefusal()
		return kv.NewError(kv.CodeLimitExceeded, "the server has reached its limit of %d client connections", s.maxClientCount)
	}
	return nil
}

func (s *Server) logRefusal() {
	if refusedCount := s.refusedCount.Add(1); s.backend.Logger != nil {
		s.refusalLog.Do(func() {
			s.backend.Logger.Warn("refused a client at the connection limit; raise the descriptor limit", "limit", s.maxClientCount, "refused_count", refusedCount)
		})
	}
}

// ReleaseClient reverses AdmitClient.
func (s *Server) ReleaseClient() { s.clientCount.Add(-1) }
