package etcdapi_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestHealthServiceFollowsAnOutage(t *testing.T) {
	t.Parallel()
	service := &isolatableService{Service: startNode(t)}
	f, _ := serveWithOutages(t, service, service.isServing)
	client := healthpb.NewHealthClient(connectRaw(t, f.Endpoints()[0]))
	_, err := client.Check(f.ctx, &healthpb.HealthCheckRequest{Service: "other"})
	requireEqual(t, "status code for another service", status.Code(err), codes.NotFound)
	stream, err := client.Watch(f.ctx, &healthpb.HealthCheckRequest{})
	testsupport.RequireNoError(t, err)
	const serving, notServing = healthpb.HealthCheckResponse_SERVING, healthpb.HealthCheckResponse_NOT_SERVING
	for _, expected := range []healthpb.HealthCheckResponse_ServingStatus{serving, notServing, serving} {
		service.isIsolated.Store(expected == notServing)
		response, err := stream.Recv()
		testsupport.RequireNoError(t, err)
		requireEqual(t, "watched status", response.Status, expected)
		response, err = client.Check(f.ctx, &healthpb.HealthCheckRequest{})
		testsupport.RequireNoError(t, err)
		requireEqual(t, "checked status", response.Status, expected)
	}
}

func TestClientWithCredentialsIsServedWithoutAuthentication(t *testing.T) {
	f := newFixture(t)
	client, err := clientv3.New(clientv3.Config{
		Endpoints: f.Endpoints(), Username: "user", Password: "password", Logger: zap.NewNop(),
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	watch := client.Watch(f.ctx, "k")
	_, err = client.Put(f.ctx, "k", "v")
	testsupport.RequireNoError(t, err)
	requireEqual(t, "event count", len((<-watch).Events), 1)
	response, err := client.AuthStatus(f.ctx)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "whether authentication is enabled", response.Enabled, false)
}
