package gateway_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestGatewayThatStartsIsolatedClosesConnections(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	var isHealed atomic.Bool
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if !isHealed.Load() {
			return nil, errors.New("the gateway is isolated")
		}
		return network.DialTCP(ctx, address)
	}
	stopped := make(chan error, 1)
	go func() {
		stopped <- gateway.Serve(t.Context(), listener, gateway.Config{
			Site: s.Site, Own: s.ListAllGateways()[0], Dial: dial, Source: s.monitor.Source, Target: s.monitor.Target,
			Queue: admission.NewQueue(), EtcdClients: &etcdconn.Table{IsGateway: true},
			Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() { testsupport.RequireNoError(t, <-stopped) })

	conn, err := network.DialTCP(s.ctx, listener.Addr().String())
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	testsupport.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(waitTimeout)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("Read returned %v, expected %v", err, io.EOF)
	}
	isHealed.Store(true)
	s.putKey(s.connectEtcd([]string{listener.Addr().String()}), "key", "after the partition")
}

func TestGatewayServesOnlyThePinnedKeyspace(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	pinned := s.Site
	pinned.Keyspace, pinned.Target.Endpoints = 7, nil
	err = gateway.Serve(s.ctx, listener, gateway.Config{
		Site: pinned, Own: s.ListAllGateways()[0], Dial: network.DialTCP, Source: s.monitor.Source,
		Target: s.monitor.Target,
		Queue:  admission.NewQueue(), EtcdClients: &etcdconn.Table{IsGateway: true},
		Logger: slog.New(slog.DiscardHandler),
	})
	if !errors.Is(err, client.ErrKeyspaceMismatch) {
		t.Errorf("Serve returned %v, expected ErrKeyspaceMismatch", err)
	}
}
