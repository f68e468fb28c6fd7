package wireserver

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/zorvanne/cutover/internal/wire/accept"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
)

const (
	// minKeepaliveInterval is etcd's, and applies to every service.
	minKeepaliveInterval = 5 * time.Second
	// grpcWindowBytes is static, because a dynamic window costs a ping and its answer for each message.
	grpcWindowBytes = 4 << 20
	// grpcStreamWindowBytes is what a client can send to a handler that is not reading.
	// grpc-go extends it to the whole of a message that is being read.
	grpcStreamWindowBytes = 64 << 10
	// grpcReadBufferBytes is held by each connection for its whole life.
	grpcReadBufferBytes = 4 << 10
)

// serveV1 serves gRPC on listener until ctx ends, and passes the Connect streams to server.
// register, if set, adds other services. table, if set, holds the connections of stock gRPC clients.
func serveV1(ctx context.Context, listener net.Listener, server *muxserver.Server, register func(*grpc.Server), table *etcdconn.Table) error {
	if table == nil {
		table = &etcdconn.Table{}
	}
	grpcServer := table.NewServer(func(options ...grpc.ServerOption) *grpc.Server { return newGRPCServer(server, register, options) })
	return accept.Router{
		NewTransport: wirev1.NewServerTransport, Multiplexer: server, GRPC: grpcServer, GRPCLoad: new(grpcbudget.ServerLoad),
	}.Serve(ctx, listener)
}

func newGRPCServer(server *muxserver.Server, register func(*grpc.Server), options []grpc.ServerOption) *grpc.Server {
	grpcServer := grpc.NewServer(append(options,
		grpc.ForceServerCodecV2(batchCodec{grpcbudget.NewCodec()}),
		grpcbudget.AcceptGzip(),
		grpc.MaxRecvMsgSize(grpcbudget.MaxMessageBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minKeepaliveInterval}),
		grpc.StaticStreamWindowSize(grpcStreamWindowBytes),
		grpc.StaticConnWindowSize(grpcWindowBytes),
		grpc.ReadBufferSize(grpcReadBufferBytes),
		grpc.MaxConcurrentStreams(grpcbudget.MaxStreamCount),
		grpc.WaitForHandlers(true),
	)...)
	grpcServer.RegisterService(&grpc.ServiceDesc{
		ServiceName: wirev1.ServiceName,
		HandlerType: (*any)(nil),
		Streams:     []grpc.StreamDesc{{StreamName: wirev1.StreamName, Handler: serveStream, ServerStreams: true, ClientStreams: true}},
	}, server)
	if register != nil {
		register(grpcServer)
	}
	return grpcServer
}
