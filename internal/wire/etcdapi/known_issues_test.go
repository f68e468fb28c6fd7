package etcdapi_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/test/testsupport"
)

func connectWithOptions(t *testing.T, address string, options ...grpc.DialOption) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{address}, DialOptions: options, Logger: zap.NewNop(),
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// receiveFirstEventAfterReconnection watches a key between its first and second put, and breaks the connection.
func receiveFirstEventAfterReconnection(t *testing.T, hasProgressNotify bool) string {
	f, connections := newFixture(t), make(chan net.Conn, 1)
	watcher := connectWithOptions(t, f.Endpoints()[0],
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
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
	testsupport.ExpectFailure(t, "stock-client-limits", receiveFirstEventAfterReconnection(t, false) == "before",
		"clientv3 resumes a watch without responses one revision early")
}

func TestKnownIssueShorterProxyTimeoutRepeatsAWrite(t *testing.T) {
	service := &failingService{getError: waitForContextError}
	synctest.Test(t, func(t *testing.T) {
		proxy := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(3*time.Second, cancel).Stop()
			return invoke(ctx, method, request, reply, connection, options...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := connectWithOptions(t, "127.0.0.1:1", serveInMemory(t, service),
			grpc.WithChainUnaryInterceptor(proxy)).Put(ctx, "k", "v")
		requireEqual(t, "failure", err != nil, true)
	})
	testsupport.ExpectFailure(t, "bug-stock-write-repeated", service.requestCount.Load() > 1,
		"clientv3 repeats a write that a proxy has cancelled")
}
