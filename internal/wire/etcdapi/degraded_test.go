package etcdapi_test

import (
	"context"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/test/testsupport"
)

// The service never answers the two writes. A reset would make the npm package repeat its write.
func TestDegradedServerResetsOnlyClientv3AndNoWriteIsRepeated(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t), startsAtWrite: true}
	degradedAddress, table := serveWithTable(t, service)
	healthyAddress, _ := serveWithTable(t, service.Service)
	isDegraded := func() bool { return service.blockedWriteCount.Load() >= 2 }
	runUntilCleanup(t, func(ctx context.Context) error {
		// Reads of the server's own succeed, as on a slow link.
		table.Run(ctx, etcdconn.Health{Service: service.Service, IsServing: func() bool {
			return !isDegraded()
		}, IsDegraded: isDegraded})
		return nil
	})
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{degradedAddress}, Logger: zap.NewNop()})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	f, npmClient := &fixture{Client: client, t: t, ctx: newContext(t)}, pb.NewKVClient(connectNpm(t, degradedAddress))
	service.isIsolated.Store(true)
	var calls sync.WaitGroup
	calls.Go(func() {
		if _, err := npmClient.Put(f.ctx,
			&pb.PutRequest{Key: []byte("k")}); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("the put of npm ended with %v, expected FailedPrecondition", err)
		}
	})
	if _, err := client.Put(f.ctx, "k", ""); status.Code(err) != codes.Unavailable {
		t.Errorf("the put of clientv3 ended with %v, expected Unavailable", err)
	}
	calls.Wait()
	f.SetEndpoints(degradedAddress, healthyAddress)
	for range 10 {
		f.put("k", "")
	}
	requireEqual(t, "version", f.get("k").Kvs[0].Version, 10)
	requireEqual(t, "count of sent writes", service.blockedWriteCount.Load(), 2)
}
