package gateway_test

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// makeBusy keeps calls in progress on the server at endpoint, by withholding their requests, until cancel is called.
func (s *site) makeBusy(endpoint string) (cancel context.CancelFunc) {
	const callCount = 600
	ctx, cancel := context.WithCancel(s.ctx)
	etcd := s.connectEtcd([]string{endpoint})
	for range callCount {
		_, err := etcd.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName, grpc.WaitForReady(true))
		testsupport.RequireNoError(s.tb, err)
	}
	return cancel
}

func TestDrainEndsNoKeepaliveStreamWhileAnotherServerIsBusy(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	etcd := s.connectEtcd(s.Source.Endpoints[:1])
	lease, err := etcd.Grant(s.ctx, 600)
	testsupport.RequireNoError(t, err)
	keepalives, err := pb.NewLeaseClient(etcd.ActiveConnection()).LeaseKeepAlive(s.ctx)
	testsupport.RequireNoError(t, err)
	renewLease := func() error {
		_ = keepalives.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}) // Recv reports the error.
		_, err := keepalives.Recv()
		return err
	}
	requireRenewals := func(busyServer string, duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * time.Millisecond) {
			if err := renewLease(); err != nil {
				t.Fatalf("the keepalive stream ended while %s was busy: %v", busyServer, err)
			}
		}
	}
	releaseGateway := s.makeBusy(s.ListGateways()[0])
	s.runSteps("seed", "move all")
	requireRenewals("a gateway", time.Second)

	releaseNode := s.makeBusy(s.Source.Endpoints[1])
	// The calls may still be on their way to the node.
	s.waitUntil(func() error {
		if status := s.monitor.Source.GetView().Nodes[1].Status; status == nil || !status.IsEtcdBusy {
			return errors.New("the node does not report IsEtcdBusy")
		}
		return nil
	})
	releaseGateway()
	// The gateway's last report expires within this time.
	requireRenewals("another node", 5*time.Second)

	releaseNode()
	s.waitUntil(func() error {
		if renewLease() == nil {
			return errors.New("the keepalive stream is open, expected the drain to end it")
		}
		return nil
	})
}

func TestLateStatusOfABusyNodeCounts(t *testing.T) {
	late, down := &replication.Status{IsEtcdBusy: true}, &replication.Status{IsEtcdBusy: true}
	view := cluster.View{Nodes: []cluster.NodeView{{}, {Status: late, Age: time.Second}, {Status: down, Age: time.Minute}}}
	if actual := gateway.ListLoadStatuses(view); len(actual) != 1 || actual[0] != late {
		t.Errorf("%d statuses count, expected only the one with an Age of 1s", len(actual))
	}
}
