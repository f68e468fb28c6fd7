package gateway_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsupport"
)

// streamTracker records the server of a client's latest stream of each method.
type streamTracker struct{ servers sync.Map }

func (r *streamTracker) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err == nil {
		server, _ := peer.FromContext(stream.Context())
		r.servers.Store(method, server.Addr.String())
	}
	return stream, err
}

func (r *streamTracker) checkServers(expected []string) (err error) {
	count := 0
	r.servers.Range(func(method, server any) bool {
		if count++; !slices.Contains(expected, server.(string)) {
			err = fmt.Errorf("%s is on %s, expected one of %v", method, server, expected)
		}
		return true
	})
	if count != 2 {
		return fmt.Errorf("%d kinds of stream have been opened, expected 2", count)
	}
	return err
}

func (s *site) keepLeaseAlive(etcd *clientv3.Client) {
	lease, err := etcd.Grant(s.ctx, 60)
	testsupport.RequireNoError(s.tb, err)
	_, err = etcd.KeepAlive(s.ctx, lease.ID)
	testsupport.RequireNoError(s.tb, err)
}

func (s *site) expectRetireRefusal(fragment string) {
	s.tb.Helper()
	s.waitUntil(func() error {
		err := s.issueStep("retire")
		if err == nil {
			s.tb.Fatalf("retire succeeded, expected a refusal with %q", fragment)
		}
		if strings.Contains(err.Error(), fragment) {
			return nil
		}
		return err
	})
}

func (s *site) waitForDependentCount(expected int64) {
	s.tb.Helper()
	s.waitUntil(func() error {
		status, err := s.orchestrator.GetStatus(s.ctx)
		if err != nil {
			return err
		}
		if hosts := status.Sites[0].EtcdHosts; len(hosts) != 1 || hosts[0].DependentCount != expected {
			return fmt.Errorf("the hosts are %+v, expected one with %d dependent clients", hosts, expected)
		}
		return nil
	})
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
	if slices.Sort(addresses); !slices.Equal(addresses, slices.Sorted(slices.Values(expected))) {
		return fmt.Errorf("the members are %v, expected %v", addresses, expected)
	}
	return nil
}

func TestDrainMovesStreamsAndServesClientsWithoutAGateway(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	// The gateways are added once the streams are open, so that those start on the source.
	var streams streamTracker
	covered := s.connectEtcd(s.Source.Endpoints, grpc.WithChainStreamInterceptor(streams.interceptStream))
	s.putKey(covered, "idle", "before the watch")
	idleWatch := covered.Watch(s.ctx, "idle")
	s.keepLeaseAlive(covered)
	s.waitUntil(func() error { return streams.checkServers(s.Source.Endpoints) })
	covered.SetEndpoints(slices.Concat(s.Source.Endpoints, s.ListGateways())...)

	s.putKey(covered, "other", "")
	_, err := covered.Compact(s.ctx, s.putKey(covered, "other", ""))
	testsupport.RequireNoError(t, err)
	sourceOnly := s.connectEtcd(s.Source.Endpoints[:1])
	sourceWatch := sourceOnly.Watch(s.ctx, "idle")

	s.runSteps("seed", "move all", "promote")
	s.waitUntil(func() error { return streams.checkServers(s.ListGateways()) })
	revision := s.putKey(sourceOnly, "idle", "after the drain")
	s.expectEvent(idleWatch, revision)
	s.expectEvent(sourceWatch, revision)
	s.waitForDependentCount(1)
	s.expectRetireRefusal("1 of the 2 etcd clients on 127.0.0.1")

	// A client of the gateways alone balances the counts, but the watch keeps coming back.
	gatewayOnly := s.connectEtcd(s.ListGateways())
	s.putKey(gatewayOnly, "other", "")
	s.waitUntil(func() error {
		status, err := s.orchestrator.GetStatus(s.ctx)
		if err == nil && (status.Sites[0].EtcdHosts[0].GatewayCount != 2 || status.Sites[0].EtcdHosts[0].DependentCount != 1) {
			err = fmt.Errorf("the hosts are %+v, expected 2 clients on the gateways and 1 dependent", status.Sites[0].EtcdHosts)
		}
		return err
	})
	testsupport.RequireNoError(t, sourceOnly.Close())
	s.expectRetireRefusal("called the source and disconnected")

	s.waitUntil(func() error { return s.checkMembers(covered, slices.Concat(s.Source.Endpoints, s.ListGateways())) })
	s.waitUntil(func() error {
		_, err := s.orchestrator.RunStep(s.ctx, s.Name, core.Step{Action: core.ActionRetire, AbandonedEtcdHosts: "127.0.0.1"}, nil)
		return err
	})
	s.waitUntil(func() error { return s.checkMembers(covered, s.ListGateways()) })
	late := s.connectEtcd(s.Source.Endpoints)
	ctx, cancel := context.WithTimeout(s.ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := late.Get(ctx, "idle"); err == nil {
		t.Error("the retired source served a new connection")
	}
	s.testbed.Select(0, testbed.RoleSource).Terminate()
	s.expectEvent(idleWatch, s.putKey(covered, "idle", "after retire"))
}

func TestRetireDrainsAClientWhoseNameNowResolvesToAGateway(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	var address sync.Map
	address.Store("etcd", s.Source.Endpoints[0])
	etcd := s.connectEtcd([]string{"127.0.0.1:2379"}, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		resolved, _ := address.Load("etcd")
		return network.DialTCP(ctx, resolved.(string))
	}))
	watch := etcd.Watch(s.ctx, "key")
	s.expectEvent(watch, s.putKey(etcd, "key", "on the source"))
	address.Store("etcd", s.ListGateways()[0])

	s.runSteps("seed", "move native", "promote")
	s.waitForDependentCount(1)
	s.runSteps("retire")
	s.testbed.Select(0, testbed.RoleSource).Terminate()
	s.expectEvent(watch, s.putKey(etcd, "key", "on the gateway"))
}
