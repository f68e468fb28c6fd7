package orchestrator

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const auditPath = "/v1/audit"

type connectionKey struct{}

func storeConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, conn)
}

// authorizeOrder returns who sent request, or an error unless that is an operator or the API is plaintext.
func authorizeOrder(request *http.Request) (core.Origin, error) {
	origin := core.Origin{Time: time.Now().UTC(), Address: request.RemoteAddr}
	caller, err := security.GetPeer(request.Context().Value(connectionKey{}).(net.Conn))
	if err != nil || caller.Role == "" {
		return origin, err
	}
	origin.Identity = caller.String()
	return origin, caller.Check(security.Identity{Role: security.RoleOperator})
}

func (s *server) handleAudit(writer http.ResponseWriter, request *http.Request) {
	records := s.log.getSnapshot().Sites[request.URL.Query().Get("site")].Audit
	writeJSON(writer, http.StatusOK, append([]core.AuditRecord{}, records...))
}
