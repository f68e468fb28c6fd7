package orchestrator

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/zorvanne/cutover/internal/consensus"
)

const declarationsPath = "/v1/declarations"

// handleDeclaration needs no leader, because it serves a replica that cannot join.
func (s *server) handleDeclaration(writer http.ResponseWriter, request *http.Request) {
	origin, err := authorizeOrder(request)
	if err != nil {
		s.config.Logger.Warn("refused a declaration", "identity", origin.Identity, "client", origin.Address)
		writeError(writer, http.StatusForbidden, "only an operator may declare a member destroyed: %v", err)
		return
	}
	var declaration consensus.Declaration
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes)).Decode(&declaration); err !=
		nil {
		writeError(writer, http.StatusBadRequest, "invalid declaration: %v", err)
		return
	}
	s.config.Logger.Info("received a declaration",
		"members", declaration.Members, "identity", origin.Identity, "client", origin.Address)
	if err := s.node.DeclareDestroyed(request.Context(), declaration); err != nil {
		writeError(writer, http.StatusConflict, "%v", err)
		return
	}
	writeJSON(writer, http.StatusOK, struct{}{})
}

// GetReplica asks the replica at address once.
func (c *Client) GetReplica(ctx context.Context, address string) (replica Replica, err error) {
	err = c.callReplica(ctx, address, replicaPath, nil, &replica)
	return replica, err
}

// DeclareDestroyed calls consensus.Node.DeclareDestroyed on the replica at address. Only ctx bounds it,
// because that replica's polls of an unresponsive member outlast requestTimeout.
func (c *Client) DeclareDestroyed(ctx context.Context, address string, declaration consensus.Declaration) error {
	unbounded := &Client{http: &http.Client{Transport: c.http.Transport}}
	return unbounded.callReplica(ctx, address, declarationsPath, declaration, &struct{}{})
}
