package wireserver

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/wire/accept"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/internal/wire/wirev2"
)

// serveV2 passes the connections of listener to server until ctx ends. It refuses a gRPC
// client with a gRPC status, so that stock etcd clients show the cause too.
func serveV2(ctx context.Context, listener net.Listener, server *muxserver.Server) error {
	refuser := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return status.Errorf(codes.FailedPrecondition, "the server at %s speaks protocol v2; this client speaks gRPC (protocol v1)", listener.Addr())
	}))
	return accept.Router{NewTransport: wirev2.NewServerTransport, Multiplexer: server, GRPC: refuser, GRPCLoad: new(grpcbudget.ServerLoad)}.Serve(ctx, listener)
}
