package gateway_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/test/testsupport"
)

// isolatableConnection discards its input while isIsolated is true.
type isolatableConnection struct {
	net.Conn
	isIsolated *atomic.Bool
}

func (c isolatableConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isIsolated.Load() {
			return count, err
		}
	}
}

func TestClientLeavesAnIsolatedGateway(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	var isIsolated atomic.Bool
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := network.DialTCP(ctx, address)
		return isolatableConnection{conn, &isIsolated}, err
	}
	table, stopped := &etcdconn.Table{IsGateway: true}, make(chan error, 1)
	go func() {
		stopped <- gateway.Serve(t.Context(), listener, gateway.Config{
			Site: s.Site, Own: s.ListAllGateways()[0], Dial: dial, Source: s.monitor.Source, Target: s.monitor.Target,
			Queue: admission.NewQueue(), EtcdClients: table, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() { testsupport.RequireNoError(t, <-stopped) })
	isolated, healthy := listener.Addr().String(), s.ListGateways()[1]
	etcd := s.connectEtcd([]string{isolated})
	watch := etcd.Watch(s.ctx, "key")
	etcd.SetEndpoints(isolated, healthy)

	isIsolated.Store(true)
	s.expectEvent(watch, s.putKey(s.connectEtcd([]string{healthy}), "key", "during the partition"))
	testsupport.WaitUntil(t, waitTimeout, "the outage lasts 4 s", func() bool {
		return table.GetOutage() > 4*time.Second
	})
	s.expectEvent(watch, s.putKey(etcd, "key", "with both endpoints"))
	if _, err := s.connectEtcd([]string{isolated}).Put(clientv3.WithRequireLeader(s.ctx), "key",
		"refused"); !errors.Is(err, rpctypes.ErrNoLeader) {
		t.Fatalf("a require-leader put returned %v, expected %v", err, rpctypes.ErrNoLeader)
	}
}
