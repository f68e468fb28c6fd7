package etcdapi_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// isolatableService answers no request that arrives while isIsolated is true.
type isolatableService struct {
	kv.Service
	isIsolated atomic.Bool
	// blockedWriteCount counts the writes that got no answer.
	blockedWriteCount atomic.Int64
	// startsAtWrite delays the isolation until a write arrives.
	startsAtWrite bool
}

func (s *isolatableService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if s.isIsolated.Load() && (!s.startsAtWrite || request.IsWrite() || s.blockedWriteCount.Load() > 0) {
		if request.IsWrite() {
			s.blockedWriteCount.Add(1)
		}
		return nil, waitForContextError(ctx)
	}
	return s.Service.Do(ctx, request)
}

func (s *isolatableService) isServing() bool { return !s.isIsolated.Load() }

// serveWithOutages returns a client of a server that measures its outages, and that server's table.
func serveWithOutages(t *testing.T, service kv.Service, isServing func() bool) (*fixture, *etcdconn.Table) {
	address, table := serveWithTable(t, service)
	runUntilCleanup(t, func(ctx context.Context) error {
		table.Run(ctx, etcdconn.Health{Service: service, IsServing: isServing})
		return nil
	})
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return &fixture{Client: client, t: t, ctx: newContext(t)}, table
}

func TestCallsLeaveAServerWithAnOutage(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t)}
	f, table := serveWithOutages(t, service, service.isServing)
	isolatedAddress := f.Endpoints()[0]
	healthyAddress, _ := serveWithTable(t, service.Service)
	f.put("k", "")
	f.SetEndpoints(isolatedAddress, healthyAddress)
	service.isIsolated.Store(true)
	for table.GetOutage() < etcdconn.OutageTimeout {
		f.get("k")
	}
	// The writes continue until the client has connected to the isolated server again.
	version := int64(1)
	for ; table.GetOutage() < 4*etcdconn.OutageTimeout; version++ {
		f.put("k", "")
	}
	service.isIsolated.Store(false)
	f.SetEndpoints(isolatedAddress)
	requireEqual(t, "version", f.get("k").Kvs[0].Version, version)
}

func TestNpmKeepalivesAndCallsLeaveAServerWithAnOutage(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t), startsAtWrite: true}
	f, table := serveWithOutages(t, service, func() bool { return service.blockedWriteCount.Load() == 0 })
	connection := connectNpm(t, f.Endpoints()[0])
	client, put := pb.NewKVClient(connection), &pb.PutRequest{Key: []byte("k")}
	stream := openKeepaliveStream(t, connection, f.grant(60))
	requireEnd := func(name string, err error, expected codes.Code) {
		if outage := table.GetOutage(); status.Code(err) != expected || outage < 2*time.Second ||
			outage >= 10*time.Second {
			t.Errorf("%s ended with %v after an outage of %s, expected %s after about 2s", name, err, outage, expected)
		}
	}
	service.isIsolated.Store(true)
	var calls sync.WaitGroup
	calls.Go(func() {
		_, err := client.Put(f.ctx, put)
		requireEnd("the sent put", err, codes.FailedPrecondition)
	})
	testsupport.WaitUntil(t, testTimeout, "an outage begins", func() bool { return table.GetOutage() > 0 })
	calls.Go(func() {
		_, err := client.Range(f.ctx, &pb.RangeRequest{Key: put.Key})
		requireEnd("the read", err, codes.Unavailable)
	})
	testsupport.WaitUntil(t, testTimeout, "calls are held", func() bool {
		return table.GetOutage() >= 500*time.Millisecond
	})
	calls.Go(func() {
		_, err := client.Put(f.ctx, put)
		requireEnd("the held put", err, codes.Unavailable)
	})
	_, err := stream.Recv()
	requireEnd("the stream", err, codes.FailedPrecondition)
	calls.Wait()
	requireEqual(t, "count of sent writes", service.blockedWriteCount.Load(), 1)
}

// A node stops serving 0.4 s after it has lost its leader.
func TestElectionOfTwoSecondsEndsNoStreamAndFailsNoCall(t *testing.T) {
	t.Parallel()
	const outage = 1600 * time.Millisecond
	service := &pausableService{Service: startNode(t)}
	var checkCount atomic.Int64
	// The table checks every 50 ms, so the outage does not depend on the scheduler.
	f, table := serveWithOutages(t, service, func() bool {
		if checkCount.Load() == 0 {
			return true
		}
		if checkCount.Add(-1) == 0 {
			service.pause.Unlock()
		}
		return false
	})
	npm := connectNpm(t, f.Endpoints()[0])
	id, watch := f.grant(10), f.openRawWatch(f.ctx)
	watch.createWatch(&pb.WatchCreateRequest{Key: []byte("k")})
	streams := []pb.Lease_LeaseKeepAliveClient{
		openKeepaliveStream(t, npm, id), openKeepaliveStream(t, f.ActiveConnection(), id),
	}

	service.pause.Lock()
	checkCount.Store(int64(outage / (50 * time.Millisecond)))
	var calls errgroup.Group
	for ; checkCount.Load() > 0; time.Sleep(100 * time.Millisecond) {
		calls.Go(func() error { _, err := f.Put(f.ctx, "k", ""); return err })
		calls.Go(func() error {
			_, err := pb.NewKVClient(npm).Put(f.ctx, &pb.PutRequest{Key: []byte("k")})
			return err
		})
	}
	testsupport.RequireNoError(t, calls.Wait())
	requireEqual(t, "outage", table.GetOutage(), 0)
	requireEqual(t, "whether the watch has events", len(watch.receiveResponse().Events) > 0, true)
	for _, stream := range streams {
		testsupport.RequireNoError(t, renewLease(stream, id))
	}
}

// pausableService delays requests while pause is locked.
type pausableService struct {
	kv.Service
	pause sync.RWMutex
}

func (s *pausableService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	s.pause.RLock()
	defer s.pause.RUnlock()
	return s.Service.Do(ctx, request)
}

// marginService reports by how much the deadline of a write precedes that of its gRPC call.
type marginService struct {
	kv.Service
	margins chan time.Duration
}

func (s marginService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.IsWrite() {
		callDeadline, _ := grpc.ServerTransportStreamFromContext(
			ctx).(interface{ Context() context.Context }).Context().Deadline()
		deadline, _ := ctx.Deadline()
		s.margins <- callDeadline.Sub(deadline)
	}
	return s.Service.Do(ctx, request)
}

func TestHeldWriteKeepsItsDeadlineMargin(t *testing.T) {
	t.Parallel()
	margins := make(chan time.Duration, 1)
	service := &isolatableService{Service: marginService{startNode(t), margins}}
	f, table := serveWithOutages(t, service, service.isServing)
	connection := connectRaw(t, f.Endpoints()[0])
	service.isIsolated.Store(true)
	testsupport.WaitUntil(t, testTimeout, "calls are held", func() bool {
		return table.GetOutage() >= etcdconn.OutageTimeout
	})
	ctx, cancel := context.WithTimeout(f.ctx, 9*time.Second)
	defer cancel()
	// Less than 5 s then remain, of which 2% is less than the maximum margin.
	defer time.AfterFunc(4500*time.Millisecond, func() { service.isIsolated.Store(false) }).Stop()
	_, err := pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: []byte("k")})
	testsupport.RequireNoError(t, err)
	requireEqual(t, "margin", <-margins, 100*time.Millisecond)
}

func TestIdleServerThatOnlyForwardsHasNoLastingOutage(t *testing.T) {
	t.Parallel()
	f, table := serveWithOutages(t, startNode(t), func() bool { return false })
	testsupport.WaitUntil(t, testTimeout, "an outage begins", func() bool { return table.GetOutage() > 0 })
	previous := time.Duration(0)
	testsupport.WaitUntil(t, testTimeout, "a probe ends the outage", func() bool {
		outage := table.GetOutage()
		hasEnded := outage < previous
		previous = outage
		return hasEnded
	})
	_, err := f.KeepAliveOnce(f.ctx, f.grant(60))
	testsupport.RequireNoError(t, err)
}

// The dialer stands for a TCP load balancer that has removed the isolated server.
func TestEveryKindOfCallLeavesAnIsolatedServerBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*fixture) error{
		"keepalive": func(f *fixture) error { _, err := f.KeepAliveOnce(f.ctx, 1); return err },
		"watch": func(f *fixture) error {
			response := <-f.Watch(f.ctx, "k", clientv3.WithRev(1))
			return response.Err()
		},
		"put": func(f *fixture) error { _, err := f.Put(f.ctx, "k", ""); return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := &isolatableService{Service: startNode(t)}
			isolated, table := serveWithOutages(t, service, service.isServing)
			healthy := serveService(t, service.Service, newMember())
			_, err := pb.NewLeaseClient(healthy.ActiveConnection()).LeaseGrant(healthy.ctx,
				&pb.LeaseGrantRequest{ID: 1, TTL: 600})
			testsupport.RequireNoError(t, err)
			client := connectWithOptions(t, "127.0.0.1:1",
				grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
					if service.isServing() {
						return network.DialTCP(ctx, isolated.Endpoints()[0])
					}
					return network.DialTCP(ctx, strings.TrimPrefix(healthy.Endpoints()[0], "http://"))
				}))
			f := &fixture{Client: client, t: t, ctx: newContext(t)}
			f.put("k", "")
			service.isIsolated.Store(true)
			testsupport.WaitUntil(t, testTimeout, "calls are refused", func() bool {
				return table.GetOutage() >= etcdconn.OutageTimeout
			})
			testsupport.RequireNoError(t, call(f))
			testsupport.RequireNoError(t, f.ctx.Err())
		})
	}
}

func TestConnectionOfAnotherLibraryClosesInAnOutage(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t)}
	f, _ := serveWithOutages(t, service, service.isServing)
	connection := connectRaw(t, f.Endpoints()[0])
	id := f.grant(60)
	stream := openKeepaliveStream(t, connection, id)
	service.isIsolated.Store(true)
	requireEqual(t, "whether the client was told to reconnect",
		connection.WaitForStateChange(f.ctx, connectivity.Ready), true)
	service.isIsolated.Store(false)
	testsupport.RequireNoError(t, renewLease(stream, id))
}

func TestKeepAliveOnceDoesNotSpinOnRefusals(t *testing.T) {
	t.Parallel()
	for _, hasOutage := range []bool{true, false} {
		t.Run(fmt.Sprint("outage=", hasOutage), func(t *testing.T) {
			t.Parallel()
			service := &failingService{getError: func(context.Context) error {
				return kv.NewError(kv.CodeUnavailable, "refused")
			}}
			f, table := serveWithOutages(t, service, func() bool { return !hasOutage })
			var streamCount atomic.Int64
			countStream := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
				method string, open grpc.Streamer, options ...grpc.CallOption,
			) (grpc.ClientStream, error) {
				streamCount.Add(1)
				return open(ctx, description, connection, method, options...)
			}
			client := connectWithOptions(t, f.Endpoints()[0], grpc.WithChainStreamInterceptor(countStream))
			testsupport.WaitUntil(t, testTimeout, "streams are refused", func() bool {
				return !hasOutage || table.GetOutage() >= etcdconn.OutageTimeout
			})
			ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
			defer cancel()
			if _, err := client.KeepAliveOnce(ctx, 1); err == nil || streamCount.Load() > 25 {
				t.Errorf("KeepAliveOnce returned %v after %d streams in 2s, expected a timeout after at most 25", err,
					streamCount.Load())
			}
		})
	}
}
