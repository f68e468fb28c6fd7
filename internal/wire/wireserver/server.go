// Package wireserver serves kv.Service and replication.Endpoint in either protocol version.
package wireserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/kv"
)

// Backend is what a listener serves. Any field may be nil; its calls then get kv.CodeInvalidRequest.
type Backend struct {
	Service  kv.Service
	Endpoint replication.Endpoint
	// Relay is used if Endpoint is nil.
	Relay replication.Relay
	// Proxy makes a v1 listener a gateway for library sessions.
	Proxy muxserver.Proxy
	// RegisterGRPC adds services to the gRPC server. Only v1 calls it.
	RegisterGRPC func(grpc.ServiceRegistrar)
	// EtcdClients holds the connections of those services' clients.
	EtcdClients *etcdconn.Table
	// Status replaces Endpoint for GetStatus.
	Status muxserver.StatusFunc
	// GetRequiredVersion returns the lowest version of a build that may carry the cluster's changes and requests.
	GetRequiredVersion func() version.Number
	// HasLink, if set, reports whether a bridge can pass on the requests of another cluster.
	HasLink func() bool
	// OlderGatewayCount counts the open sessions of gateways with an older build.
	OlderGatewayCount *atomic.Int64
	// Logger gets the refusals at the limit of client connections, and the evictions.
	Logger *slog.Logger
	// Budgets is budget.ProcessSet if nil.
	Budgets *budget.Set
}

// Serve serves backend on listener, and returns nil when ctx ends. By then it has
// closed the listener and the connections, and every call to backend has returned.
func Serve(ctx context.Context, format codec.Format, listener net.Listener, backend Backend) error {
	server := muxserver.NewServer(format, muxserver.Backend{
		Service: backend.Service, Endpoint: backend.Endpoint, Relay: backend.Relay, Status: backend.Status,
		Logger: backend.Logger, Budgets: backend.Budgets,
		GetRequiredVersion: backend.GetRequiredVersion, OlderGatewayCount: backend.OlderGatewayCount,
		HasLink: backend.HasLink,
		Proxy:   backend.Proxy,
	})
	defer server.Close()
	switch format {
	case codec.V1:
		return serveV1(ctx, listener, server, backend.RegisterGRPC, backend.EtcdClients)
	case codec.V2:
		return serveV2(ctx, listener, server)
	}
	_ = listener.Close()
	return fmt.Errorf("cannot serve unknown protocol version %d", uint8(format))
}
