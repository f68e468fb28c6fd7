package etcdapi_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestStreamsThatStallInsideAMessageAreEvicted(t *testing.T) {
	t.Parallel()
	const sentBytes = 16 << 10
	f := serveWithBudget(t, startNode(t))
	conn, err := net.Dial("tcp", f.Endpoints()[0])
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	output := bytes.NewBufferString(http2.ClientPreface)
	var block bytes.Buffer
	framer, encoder, message := http2.NewFramer(output, nil), hpack.NewEncoder(&block), make([]byte, sentBytes)
	binary.BigEndian.PutUint32(message[1:], 2*sentBytes)
	_ = framer.WriteSettings()
	for index := range uint32(poolBytes / 4 / sentBytes) {
		block.Reset()
		for field := range slices.Chunk([]string{
			":method", "POST", ":scheme", "http", ":authority", "node", ":path", pb.Watch_Watch_FullMethodName,
			"content-type", "application/grpc",
		}, 2) {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true,
		})
		_ = framer.WriteData(2*index+1, false, message)
	}
	_, err = output.WriteTo(conn)
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, testTimeout, "the input is charged", func() bool {
		return f.budget.GetUsage().Used[budget.Requests] > poolBytes/4
	})
	other := f.budget.OpenAccount(func() {})
	other.Charge(budget.Requests, poolBytes/3)
	testsupport.WaitUntil(t, testTimeout, "the client is evicted", func() bool {
		return f.budget.GetUsage().EvictedCount == 1
	})
	other.Close()
	f.waitUntilUnused()
}

func TestMetadataIsChargedWhileItsStreamLasts(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(f.ctx, "first", largeValue, "second",
		largeValue))
	defer cancel()
	stream, err := pb.NewWatchClient(f.ActiveConnection()).Watch(ctx)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t,
		stream.Send(&pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}},
		}))
	_, err = stream.Recv()
	testsupport.RequireNoError(t, err)
	if used := f.budget.GetUsage().Used[budget.Requests]; used < int64(len(largeValue)) {
		t.Errorf("%d bytes are in use for %d bytes of metadata", used, 2*len(largeValue))
	}
	cancel()
	f.waitUntilUnused()
}

func TestRequestIsNotDecodedWithoutRoomForItsStructs(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	for compareCount, expected := range map[int]error{
		1000: rpctypes.ErrGRPCTooManyOps, 500_000: rpctypes.ErrGRPCRequestTooManyRequests,
	} {
		_, err := pb.NewKVClient(f.ActiveConnection()).Txn(f.ctx,
			&pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{}}, compareCount)})
		requireEqual(t, "error", status.Convert(err).Message(), status.Convert(expected).Message())
	}
	f.waitUntilUnused()
}
