package etcdapi_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/drain"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var fullDrain = replication.DrainState{Admitted: replication.FullAdmission}

// serveDrainable returns the address of a listener for service, and its table.
func serveDrainable(t *testing.T, service kv.Service) (string, *drain.Table) {
	listener, table := listenOnLoopback(t), &drain.Table{}
	backend := wireserver.Backend{EtcdClients: table, RegisterGRPC: func(server *grpc.Server) { etcdapi.Register(server, service, newMember()) }}
	runUntilCleanup(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V1, listener, backend) })
	return listener.Addr().String(), table
}

// observedService counts the reads of the revision, and calls onAttach before it attaches a watch.
type observedService struct {
	kv.Service
	revisionReadCount atomic.Int64
	// onAttach gets the number of watches of the session, this one included.
	onAttach func(watchCount int)
}

type observedSession struct {
	kv.Session
	service    *observedService
	watchCount int
}

func (s *observedService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.GetRevision != nil {
		s.revisionReadCount.Add(1)
	}
	return s.Service.Do(ctx, request)
}

func (s *observedService) Open(hello kv.Hello) (kv.Session, error) {
	session, err := s.Service.Open(hello)
	return &observedSession{Session: session, service: s}, err
}

func (s *observedSession) Send(message *kv.SessionMessage) error {
	for range message.Attach {
		s.watchCount++
		s.service.onAttach(s.watchCount)
	}
	return s.Session.Send(message)
}

// The client has no other endpoint, and its resumption is slower than the drain's timeout and meets a compaction.
func TestDrainLetsManyWatchesResume(t *testing.T) {
	t.Parallel()
	const watchCount, compactionIndex, attachDelay = 300, 100, 10 * time.Millisecond
	node := startNode(t)
	writer := serveService(t, node, newMember())
	var isDraining atomic.Bool
	var resumedCounts []int
	var mutex sync.Mutex
	compactionDue, compacted, resumed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	requestCompaction, reportResumption := sync.OnceFunc(func() { close(compactionDue) }), sync.OnceFunc(func() { close(resumed) })
	attached := make(chan struct{})
	reportAttachment := sync.OnceFunc(func() { close(attached) })
	service := &observedService{Service: node, onAttach: func(count int) {
		if !isDraining.Load() {
			if count == watchCount {
				reportAttachment()
			}
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if count == 1 {
			resumedCounts = append(resumedCounts, 0)
		}
		resumedCounts[len(resumedCounts)-1] = count
		switch time.Sleep(attachDelay); count {
		case compactionIndex:
			requestCompaction()
			<-compacted
		case watchCount:
			reportResumption()
		}
	}}
	address, table := serveDrainable(t, service)
	watcher, err := clientv3.New(clientv3.Config{Endpoints: []string{address}})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { watcher.Close() })
	var watches []clientv3.WatchChan
	for index := range watchCount {
		watches = append(watches, watcher.Watch(writer.ctx, "key", clientv3.WithRange(fmt.Sprint("key", index))))
	}
	// The server confirms a watch before it attaches it.
	<-attached
	readCount := service.revisionReadCount.Load()
	isDraining.Store(true)
	table.SetState(fullDrain)

	<-compactionDue
	expected := fmt.Sprint("PUT key=v@", writer.put("key", "v").Header.Revision)
	_, err = writer.Compact(writer.ctx, writer.put("other", "").Header.Revision)
	close(compacted)
	testsupport.RequireNoError(t, err)
	for _, watch := range watches {
		requireEqual(t, "events", receiveEvents(t, watch, 1), expected)
	}
	<-resumed
	mutex.Lock()
	defer mutex.Unlock()
	for _, count := range resumedCounts {
		if count > compactionIndex/2 && count < watchCount {
			t.Errorf("the streams resumed %v of %d watches, expected each to end early or to resume all", resumedCounts, watchCount)
		}
	}
	if readCount = service.revisionReadCount.Load() - readCount; readCount >= int64(len(resumedCounts))*compactionIndex/2 {
		t.Errorf("%d streams read the revision %d times, expected fewer than %d times each", len(resumedCounts), readCount, compactionIndex/2)
	}
}

func TestDrainLeavesAClientThatCannotResume(t *testing.T) {
	t.Parallel()
	// The second client has the gRPC library of the npm package, but not its watch options.
	for _, userAgent := range []string{"grpc-python/1.51.1", "grpc-node-js/1.9.0"} {
		t.Run(userAgent, func(t *testing.T) {
			t.Parallel()
			node := startNode(t)
			writer := serveService(t, node, newMember())
			address, table := serveDrainable(t, node)
			connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent(userAgent))
			testsupport.RequireNoError(t, err)
			t.Cleanup(func() { connection.Close() })
			stream, err := pb.NewWatchClient(connection).Watch(writer.ctx)
			testsupport.RequireNoError(t, err)
			watch := rawWatch{t, stream}
			watch.createWatch(&pb.WatchCreateRequest{Key: []byte("key")})
			table.SetState(fullDrain)
			for isListed := false; !isListed; {
				revision := writer.put("key", "").Header.Revision
				if events := watch.receiveResponse().Events; len(events) != 1 || events[0].Kv.ModRevision != revision {
					t.Fatalf("the response has the events %v, expected one at revision %d", events, revision)
				}
				var status replication.Status
				table.FillStatus(&status)
				isListed = status.UnmanagedHosts[0].PersistentCount == 1
			}
			table.SetState(replication.DrainState{Admitted: replication.FullAdmission, Retired: true})
			if response, err := stream.Recv(); err == nil {
				t.Fatalf("the retired server sent %v, expected only the end of the stream", response)
			}
		})
	}
}

// Three streams that end with Unavailable would open the circuit breaker of the npm package for this host.
func TestDrainOfNpmKeepalivesCountsAsNoHostFailure(t *testing.T) {
	t.Parallel()
	address, table := serveDrainable(t, startNode(t))
	table.SetState(fullDrain)
	stream, err := pb.NewLeaseClient(connectRaw(t, address, grpc.WithUserAgent("grpc-node-js/1.9.0"))).LeaseKeepAlive(newContext(t))
	testsupport.RequireNoError(t, err)
	_, err = stream.Recv()
	requireEqual(t, "status code", status.Code(err), codes.FailedPrecondition)
}

func TestAnotherClientDoesNotReplaceARecentCaller(t *testing.T) {
	t.Parallel()
	address, table := serveDrainable(t, startNode(t))
	waitForConnections := func(count int64) replication.HostClients {
		var status replication.Status
		testsupport.WaitUntil(t, testTimeout, fmt.Sprint("the connection count is ", count), func() bool {
			table.FillStatus(&status)
			return len(status.UnmanagedHosts) == 1 && status.UnmanagedHosts[0].ConnectionCount == count
		})
		return status.UnmanagedHosts[0]
	}
	startCaller := func() *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}})
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { client.Close() })
		_, err = client.Get(newContext(t), "k")
		testsupport.RequireNoError(t, err)
		return client
	}
	startCaller().Close()
	waitForConnections(0)
	time.Sleep(500 * time.Millisecond)
	startCaller()
	requireEqual(t, "count of recent callers", len(waitForConnections(1).CloseAges), 1)
}

func TestDrainClosesNoConnectionToTheListenAddress(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	for _, isDirect := range []bool{true, false} {
		address, table := serveDrainable(t, node)
		endpoint, expectedDialCount := address, int64(1)
		if !isDirect {
			endpoint, expectedDialCount = "etcd.invalid:2379", 2
		}
		var dialCount atomic.Int64
		dial := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, DialOptions: []grpc.DialOption{dial}})
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { client.Close() })
		_, err = client.Get(newContext(t), "k")
		testsupport.RequireNoError(t, err)
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(newContext(t))
		testsupport.RequireNoError(t, err)
		table.SetState(fullDrain)
		// A GOAWAY precedes the end of the stream.
		_, err = stream.Recv()
		requireEqual(t, "status code", status.Code(err), codes.Unavailable)
		testsupport.WaitUntil(t, testTimeout, fmt.Sprint("a call succeeds with a dial count of ", expectedDialCount), func() bool {
			_, err := client.Get(newContext(t), "k")
			return err == nil && dialCount.Load() == expectedDialCount
		})
	}
}

// slowRevisionService reads the revision as a standby does on a slow link.
type slowRevisionService struct{ kv.Service }

func (s slowRevisionService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	time.Sleep(800 * time.Millisecond)
	return s.Service.Do(ctx, request)
}

func TestDrainAnswersAPendingCreateOfNpm(t *testing.T) {
	t.Parallel()
	service := &observedService{Service: slowRevisionService{startNode(t)}, onAttach: func(int) {}}
	address, table := serveDrainable(t, service)
	stream, err := pb.NewWatchClient(connectRaw(t, address, grpc.WithUserAgent("grpc-node-js/1.9.0"))).Watch(newContext(t))
	testsupport.RequireNoError(t, err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), ProgressNotify: true}}
	testsupport.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: create}))
	testsupport.WaitUntil(t, testTimeout, "the create arrives", func() bool { return service.revisionReadCount.Load() > 0 })
	table.SetState(fullDrain)
	requireEqual(t, "created", rawWatch{t, stream}.receiveResponse().Created, true)
	for err == nil {
		_, err = stream.Recv()
	}
	requireEqual(t, "status code", status.Code(err), codes.FailedPrecondition)
}
