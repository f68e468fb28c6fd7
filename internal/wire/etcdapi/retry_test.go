package etcdapi_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var writeOps = map[string]clientv3.Op{
	"put":    clientv3.OpPut("k", "v"),
	"delete": clientv3.OpDelete("k"),
	"txn":    clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("k", "v")}, nil),
}

// failingService counts requests, and fails each with the result of getError.
type failingService struct {
	kv.Service
	requestCount atomic.Int64
	getError     func(context.Context) error
}

func (s *failingService) Do(ctx context.Context, _ *kv.Request) (*kv.Response, error) {
	s.requestCount.Add(1)
	return nil, s.getError(ctx)
}

func waitForContextError(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

// serveInMemory returns the option that dials service. It uses no socket, so that it works with the clock of synctest.
func serveInMemory(t *testing.T, service kv.Service) grpc.DialOption {
	listener := bufconn.Listen(1 << 16)
	backend := wireserver.Backend{
		Budgets:      budget.NewSet(budget.DefaultLimits),
		RegisterGRPC: func(server grpc.ServiceRegistrar) { etcdapi.Register(server, service, newMember()) },
	}
	runUntilCleanup(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V1, listener, backend) })
	return grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		return listener.DialContext(ctx)
	})
}

func connectInMemory(t *testing.T, service kv.Service) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"127.0.0.1:1"}, DialOptions: []grpc.DialOption{serveInMemory(t, service)},
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// slowClockContext belongs to a client whose clock runs 0.1% slower than the server's.
type slowClockContext struct {
	context.Context
	deadline time.Time
}

func (c slowClockContext) Deadline() (time.Time, bool) {
	return time.Now().Add(time.Until(c.deadline) * 999 / 1000), true
}

// clientv3 repeats even a write that ends as Canceled or DeadlineExceeded before its own context does.
func TestWriteIsNotRepeatedWhenServerDeadlineExpiresFirst(t *testing.T) {
	for name, op := range writeOps {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				service := &failingService{getError: waitForContextError}
				client := connectInMemory(t, service)
				deadline := time.Now().Add(time.Minute)
				ctx, cancel := context.WithDeadline(t.Context(), deadline)
				defer cancel()
				_, err := client.Do(slowClockContext{ctx, deadline}, op)
				requireEqual(t, "request count", service.requestCount.Load(), 1)
				requireError(t, err, rpctypes.ErrTimeout)
			})
		})
	}
}

func TestWriteIsNotRepeatedAfterInternalContextError(t *testing.T) {
	for _, cause := range []error{context.Canceled, context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			service := &failingService{getError: func(context.Context) error {
				return fmt.Errorf("forward the request: %w", cause)
			}}
			_, err := connectInMemory(t, service).Put(t.Context(), "k", "v")
			requireEqual(t, "request count", service.requestCount.Load(), 1)
			requireEqual(t, "status code", status.Code(err), codes.Unavailable)
		})
	}
}

// clientv3 repeats these calls after Unavailable, so an early timeout would only add requests.
func TestRepeatableCallUsesItsWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &failingService{getError: waitForContextError}
		client := connectInMemory(t, service)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := client.Grant(ctx, 10)
		requireEqual(t, "request count", service.requestCount.Load(), 1)
		if err == nil {
			t.Fatal("Grant succeeded, expected a timeout")
		}
	})
}

// delayingService renews a lease of 10 s at once, and holds each reply for the next of delays.
type delayingService struct {
	kv.Service
	delays chan time.Duration
}

func (s delayingService) Do(context.Context, *kv.Request) (*kv.Response, error) {
	time.Sleep(<-s.delays)
	return &kv.Response{Leases: []kv.Lease{{ID: 1, TTLSeconds: 10}}}, nil
}

// A client counts the TTL from the arrival of the answer, so the answer must not outlast the lease.
func TestDelayedKeepaliveReportsTheRemainingTTL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := delayingService{delays: make(chan time.Duration, 2)}
		client := connectInMemory(t, service)
		// An answer that would follow the expiry is replaced by another renewal's.
		for expected, delaySeconds := range map[int64][]time.Duration{10: {0}, 6: {4}, 9: {12, 1}} {
			for _, seconds := range delaySeconds {
				service.delays <- seconds * time.Second
			}
			response, err := client.KeepAliveOnce(t.Context(), 1)
			testsupport.RequireNoError(t, err)
			requireEqual(t, "TTL", response.TTL, expected)
		}
	})
}

// The npm package repeats a call after each of these codes: Canceled, Unknown, DeadlineExceeded, ResourceExhausted,
// Aborted, Internal and Unavailable.
func TestNpmWriteWithUnknownOutcomeGetsACodeThatItDoesNotRetry(t *testing.T) {
	for name, getError := range map[string]func(context.Context) error{
		"deadline":        waitForContextError,
		"unknown outcome": func(context.Context) error { return kv.ErrUnknownOutcome },
		"unavailable":     func(context.Context) error { return kv.ErrUnavailable },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection := connectRaw(t, "127.0.0.1:1", serveInMemory(t, &failingService{getError: getError}),
					grpc.WithUserAgent("grpc-node-js/1.9.0"))
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err := pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: []byte("k")})
				requireEqual(t, "status code", status.Code(err), codes.FailedPrecondition)
			})
		})
	}
}

// earlyDeadlineContext announces a deadline that precedes its end.
type earlyDeadlineContext struct {
	context.Context
	timeout time.Duration
}

func (c earlyDeadlineContext) Deadline() (time.Time, bool) { return time.Now().Add(c.timeout), true }

func TestWriteIsNotRepeatedWhenTheServerMissesItsMargin(t *testing.T) {
	t.Parallel()
	const timeout = 200 * time.Millisecond
	ctx, cancel := context.WithCancel(newContext(t))
	service := &failingService{getError: func(context.Context) error {
		defer cancel()
		time.Sleep(3 * timeout)
		return kv.ErrUnknownOutcome
	}}
	_, err := serveService(t, service, newMember()).Put(earlyDeadlineContext{ctx, timeout}, "k", "v")
	requireEqual(t, "failure", err != nil, true)
	requireEqual(t, "request count", service.requestCount.Load(), 1)
}
