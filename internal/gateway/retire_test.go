package gateway_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/test/testsupport"
)

// connectFromHost opens a client whose connections come from the loopback address host.
func (s *site) connectFromHost(host string, endpoints []string) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}
	etcd := s.connectEtcd(endpoints,
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}))
	s.putKey(etcd, host, "")
}

// checkMembers returns an error unless MemberList has exactly the expected addresses.
func (s *site) checkMembers(etcd *clientv3.Client, expected []string) error {
	response, err := etcd.MemberList(s.ctx)
	if err != nil {
		return err
	}
	var addresses []string
	for _, member := range response.Members {
		addresses = append(addresses, strings.TrimPrefix(member.ClientURLs[0], "http://"))
	}
	slices.Sort(addresses)
	if !slices.Equal(addresses, slices.Sorted(slices.Values(expected))) {
		return fmt.Errorf("the members are %v, expected %v", addresses, expected)
	}
	return nil
}

func TestNextMigrationKeepsMembersAndClusterID(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	getClusterID := func(endpoint string) uint64 {
		etcd := s.connectEtcd([]string{endpoint})
		response, err := etcd.Status(s.ctx, endpoint)
		testsupport.RequireNoError(t, err)
		return response.Header.ClusterId
	}
	clusterIDs := []uint64{
		getClusterID(s.Source.Endpoints[0]), getClusterID(s.Source.Endpoints[1]), getClusterID(s.ListGateways()[0]),
	}
	s.runSteps("seed", "move all", "promote", "retire")

	listenOnLoopback := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	listener, next := listenOnLoopback(), s.Site
	// The next target never answers.
	next.Source, next.Target.Name, next.Target.Endpoints = s.Target, "next",
		[]string{listenOnLoopback().Addr().String()}
	next.Bridges = slices.Clone(s.Bridges[:1])
	next.Bridges[0].Gateway = listener.Addr().String()
	target := cluster.New(cluster.Address{Format: next.Target.Version, Endpoints: next.Target.Endpoints},
		network.DialTCP)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		if err := gateway.Serve(t.Context(), listener, gateway.Config{
			Site: next, Own: next.ListAllGateways()[0], Dial: network.DialTCP, Source: s.monitor.Target, Target: target,
			Queue: admission.NewQueue(), EtcdClients: &etcdconn.Table{IsGateway: true},
			Logger: slog.New(slog.DiscardHandler),
		}); err != nil {
			t.Error(err)
		}
	})
	testsupport.RequireNoError(t, s.checkMembers(s.connectEtcd(next.ListGateways()), next.ListGateways()))
	clusterIDs = append(clusterIDs, getClusterID(next.ListGateways()[0]))
	if len(slices.Compact(slices.Clone(clusterIDs))) != 1 {
		t.Errorf("two nodes, a gateway and a gateway of the next migration have the cluster IDs %x, expected one",
			clusterIDs)
	}
}

func TestGatewayOfTheNextMigrationListsForwardingNodes(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("seed", "move all", "promote", "retire")
	s.testbed.Select(0, testbed.RoleBridge).Terminate()
	address := s.Bridges[0].Gateway
	startGateway(t, "--name", "next", "--listen", address,
		"--cluster", "target", "--version", "v2", "--endpoints", strings.Join(s.Target.Endpoints, ","))
	s.waitUntil(func() error {
		status, err := s.orchestrator.GetStatus(s.ctx)
		if err == nil && !strings.Contains(fmt.Sprint(status.Sites[0].EtcdHosts), "127.0.0.1 forwarding node") {
			err = fmt.Errorf("the hosts are %v, expected the forwarding nodes", status.Sites[0].EtcdHosts)
		}
		return err
	})
}

func TestSourceThatReturnsEmptyFailsNoCall(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("seed", "move all", "promote", "retire")
	source := s.testbed.Select(0, testbed.RoleSource)
	restart := source.Kill()
	testsupport.RequireNoError(t, source.EraseDisks())
	restart()
	// A client that knows only the source is told why it is not served.
	sourceOnly := pb.NewKVClient(s.connectEtcd(s.Source.Endpoints).ActiveConnection())
	s.waitUntil(func() error {
		if _, err := sourceOnly.Range(s.ctx, &pb.RangeRequest{Key: []byte("key")}); !strings.Contains(fmt.Sprint(err),
			"cutover init") {
			return fmt.Errorf("a read returned %w, expected an error that names cutover init", err)
		}
		return nil
	})

	// This client first learns of the gateways when it is connected to every node.
	etcd := s.connectEtcd(s.Source.Endpoints)
	for range 3 * len(s.Source.Endpoints) {
		_, err := pb.NewMaintenanceClient(etcd.ActiveConnection()).Status(s.ctx, &pb.StatusRequest{},
			grpc.WaitForReady(true))
		testsupport.RequireNoError(t, err)
	}
	etcd.SetEndpoints(slices.Concat(s.Source.Endpoints, s.ListGateways())...)
	revision := s.putKey(etcd, "key", "")
	watch := etcd.Watch(s.ctx, "key", clientv3.WithRev(revision+1))
	for range 50 {
		s.expectEvent(watch, s.putKey(etcd, "key", ""))
	}
}
