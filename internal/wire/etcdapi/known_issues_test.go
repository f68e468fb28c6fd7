package etcdapi_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/internal/wakeup"
	"github.com/zorvanne/cutover/kv"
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

// stallingService renews lease 1, and answers nothing between its first renewal and stalledUntil.
type stallingService struct {
	kv.Service
	ttlSeconds   int64
	stalledUntil time.Time
	hasRenewed   atomic.Bool
}

func (s *stallingService) Do(ctx context.Context, _ *kv.Request) (*kv.Response, error) {
	if s.hasRenewed.Swap(true) {
		wakeup.Sleep(ctx, time.Until(s.stalledUntil))
	}
	return &kv.Response{Leases: []kv.Lease{{ID: 1, TTLSeconds: s.ttlSeconds}}}, nil
}

func TestKnownIssueShortestLeaseIsLostInAStallOfTwoSeconds(t *testing.T) {
	f := newFixture(t)
	granted, err := f.Grant(f.ctx, 1)
	testsupport.RequireNoError(t, err)
	var isRenewed bool
	synctest.Test(t, func(t *testing.T) {
		renewalInterval := time.Duration(granted.TTL) * time.Second / 3
		service := &stallingService{ttlSeconds: granted.TTL, stalledUntil: time.Now().Add(renewalInterval + 2500*time.Millisecond)}
		renewals, err := connectInMemory(t, service).KeepAlive(t.Context(), 1)
		testsupport.RequireNoError(t, err)
		<-renewals
		_, isRenewed = <-renewals
	})
	skipExpectedFailure(t, !isRenewed, "clientv3, which renews up to 0.5 s late, abandons a lease of the minimum TTL in a stall of 2 s")
}
