package wireserver

import (
	"context"
	"net"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/accept"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/internal/wire/wirev2"
)

// serveV2 passes the connections of listener to server until ctx ends. It refuses a gRPC
// client with a gRPC status, so that stock etcd clients show the cause too.
func serveV2(ctx context.Context, listener net.Listener, server *muxserver.Server) error {
	refuser := grpcserver.New()
	defer refuser.Close()
	refuser.UnknownMethodError = status.Errorf(codes.FailedPrecondition,
		"the server at %s speaks protocol v2; this client speaks gRPC (protocol v1)", listener.Addr())
	refuser.HTTPHandler = http.HandlerFunc(func(output http.ResponseWriter, _ *http.Request) {
		grpcserver.WriteHTTPError(output, http.StatusBadRequest, status.Errorf(codes.FailedPrecondition,
			"the server at %s speaks protocol v2; only v1 nodes and gateways serve etcd's API", listener.Addr()))
	})
	return accept.Router{
		NewTransport: wirev2.NewServerTransport, Multiplexer: server,
		ServeStock: func(ctx context.Context, conn net.Conn, _ muxserver.Peer, account *budget.Account) {
			refuser.NewConnection(ctx, conn, account, grpcserver.Interceptors{}).Serve()
		},
	}.Serve(ctx, listener)
}
