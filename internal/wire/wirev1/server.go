package wirev1

import (
	"context"
	"net"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/accept"
	"github.com/zorvanne/cutover/internal/wire/drain"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

const (
	serviceName = "cutover.v1.Multiplexer"
	streamName  = "Connect"
	// maxReceiveBytes and minKeepaliveInterval are etcd's, and apply to every service.
	maxReceiveBytes      = grpcbudget.MaxMessageBytes
	minKeepaliveInterval = 5 * time.Second
	// grpcWindowBytes is static, because a dynamic window costs a ping and its answer for each message.
	grpcWindowBytes = 4 << 20
	// grpcStreamWindowBytes is what a client can send to a handler that is not reading.
	// grpc-go extends it to the whole of a message that is being read.
	grpcStreamWindowBytes = 64 << 10
	// grpcReadBufferBytes is held by each connection for its whole life.
	grpcReadBufferBytes = 4 << 10
)

// Serve serves gRPC on listener until ctx ends, and passes the Connect streams to server.
// register, if set, adds other services. table, if set, holds the connections of stock gRPC clients.
func Serve(ctx context.Context, listener net.Listener, server *mux.Server, register func(*grpc.Server), table *drain.Table) error {
	if table == nil {
		table = &drain.Table{}
	}
	grpcServer := table.NewServer(func(options ...grpc.ServerOption) *grpc.Server { return newGRPCServer(server, register, options) })
	return accept.Router{NewTransport: newServerTransport, Multiplexer: server, GRPC: grpcServer, GRPCLoad: &table.Load}.Serve(ctx, listener)
}

func newGRPCServer(server *mux.Server, register func(*grpc.Server), options []grpc.ServerOption) *grpc.Server {
	grpcServer := grpc.NewServer(append(options,
		grpc.ForceServerCodecV2(batchCodec{grpcbudget.NewCodec()}),
		grpc.MaxRecvMsgSize(maxReceiveBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minKeepaliveInterval}),
		grpc.StaticStreamWindowSize(grpcStreamWindowBytes),
		grpc.StaticConnWindowSize(grpcWindowBytes),
		grpc.ReadBufferSize(grpcReadBufferBytes),
		grpc.MaxConcurrentStreams(grpcbudget.MaxStreamCount),
		grpc.WaitForHandlers(true),
	)...)
	grpcServer.RegisterService(&grpc.ServiceDesc{
		ServiceName: serviceName,
		HandlerType: (*any)(nil),
		Streams:     []grpc.StreamDesc{{StreamName: streamName, Handler: serveStream, ServerStreams: true, ClientStreams: true}},
	}, server)
	if register != nil {
		register(grpcServer)
	}
	return grpcServer
}

// newServerTransport returns nil unless the connection starts with clientOpening.
func newServerTransport(conn net.Conn, reader *socket.Reader) (mux.Transport, error) {
	if isDirect, err := reader.HasPrefix(clientOpening); !isDirect {
		return nil, err
	}
	reader.Discard(len(http2.ClientPreface))
	return newDirectTransport(conn, reader, serverOpening), nil
}
