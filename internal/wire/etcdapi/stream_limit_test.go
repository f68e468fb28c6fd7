package etcdapi_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// serveWithStreamLimit returns the server's address.
func serveWithStreamLimit(t *testing.T, service kv.Service, maxStreamCount int64) string {
	listener := listenOnLoopback(t)
	backend := wireserver.Backend{RegisterGRPC: func(server grpc.ServiceRegistrar) {
		server.(*grpcserver.Server).MaxStreamCount = maxStreamCount
		etcdapi.Register(server, service, newMember())
	}}
	runUntilCleanup(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V1, listener, backend) })
	return listener.Addr().String()
}

func TestStreamLimitLeavesEachConnectionItsFirstStreams(t *testing.T) {
	t.Parallel()
	const maxStreamCount, reservedCount = 10, 4
	address := serveWithStreamLimit(t, startNode(t), maxStreamCount)
	countAccepted := func(ctx context.Context, client *fixture) (count int) {
		for ; count <= maxStreamCount; count++ {
			stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
			testsupport.RequireNoError(t, err)
			// Recv has the error of a stream that was refused.
			_ = stream.Send(&pb.WatchRequest{
				RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}},
			})
			if _, err := stream.Recv(); err != nil {
				requireEqual(t, "the code of the refusal", status.Code(err), codes.Unavailable)
				break
			}
		}
		return count
	}
	first, second := connectClient(t, address), connectClient(t, address)
	ctx, cancel := context.WithCancel(first.ctx)
	defer cancel()
	requireEqual(t, "the first client's streams", countAccepted(ctx, first), maxStreamCount)
	requireEqual(t, "the second client's streams", countAccepted(second.ctx, second), reservedCount)
	cancel()
	testsupport.WaitUntil(t, testTimeout, "the closed streams make room",
		func() bool { return countAccepted(second.ctx, second) > 0 })
}

func TestClientThatStallsInsideRequestsTakesNoSlotsFromOthers(t *testing.T) {
	t.Parallel()
	const stalledCount, callCount = 1100, 20
	var runningCount atomic.Int64
	address := serveWithStreamLimit(t, &failingService{getError: func(ctx context.Context) error {
		runningCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}}, 0)
	conn, err := net.Dial("tcp", address)
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	output := bytes.NewBufferString(http2.ClientPreface)
	var block bytes.Buffer
	framer, encoder := http2.NewFramer(output, conn), hpack.NewEncoder(&block)
	_ = framer.WriteSettings()
	for index := range uint32(stalledCount) {
		block.Reset()
		for field := range slices.Chunk([]string{
			":method", "POST", ":scheme", "http", ":authority", "node", ":path", pb.KV_Put_FullMethodName,
			"content-type", "application/grpc",
		}, 2) {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true,
		})
		_ = framer.WriteData(2*index+1, false, []byte{0, 0, 0, 0, 100})
	}
	_ = framer.WritePing(false, [8]byte{1})
	_, err = io.Copy(conn, output)
	testsupport.RequireNoError(t, err)
	for hasPong := false; !hasPong; {
		frame, err := framer.ReadFrame()
		testsupport.RequireNoError(t, err)
		hasPong = frame.Header().Type == http2.FramePing && frame.Header().Flags.Has(http2.FlagPingAck)
	}

	other := connectClient(t, address)
	ctx, cancel := context.WithCancel(other.ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for range callCount {
		calls.Go(func() { _, _ = other.Put(ctx, "key", "value") })
	}
	testsupport.WaitUntil(t, testTimeout, "all calls of the other client run at once",
		func() bool { return runningCount.Load() >= callCount })
}
