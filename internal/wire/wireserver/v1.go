package wireserver

import (
	"context"
	"net"

	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/accept"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/etcdhttp"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
)

// serveV1 serves gRPC on listener until ctx ends, and passes the Connect streams to server.
// register, if set, adds etcd's services, which get its JSON API too. table, if set, holds their connections.
func serveV1(
	ctx context.Context, listener net.Listener, server *muxserver.Server, register func(grpc.ServiceRegistrar),
	table *etcdconn.Table,
) error {
	if table == nil {
		table = &etcdconn.Table{}
	}
	stockServer := grpcserver.New()
	defer stockServer.Close()
	stockServer.RegisterService(&grpc.ServiceDesc{
		ServiceName: wirev1.ServiceName,
		Streams:     []grpc.StreamDesc{{StreamName: wirev1.StreamName, Handler: serveStream}},
	}, server)
	if register != nil {
		register(stockServer)
		stockServer.HTTPHandler = etcdhttp.NewHandler()
	}
	return accept.Router{
		NewTransport: wirev1.NewServerTransport, Multiplexer: server,
		ServeStock: func(ctx context.Context, conn net.Conn, peer muxserver.Peer, account *budget.Account) {
			table.ServeConnection(context.WithValue(ctx, peerKey{}, peer), stockServer, conn, peer.Identity, account)
		},
	}.Serve(ctx, listener)
}
