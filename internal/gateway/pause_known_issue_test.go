package gateway_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssuePausedGatewayStallsClientv3(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	gateways := s.ListGateways()
	// gRPC raises the interval to 10 s.
	etcd := s.connectEtcd(gateways,
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 500 * time.Millisecond, Timeout: time.Second}))
	usedGateways := map[string]bool{}
	for len(usedGateways) < len(gateways) {
		var server peer.Peer
		_, err := pb.NewMaintenanceClient(etcd.ActiveConnection()).Status(s.ctx, &pb.StatusRequest{},
			grpc.WaitForReady(true), grpc.Peer(&server))
		testsupport.RequireNoError(t, s.ctx.Err())
		if err == nil {
			usedGateways[server.Addr.String()] = true
		}
	}
	readFromEachGateway := func() error {
		for range gateways {
			ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
			_, err := etcd.Get(ctx, "key")
			cancel()
			if err != nil {
				return err
			}
		}
		return nil
	}
	s.waitUntil(readFromEachGateway)

	resume := s.testbed.Select(0, testbed.RoleBridge)[:1].Pause()
	defer resume()
	// SIGSTOP takes effect asynchronously.
	hasFailed := false
	for deadline := time.Now().Add(time.Minute); !hasFailed && time.Now().Before(deadline); {
		hasFailed = readFromEachGateway() != nil
	}
	testsupport.ExpectFailure(t, "bug-paused-server-stalls-clientv3", hasFailed,
		"a read fails within its timeout of 2 s although one gateway runs")
}
