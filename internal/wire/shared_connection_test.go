package wire_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestRefusedStreamTakesNoInputOfOtherCalls(t *testing.T) {
	server := startServer(t, codec.V1, wireserver.Backend{RegisterGRPC: func(server grpc.ServiceRegistrar) {
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	}})
	client, err := grpc.NewClient("passthrough:///"+server.address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	testsupport.RequireNoError(t, err)
	defer client.Close()
	ctx := newContext(t)
	stream, err := client.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true},
		"/cutover.v1.Multiplexer/Connect")
	testsupport.RequireNoError(t, err)
	// Field 1 of a Batch is not an integer. The second message arrives while the server discards input.
	for range 2 {
		testsupport.RequireNoError(t, stream.SendMsg(wrapperspb.Int64(1)))
	}
	testsupport.RequireNoError(t, stream.RecvMsg(&emptypb.Empty{}))
	for range 200 {
		_, err := grpc_health_v1.NewHealthClient(client).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		testsupport.RequireNoError(t, err)
	}
}
