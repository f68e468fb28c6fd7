package etcdapi_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
	"github.com/zorvanne/cutover/test/testsupport"
)

var bidirectional = &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}

// connectAsProxy returns a connection on which a stream that is not read blocks after 64 KiB, and blocks no other.
func (f budgetFixture) connectAsProxy() *fixture {
	return connectClient(f.t, f.Endpoints()[0], grpc.WithStaticStreamWindowSize(1<<16))
}

func (f budgetFixture) waitUntilUsed(kind budget.Kind, size int) {
	testsupport.WaitUntil(f.t, testTimeout, "the unread streams hold the share", func() bool {
		return f.budget.GetUsage().Used[kind] >= int64(size)
	})
}

func (f *fixture) startUnreadRange(request *pb.RangeRequest) grpc.ClientStream {
	return f.startUnreadCall(pb.KV_Range_FullMethodName, request)
}

func (f *fixture) startUnreadCall(method string, request any) grpc.ClientStream {
	stream, err := f.ActiveConnection().NewStream(f.ctx, bidirectional, method, grpc.MaxCallRecvMsgSize(poolBytes))
	testsupport.RequireNoError(f.t, err)
	testsupport.RequireNoError(f.t, stream.SendMsg(request))
	_, err = stream.Header()
	testsupport.RequireNoError(f.t, err)
	return stream
}

func TestUnreadWatchStreamsDoNotStallAnotherOfTheirConnection(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	proxy := f.connectAsProxy()
	var paused rawWatch
	for range 4 {
		paused = proxy.openRawWatch(proxy.ctx)
		paused.createWatch(&pb.WatchCreateRequest{Key: []byte("bulk")})
	}
	running := proxy.openRawWatch(proxy.ctx)
	running.createWatch(&pb.WatchCreateRequest{Key: []byte("config")})
	for range 4 {
		f.put("bulk", largeValue)
	}
	f.waitUntilUsed(budget.Updates, len(largeValue))
	f.put("config", "value")
	requireEqual(t, "event count", len(running.receiveResponse().Events), 1)
}

func TestUnreadReplyIsResetOnlyForAReadThatCannotPassIt(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	const valueCount = 4
	for index := range valueCount {
		f.put(fmt.Sprint("key", index), largeValue)
	}
	proxy := f.connectAsProxy()
	unread := proxy.startUnreadRange(&pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez")})
	requireEqual(t, "value size", len(proxy.get("key0").Kvs[0].Value), len(largeValue))
	requireEqual(t, "reset count after a small read", f.budget.GetUsage().EvictedCount, 0)
	requireEqual(t, "key count", len(proxy.get("key", clientv3.WithPrefix()).Kvs), valueCount)
	requireEqual(t, "code of the unread stream", status.Code(unread.RecvMsg(&pb.RangeResponse{})), codes.Internal)
}

// The npm package sends a write again after a reset.
func TestUnreadReplyOfAWriteIsNotResetForAnotherStream(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	for index := range 4 {
		f.put(fmt.Sprint("key", index), largeValue)
	}
	proxy, all := f.connectAsProxy(), &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez")}
	unread := proxy.startUnreadCall(pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("written")}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: all}},
	}})
	ctx, cancel := context.WithTimeout(proxy.ctx, 5*time.Second)
	defer cancel()
	if _, err := proxy.Get(ctx, "key", clientv3.WithPrefix()); err == nil {
		t.Error("a large read has passed the unread reply")
	}
	testsupport.RequireNoError(t, unread.RecvMsg(&pb.TxnResponse{}))
}

func TestShortPoolResetsAStalledStreamAndKeepsItsConnection(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	const valueCount = 12
	for index := range valueCount {
		f.put(fmt.Sprint("key", index), largeValue)
	}
	proxy := f.connectAsProxy()
	running := proxy.openRawWatch(proxy.ctx)
	running.createWatch(&pb.WatchCreateRequest{Key: []byte("config")})
	proxy.startUnreadRange(&pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez")})
	requireEqual(t, "key count", len(f.get("key", clientv3.WithPrefix()).Kvs), valueCount)
	f.put("config", "value")
	requireEqual(t, "event count", len(running.receiveResponse().Events), 1)
}

// openLibraryStream returns once the server has refused the stream's first message. It awaits the client's close.
func openLibraryStream(ctx context.Context, t *testing.T, connection *grpc.ClientConn) grpc.ClientStream {
	stream, err := connection.NewStream(ctx, bidirectional, "/"+wirev1.ServiceName+"/"+wirev1.StreamName)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, stream.SendMsg(wrapperspb.Int64(1)))
	testsupport.RequireNoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
	return stream
}

func TestLibrarySessionLeavesTheEtcdClientsOfItsConnection(t *testing.T) {
	t.Parallel()
	address, table := serveWithTable(t, startNode(t))
	proxy := connectClient(t, address)
	waitForCount := func(expected int) {
		testsupport.WaitUntil(t, testTimeout, fmt.Sprint("the status lists ", expected, " clients"), func() bool {
			var listed replication.Status
			table.FillStatus(&listed)
			return len(listed.UnmanagedClients) == expected
		})
	}
	stream := openLibraryStream(proxy.ctx, t, proxy.ActiveConnection())
	waitForCount(0)
	running := proxy.openRawWatch(proxy.ctx)
	running.createWatch(&pb.WatchCreateRequest{Key: []byte("key")})
	waitForCount(1)
	testsupport.RequireNoError(t, stream.CloseSend())
	for err := error(nil); err == nil; {
		err = stream.RecvMsg(&wrapperspb.BytesValue{})
	}
	proxy.put("key", "value")
	requireEqual(t, "event count", len(running.receiveResponse().Events), 1)
}
