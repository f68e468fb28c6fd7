package etcdapi_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// connectRaw returns a connection without the interceptors of clientv3.
func connectRaw(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient(address,
		append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// revisionSheddingService sheds the second read of the revision.
type revisionSheddingService struct {
	kv.Service
	readCount atomic.Int64
}

func (s *revisionSheddingService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.GetRevision != nil && s.readCount.Add(1) == 2 {
		return nil, kv.NewError(kv.CodeOverloaded, "the request was shed")
	}
	return s.Service.Do(ctx, request)
}

func TestShedRevisionReadEndsNoWatch(t *testing.T) {
	t.Parallel()
	f := serveService(t, &revisionSheddingService{Service: startNode(t)}, newMember())
	first, second := f.Watch(f.ctx, "k"), f.Watch(f.ctx, "k")
	f.put("k", "1")
	requireEqual(t, "events of the first watch", receiveEvents(t, first, 1), "PUT k=1@2")
	requireEqual(t, "events of the second watch", receiveEvents(t, second, 1), "PUT k=1@2")
}

// Like clientv3, the client reads no response until it has sent its cancellations, which exceed both flow-control
// windows.
func TestStreamAcceptsACancellationOfEveryWatchWhileItsSenderIsBlocked(t *testing.T) {
	const watchCount = 30_000
	f := newFixture(t)
	stream, err := pb.NewWatchClient(connectRaw(t, f.Endpoints()[0][len("http://"):],
		grpc.WithStaticStreamWindowSize(1<<16))).Watch(f.ctx)
	testsupport.RequireNoError(t, err)
	w := rawWatch{t, stream}
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		create := &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: 2},
		}
		for range watchCount {
			_ = stream.Send(&pb.WatchRequest{RequestUnion: create}) // Recv returns the error.
		}
	}()
	for range watchCount {
		w.receiveResponse()
	}
	<-sent
	for id := range int64(watchCount) {
		w.cancelWatch(id)
	}
	for range watchCount {
		requireEqual(t, "canceled", w.receiveResponse().Canceled, true)
	}
}

func TestProgressRequestsShareReadsAndDelayNoCreate(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	service := &observedService{Service: slowRevisionService{startNode(t)}, onAttach: func(int) {}}
	f := serveService(t, service, newMember())
	first := f.Watch(f.ctx, "k")
	for range requestCount {
		testsupport.RequireNoError(t, f.RequestProgress(f.ctx))
	}
	f.Watch(f.ctx, "k")
	if count := service.revisionReadCount.Load(); count >= requestCount {
		t.Errorf("the second create followed %d reads, expected fewer than %d", count, requestCount)
	}
	response := <-first
	requireEqual(t, "progress", response.IsProgressNotify(), true)
}

// slowRevisionService reads the revision as a standby does on a slow link.
type slowRevisionService struct{ kv.Service }

func (s slowRevisionService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	time.Sleep(800 * time.Millisecond)
	return s.Service.Do(ctx, request)
}
