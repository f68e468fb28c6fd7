package wirev2

import (
	"context"
	"net"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/accept"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

// Serve passes the connections of listener to server until ctx ends. It refuses a gRPC
// client with a gRPC status, so that stock etcd clients show the cause too.
func Serve(ctx context.Context, listener net.Listener, server *mux.Server) error {
	refuser := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return status.Errorf(codes.FailedPrecondition, "the server at %s speaks protocol v2; this client speaks gRPC (protocol v1)", listener.Addr())
	}))
	return accept.Router{NewTransport: newServerTransport, Multiplexer: server, GRPC: refuser, GRPCLoad: new(grpcbudget.ServerLoad)}.Serve(ctx, listener)
}

func newServerTransport(conn net.Conn, reader *socket.Reader) (mux.Transport, error) {
	if isGRPC, err := reader.HasPrefix(http2.ClientPreface); isGRPC || err != nil {
		return nil, err
	}
	return newTransport(conn, reader), nil
}
