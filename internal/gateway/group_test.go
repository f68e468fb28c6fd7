package gateway_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

func dialFrom(host string) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}).DialContext(ctx, "tcp", address)
	})
}

func countWatches(view cluster.View, group string) (count int64) {
	for _, status := range view.GetRecent() {
		for _, clients := range status.Groups {
			if clients.Group == group {
				count += clients.WatchCount
			}
		}
	}
	return count
}

// waitForClients waits until the status shows the clients of group on the source and on the target.
func (s *site) waitForClients(group string, expected [2]int64) {
	s.tb.Helper()
	s.waitUntil(func() error {
		status, err := s.orchestrator.GetStatus(s.ctx)
		if err != nil {
			return err
		}
		groups := status.Sites[0].Groups
		found := groups[slices.IndexFunc(groups, func(listed core.GroupStatus) bool { return listed.Group == group })]
		if actual := [2]int64{found.SourceClientCount, found.TargetClientCount}; actual != expected {
			return fmt.Errorf("group %q has %v clients on the source and the target, expected %v", group, actual,
				expected)
		}
		return nil
	})
}

func TestGroupOfStockClientsMovesByItself(t *testing.T) {
	t.Parallel()
	s := startSite(t, plan.EtcdGroup{Group: "billing", Networks: []string{"127.2.0.0/24"}})
	node, gateway := s.Source.Endpoints[:1], s.ListGateways()[:1]
	clients := []*clientv3.Client{
		s.connectEtcd(node, dialFrom("127.2.0.1")), s.connectEtcd(gateway, dialFrom("127.2.0.2")),
		s.connectEtcd(gateway),
	}
	var watches []clientv3.WatchChan
	for index, etcd := range clients {
		watches = append(watches, etcd.Watch(s.ctx, fmt.Sprint("key-", index), clientv3.WithRev(1)))
	}
	expectWatchesOnTarget := func(billingCount, otherCount int64) {
		t.Helper()
		s.waitUntil(func() error {
			view := s.monitor.Target.GetView()
			actual := [2]int64{countWatches(view, "billing"), countWatches(view, kv.GatewayGroup)}
			if expected := [2]int64{billingCount, otherCount}; actual != expected {
				return fmt.Errorf("the groups have %v watches on the target, expected %v", actual, expected)
			}
			return nil
		})
		s.waitForClients("billing", [2]int64{2 - billingCount, billingCount})
		s.waitForClients(kv.GatewayGroup, [2]int64{1 - otherCount, otherCount})
		for index, etcd := range clients {
			s.expectEvent(watches[index], s.putKey(etcd, fmt.Sprint("key-", index), ""))
		}
	}
	s.runSteps("seed")
	expectWatchesOnTarget(0, 0)
	s.runSteps("move billing")
	expectWatchesOnTarget(2, 0)
	s.runSteps("move "+kv.GatewayGroup, "rollback billing")
	expectWatchesOnTarget(0, 1)
	s.runSteps("move all", "promote", "retire")
	expectWatchesOnTarget(2, 1)
}
