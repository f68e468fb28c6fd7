package etcdapi_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/wire/drain"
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
func serveWithOutages(t *testing.T, service kv.Service, isServing func() bool) (*fixture, *drain.Table) {
	address, table := serveDrainable(t, service)
	runUntilCleanup(t, func(ctx context.Context) error {
		table.MeasureOutages(ctx, service, isServing)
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
	healthyAddress, _ := serveDrainable(t, service.Service)
	f.put("k", "")
	f.SetEndpoints(isolatedAddress, healthyAddress)
	service.isIsolated.Store(true)
	for table.GetOutage() < drain.OutageTimeout {
		f.get("k")
	}
	// The writes continue until the client has connected to the isolated server again.
	version := int64(1)
	for ; table.GetOutage() < 4*drain.OutageTimeout; version++ {
		f.put("k", "")
	}
	service.isIsolated.Store(false)
	f.SetEndpoints(isolatedAddress)
	requireEqual(t, "version", f.get("k").Kvs[0].Version, version)
}

func TestNpmKeepalivesAndCallsLeaveAServerWithAnOutage(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t)}
	f, table := serveWithOutages(t, service, service.isServing)
	connection := connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0"))
	stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(f.ctx)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(f.grant(60))}))
	_, err = stream.Recv()
	testsupport.RequireNoError(t, err)

	service.isIsolated.Store(true)
	_, err = stream.Recv()
	requireEqual(t, "status code of the stream", status.Code(err), codes.FailedPrecondition)
	// The table counts checks, so each further measurement accelerates the outage.
	for range 15 {
		runUntilCleanup(t, func(ctx context.Context) error {
			table.MeasureOutages(ctx, service, service.isServing)
			return nil
		})
	}
	_, err = pb.NewKVClient(connection).Put(f.ctx, &pb.PutRequest{Key: []byte("k")})
	requireEqual(t, "status code of the put", status.Code(err), codes.Unavailable)
	if outage := table.GetOutage(); outage < 30*time.Second {
		t.Errorf("the put was refused after an outage of %s, expected at least 30s", outage)
	}
}

// marginService reports by how much the deadline of a write precedes that of its gRPC call.
type marginService struct {
	kv.Service
	margins chan time.Duration
}

func (s marginService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.IsWrite() {
		callDeadline, _ := grpc.ServerTransportStreamFromContext(ctx).(interface{ Context() context.Context }).Context().Deadline()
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
	connection := connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0"))
	// The first call of a connection would be refused as a possible probe.
	_, err := pb.NewKVClient(connection).Range(f.ctx, &pb.RangeRequest{Key: []byte("k")})
	testsupport.RequireNoError(t, err)
	service.isIsolated.Store(true)
	testsupport.WaitUntil(t, testTimeout, "calls are held", func() bool { return table.GetOutage() >= drain.OutageTimeout })
	ctx, cancel := context.WithTimeout(f.ctx, 9*time.Second)
	defer cancel()
	// Less than 5 s then remain, of which 2% is less than the maximum margin.
	defer time.AfterFunc(4500*time.Millisecond, func() { service.isIsolated.Store(false) }).Stop()
	_, err = pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: []byte("k")})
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

func TestBusyServerRefusesHeldNpmCallsEarly(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t)}
	f, table := serveWithOutages(t, service, service.isServing)
	service.isIsolated.Store(true)
	testsupport.WaitUntil(t, testTimeout, "calls are held", func() bool { return table.GetOutage() >= drain.OutageTimeout })
	const connectionCount, callsPerConnection = 20, 40
	results := make(chan error, connectionCount*callsPerConnection)
	for range connectionCount {
		client := pb.NewKVClient(connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0")))
		for range callsPerConnection {
			go func() {
				_, err := client.Range(f.ctx, &pb.RangeRequest{Key: []byte("k")})
				results <- err
			}()
		}
	}
	requireEqual(t, "status code of the first result", status.Code(<-results), codes.Unavailable)
	if outage := table.GetOutage(); outage >= 30*time.Second {
		t.Errorf("the first call was refused after an outage of %s, expected less than 30s", outage)
	}
}

func requireEarlyEnd(t *testing.T, table *drain.Table, err error, expected codes.Code) {
	t.Helper()
	if outage := table.GetOutage(); status.Code(err) != expected || outage >= 25*time.Second {
		t.Fatalf("error = %v after an outage of %s, expected code %s within 25s", err, outage, expected)
	}
}

func TestSentWritesLeaveAStreamForKeepalives(t *testing.T) {
	t.Parallel()
	// This many calls exceed the server's capacity, so that it limits the connection's streams.
	const writeCount = 1025
	service := &isolatableService{Service: startNode(t)}
	f, table := serveWithOutages(t, service, func() bool { return service.blockedWriteCount.Load() < writeCount })
	connection := connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0"))
	// The first call of a connection would stay unsent.
	_, err := pb.NewKVClient(connection).Range(f.ctx, &pb.RangeRequest{Key: []byte("k")})
	testsupport.RequireNoError(t, err)
	service.isIsolated.Store(true)
	for range writeCount {
		go func() { _, _ = pb.NewKVClient(connection).Put(f.ctx, &pb.PutRequest{Key: []byte("k")}) }()
	}
	testsupport.WaitUntil(t, testTimeout, "streams are refused", func() bool { return table.GetOutage() >= drain.OutageTimeout })
	stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(f.ctx)
	testsupport.RequireNoError(t, err)
	_, err = stream.Recv()
	requireEarlyEnd(t, table, err, codes.FailedPrecondition)
}

func TestNpmProbeIsNotHeld(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasFailed, isSent bool
		expected          codes.Code
	}{
		"on a new connection":    {expected: codes.Unavailable},
		"after a timeout":        {hasFailed: true, expected: codes.Unavailable},
		"sent before the outage": {isSent: true, expected: codes.FailedPrecondition},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := &isolatableService{Service: startNode(t), startsAtWrite: test.hasFailed || test.isSent}
			f, table := serveWithOutages(t, service, func() bool { return (test.hasFailed || test.isSent) && service.blockedWriteCount.Load() == 0 })
			client := pb.NewKVClient(connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0")))
			service.isIsolated.Store(true)
			if test.hasFailed {
				ctx, cancel := context.WithCancel(f.ctx)
				go func() { _, _ = client.Put(ctx, &pb.PutRequest{Key: []byte("k")}) }()
				testsupport.WaitUntil(t, testTimeout, "the put arrives", func() bool { return service.blockedWriteCount.Load() == 1 })
				cancel()
			}
			if !test.isSent {
				testsupport.WaitUntil(t, testTimeout, "calls are held", func() bool { return table.GetOutage() >= drain.OutageTimeout })
			}
			_, err := client.Put(f.ctx, &pb.PutRequest{Key: []byte("k")})
			requireEarlyEnd(t, table, err, test.expected)
		})
	}
}

// arrivalService records that a request has arrived.
type arrivalService struct {
	kv.Service
	hasArrived atomic.Bool
}

func (s *arrivalService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	s.hasArrived.Store(true)
	return s.Service.Do(ctx, request)
}

func TestFirstNpmWriteIsNotSentIntoAnUnnoticedOutage(t *testing.T) {
	t.Parallel()
	isolated := &isolatableService{Service: startNode(t)}
	isolated.isIsolated.Store(true)
	service := &arrivalService{Service: isolated}
	f, table := serveWithOutages(t, service, func() bool { return !service.hasArrived.Load() })
	client := pb.NewKVClient(connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0")))
	_, err := client.Put(f.ctx, &pb.PutRequest{Key: []byte("k")})
	requireEarlyEnd(t, table, err, codes.Unavailable)
	requireEqual(t, "count of sent writes", isolated.blockedWriteCount.Load(), 0)
	requireEqual(t, "whether the put waited for an outage of 3 s", table.GetOutage() >= 3*time.Second, true)
}

// Streams keep arriving in an outage of the whole site, in which refusals would open the circuit breaker of every host.
func TestBusyServerHoldsTheCallsOfAClientThatRetriesStreams(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t)}
	f, table := serveWithOutages(t, service, service.isServing)
	connection := connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0"))
	service.isIsolated.Store(true)
	testsupport.WaitUntil(t, testTimeout, "streams are refused", func() bool { return table.GetOutage() >= drain.OutageTimeout })
	openStream := func() {
		stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(f.ctx)
		testsupport.RequireNoError(t, err)
		_, err = stream.Recv()
		requireEqual(t, "status code of the stream", status.Code(err), codes.FailedPrecondition)
	}
	openStream()
	results := make(chan error, 600)
	for range cap(results) {
		go func() {
			_, err := pb.NewKVClient(connection).Range(f.ctx, &pb.RangeRequest{Key: []byte("k")})
			results <- err
		}()
	}
	testsupport.WaitUntil(t, testTimeout, "the outage outlasts the early refusal", func() bool {
		openStream()
		return table.GetOutage() >= drain.CircuitBreakerPeriod+time.Second
	})
	service.isIsolated.Store(false)
	for range cap(results) {
		testsupport.RequireNoError(t, <-results)
	}
}

// The clients of one Node.js process share a connection, and each has its own circuit breaker.
func TestConcurrentNpmProbesAreNotHeld(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t)}
	f, table := serveWithOutages(t, service, service.isServing)
	client := pb.NewKVClient(connectRaw(t, f.Endpoints()[0], grpc.WithUserAgent("grpc-node-js/1.9.0")))
	service.isIsolated.Store(true)
	testsupport.WaitUntil(t, testTimeout, "calls are held", func() bool { return table.GetOutage() >= drain.OutageTimeout })
	results := make(chan error, 2)
	for range cap(results) {
		go func() {
			_, err := client.Range(f.ctx, &pb.RangeRequest{Key: []byte("k")})
			results <- err
		}()
	}
	for range cap(results) {
		requireEarlyEnd(t, table, <-results, codes.Unavailable)
	}
}
