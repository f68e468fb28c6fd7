package etcdapi_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// skipExpectedFailure skips a test that shows its known issue, and fails one that no longer does.
func skipExpectedFailure(t *testing.T, hasFailed bool, issue string) {
	t.Helper()
	if !hasFailed {
		t.Fatalf("expected the known issue that %s", issue)
	}
	t.Skipf("expected failure: %s", issue)
}

func connectWithOptions(t *testing.T, address string, options ...grpc.DialOption) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, DialOptions: options, Logger: zap.NewNop()})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// receiveFirstEventAfterReconnection watches a key between its first and second put, and breaks the connection.
func receiveFirstEventAfterReconnection(t *testing.T, hasProgressNotify bool) string {
	f, connections := newFixture(t), make(chan net.Conn, 1)
	watcher := connectWithOptions(t, f.Endpoints()[0], grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := network.DialTCP(ctx, address)
		if err == nil && len(connections) == 0 {
			connections <- conn
		}
		return conn, err
	}))
	f.put("k", "before")
	var watch clientv3.WatchChan
	if hasProgressNotify {
		watch = watcher.Watch(f.ctx, "k", clientv3.WithProgressNotify())
		<-watch
	} else {
		watch = watcher.Watch(f.ctx, "k")
	}
	testsupport.RequireNoError(t, (<-connections).Close())
	f.put("k", "after")
	return string((<-watch).Events[0].Kv.Value)
}

func TestNotifiedWatchResumesAfterTheChangeThatPrecededIt(t *testing.T) {
	requireEqual(t, "first value", receiveFirstEventAfterReconnection(t, true), "after")
}

func TestKnownIssueWatchResumesAtTheChangeThatPrecededIt(t *testing.T) {
	skipExpectedFailure(t, receiveFirstEventAfterReconnection(t, false) == "before", "clientv3 resumes a watch without responses one revision early")
}

func TestKnownIssueShorterProxyTimeoutRepeatsAWrite(t *testing.T) {
	service := &failingService{getError: waitForContextError}
	synctest.Test(t, func(t *testing.T) {
		proxy := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(3*time.Second, cancel).Stop()
			return invoke(ctx, method, request, reply, connection, options...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := connectWithOptions(t, "127.0.0.1:1", serveInMemory(t, service), grpc.WithChainUnaryInterceptor(proxy)).Put(ctx, "k", "v")
		requireEqual(t, "failure", err != nil, true)
	})
	skipExpectedFailure(t, service.requestCount.Load() > 1, "clientv3 repeats a write that a proxy has cancelled")
}

func TestKnownIssueDrainSendsAnUnrequestedProgressResponse(t *testing.T) {
	t.Parallel()
	address, table := serveDrainable(t, startNode(t))
	f := &fixture{Client: connectWithOptions(t, address), t: t, ctx: newContext(t)}
	watch := f.Watch(f.ctx, "idle")
	f.put("other", "")
	table.SetState(replication.DrainState{Admitted: replication.FullAdmission})
	response := <-watch
	skipExpectedFailure(t, response.IsProgressNotify(), "a clientv3 watch without progress_notify gets a response without events")
}

func TestKnownIssueShortOutageFailsTheFirstNpmWrite(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t), startsAtWrite: true}
	f, table := serveWithOutages(t, service, func() bool { return service.blockedWriteCount.Load() == 0 })
	service.isIsolated.Store(true)
	client := pb.NewKVClient(connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0")))
	_, err := client.Put(f.ctx, &pb.PutRequest{Key: []byte("k")})
	hasFailedEarly := status.Code(err) == codes.FailedPrecondition && table.GetOutage() < 25*time.Second
	skipExpectedFailure(t, hasFailedEarly, "the first write of an npm client fails with an unknown outcome before its deadline")
}

func TestKnownIssueLongOutageOpensTheCircuitBreakerOfAnNpmLeaseHolder(t *testing.T) {
	t.Parallel()
	const breakerFailureCount = 3
	service := &isolatableService{Service: startNode(t)}
	f, table := serveWithOutages(t, service, service.isServing)
	service.isIsolated.Store(true)
	// The table counts checks, so each further measurement accelerates the outage.
	for range 15 {
		runUntilCleanup(t, func(ctx context.Context) error {
			table.MeasureOutages(ctx, service, service.isServing)
			return nil
		})
	}
	testsupport.WaitUntil(t, testTimeout, "the outage has lasted 30 s", func() bool { return table.GetOutage() >= 30*time.Second })
	connection, refusalCount := connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0")), 0
	for range breakerFailureCount {
		stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(f.ctx)
		testsupport.RequireNoError(t, err)
		_, err = stream.Recv()
		requireEqual(t, "status code of the stream", status.Code(err), codes.FailedPrecondition)
		if _, err := pb.NewKVClient(connection).Range(f.ctx, &pb.RangeRequest{Key: []byte("k")}); status.Code(err) == codes.Unavailable {
			refusalCount++
		}
	}
	skipExpectedFailure(t, refusalCount == breakerFailureCount, "refused calls make an npm client avoid the host for its keepalives too")
}

func TestKnownIssueFirstKeepaliveWaitsBehindItsClientsBacklog(t *testing.T) {
	t.Parallel()
	const callCount, serverCapacity, ttl = 3000, 1024, replication.MinClientv3TTLSeconds * time.Second
	service := &holdingService{release: make(chan struct{})}
	f := serveService(t, service, newMember())
	// An answer on this stream follows the server's new stream limit.
	openStream, err := pb.NewLeaseClient(f.ActiveConnection()).LeaseKeepAlive(f.ctx)
	testsupport.RequireNoError(t, err)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(service.release)
	for range callCount {
		calls.Go(func() { _, _ = f.Put(f.ctx, "k", "v") })
	}
	testsupport.WaitUntil(t, testTimeout, "the calls have arrived", func() bool { return service.heldCount.Load() > serverCapacity })
	testsupport.RequireNoError(t, openStream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	_, err = openStream.Recv()
	testsupport.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(f.ctx, ttl)
	defer cancel()
	_, err = f.KeepAliveOnce(ctx, 2)
	skipExpectedFailure(t, err != nil && ctx.Err() != nil, "a new keepalive stream gets no answer within the TTL")
}
