package etcdapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// serveWithTable returns the address of a listener for service, and its table.
func serveWithTable(t *testing.T, service kv.Service) (string, *etcdconn.Table) {
	listener, table := listenOnLoopback(t), &etcdconn.Table{}
	backend := wireserver.Backend{EtcdClients: table, RegisterGRPC: func(server grpc.ServiceRegistrar) {
		etcdapi.Register(server, service, newMember())
	}}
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

// The client's server stops, and its slow resumption on another meets a compaction.
func TestManyWatchesResumeDespiteACompaction(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	const watchCount, compactionIndex, attachDelay = 300, 100, 10 * time.Millisecond
	node := startNode(t)
	writer := serveService(t, node, newMember())
	var isResuming atomic.Bool
	compactionDue, compacted, resumed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	requestCompaction, reportResumption := sync.OnceFunc(func() {
		close(compactionDue)
	}), sync.OnceFunc(func() { close(resumed) })
	attached := make(chan struct{})
	reportAttachment := sync.OnceFunc(func() { close(attached) })
	service := &observedService{Service: node, onAttach: func(count int) {
		if !isResuming.Load() {
			if count == watchCount {
				reportAttachment()
			}
			return
		}
		switch time.Sleep(attachDelay); count {
		case compactionIndex:
			requestCompaction()
			<-compacted
			// A stall of the server is no gap in the client's resumption.
			time.Sleep(1500 * time.Millisecond)
		case watchCount:
			reportResumption()
		}
	}}
	address, table := serveWithTable(t, service)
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
	isResuming.Store(true)
	otherAddress, _ := serveWithTable(t, service)
	watcher.SetEndpoints(address, otherAddress)
	table.CloseConnections(t.Context())

	<-compactionDue
	expected := fmt.Sprint("PUT key=v@", writer.put("key", "v").Header.Revision)
	_, err = writer.Compact(writer.ctx, writer.put("other", "").Header.Revision)
	close(compacted)
	testsupport.RequireNoError(t, err)
	for _, watch := range watches {
		requireEqual(t, "events", receiveEvents(t, watch, 1), expected)
	}
	<-resumed
	readCount = service.revisionReadCount.Load() - readCount
	if readCount >= compactionIndex/2 {
		t.Errorf("the resumption read the revision %d times, expected fewer than %d", readCount, compactionIndex/2)
	}
}

func TestEndOfAStreamSendsProgressOnlyToWatchesThatAskedForIt(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"shutdown", "outage"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			service := &isolatableService{Service: startNode(t)}
			f, table := serveWithOutages(t, service, service.isServing)
			watch := f.openRawWatch(f.ctx)
			watch.createWatch(&pb.WatchCreateRequest{Key: []byte("idle")})
			notifiedID := watch.createWatch(&pb.WatchCreateRequest{Key: []byte("idle"), ProgressNotify: true}).WatchId
			requireEqual(t, "watch of the first progress response", watch.receiveResponse().WatchId, notifiedID)
			if cause == "shutdown" {
				table.CloseConnections(f.ctx)
			} else {
				service.isIsolated.Store(true)
			}
			requireEqual(t, "watch of the last progress response", watch.receiveResponse().WatchId, notifiedID)
			response, err := watch.stream.Recv()
			if status.Code(err) != codes.Unavailable {
				t.Fatalf("the server sent %v and %v, expected only Unavailable", response, err)
			}
		})
	}
}

// Three streams that end with Unavailable would open the circuit breaker of the npm package for this host.
func TestShutdownOfNpmKeepalivesCountsAsNoHostFailure(t *testing.T) {
	t.Parallel()
	address, table := serveWithTable(t, shortLeaseService{})
	stream := openKeepaliveStream(t, connectNpm(t, address), 1)
	table.CloseConnections(t.Context())
	_, err := stream.Recv()
	requireEqual(t, "status code", status.Code(err), codes.FailedPrecondition)
}

// Only the npm package asks for progress in every create. Another client of its gRPC library gets the usual code.
func TestShutdownOfAnNpmWatchCountsAsNoHostFailure(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	for hasProgressNotify, expected := range map[bool]codes.Code{
		true: codes.FailedPrecondition, false: codes.Unavailable,
	} {
		address, table := serveWithTable(t, node)
		stream, err := pb.NewWatchClient(connectNpm(t, address)).Watch(newContext(t))
		testsupport.RequireNoError(t, err)
		rawWatch{t, stream}.createWatch(&pb.WatchCreateRequest{Key: []byte("k"), ProgressNotify: hasProgressNotify})
		table.CloseConnections(t.Context())
		for err == nil {
			_, err = stream.Recv()
		}
		requireEqual(t, "status code", status.Code(err), expected)
	}
}

// The npm package would repeat a write whose connection closes without an answer.
func TestShutdownAnswersAWriteThatIsStillInProgress(t *testing.T) {
	t.Parallel()
	service, listener, table := &failingService{getError: waitForContextError}, listenOnLoopback(t), &etcdconn.Table{}
	backend := wireserver.Backend{EtcdClients: table, RegisterGRPC: func(server grpc.ServiceRegistrar) {
		etcdapi.Register(server, service, newMember())
	}}
	signalContext, sendSignal := context.WithCancel(t.Context())
	defer sendSignal()
	serveContext, stopServing := table.NewServeContext(signalContext)
	defer stopServing()
	runUntilCleanup(t, func(context.Context) error {
		return wireserver.Serve(serveContext, codec.V1, listener, backend)
	})
	client, result := pb.NewKVClient(connectNpm(t, listener.Addr().String())), make(chan error, 1)
	go func() {
		_, err := client.Put(t.Context(), &pb.PutRequest{Key: []byte("k")})
		result <- err
	}()
	testsupport.WaitUntil(t, testTimeout, "the put arrives", func() bool { return service.requestCount.Load() > 0 })
	sendSignal()
	requireEqual(t, "status code", status.Code(<-result), codes.FailedPrecondition)
}

// shortLeaseService renews every lease for 5 s.
type shortLeaseService struct{ kv.Service }

func (shortLeaseService) Do(_ context.Context, request *kv.Request) (*kv.Response, error) {
	return &kv.Response{Leases: []kv.Lease{{ID: request.Renew.IDs[0], TTLSeconds: 5}}}, nil
}

// gatedRenewalService holds each renewal until released is closed.
type gatedRenewalService struct {
	kv.Service
	arrived, released chan struct{}
}

func (s gatedRenewalService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Renew != nil {
		s.arrived <- struct{}{}
		<-s.released
	}
	return s.Service.Do(ctx, request)
}

// Patroni parses the whole body as one JSON value, and demotes its PostgreSQL if that fails.
func TestStopAppendsNoErrorToAnHTTPKeepalive(t *testing.T) {
	t.Parallel()
	service := gatedRenewalService{startNode(t), make(chan struct{}, 1), make(chan struct{})}
	address, table := serveWithTable(t, service)
	var stopping sync.WaitGroup
	defer stopping.Wait()
	stopping.Go(func() {
		<-service.arrived
		// The stop signal follows the start of the stop by about 100 ms.
		time.AfterFunc(500*time.Millisecond, func() { close(service.released) })
		table.CloseConnections(t.Context())
	})
	response, err := http.Post("http://"+address+"/v3/lease/keepalive", "application/json",
		strings.NewReader(`{"ID":"7"}`))
	testsupport.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testsupport.RequireNoError(t, err)
	var answer struct{ Result struct{ ID string } }
	if err := json.Unmarshal(body, &answer); err != nil || answer.Result.ID != "7" {
		t.Fatalf("the body is %q, expected only the result for lease 7: %v", body, err)
	}
}
