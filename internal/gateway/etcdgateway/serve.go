// Package etcdgateway serves etcd's API in front of two unmodified etcd clusters. It adapts etcd.Gateway to
// kv.Service, so package etcdapi treats stock clients as on any other server. See journal/etcd-gateway.md.
package etcdgateway

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

const (
	// healthInterval separates two reads of the revision. The gateway is serving for healthLifetime after each.
	healthInterval = 100 * time.Millisecond
	healthLifetime = 500 * time.Millisecond
	// leaderlessOutage is the outage from which the gateway reports no leader. It outlasts an election.
	leaderlessOutage = 3 * time.Second
)

// Config describes one gateway.
type Config struct {
	// SiteName determines the cluster id that clients see.
	SiteName string
	// Own is this gateway, and Gateways is the member list.
	Own      plan.Gateway
	Gateways []plan.Gateway
	// Clients is indexed by protocol.Side.
	Clients [2]*etcd.Client
	// TLS is that of the listener, or nil for plaintext.
	TLS *tls.Config
	// ProgressInterval is etcdapi.Member.ProgressNotifyInterval.
	ProgressInterval time.Duration
	Logger           *slog.Logger
}

type server struct {
	Config
	gateway     *etcd.Gateway
	service     *service
	connections *etcdconn.Table
	// servingUntil is a time of the gateway's clock.
	servingUntil atomic.Int64
}

// Serve runs a gateway on listener, which it closes. When ctx ends, it lets its clients leave and returns nil.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	s := &server{Config: config, connections: &etcdconn.Table{IsGateway: true}, gateway: &etcd.Gateway{
		Site: etcd.Site{Clusters: [2]etcd.Cluster{config.Clients[0], config.Clients[1]}, Clock: etcd.SystemClock{}},
	}}
	if config.TLS != nil {
		negotiating := config.TLS.Clone()
		negotiating.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, negotiating)
	}
	ctx, stopServing := s.connections.NewServeContext(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopServing()
	backend, member := newService(ctx, s.gateway), s.newMember()
	s.service = backend
	for _, side := range []protocol.Side{protocol.Source, protocol.Target} {
		tasks.Go(func() { s.gateway.PollEpoch(ctx, side) })
	}
	tasks.Go(func() { backend.history.run(ctx) })
	tasks.Go(func() { s.checkHealth(ctx) })
	tasks.Go(func() { s.observeClusters(ctx) })
	tasks.Go(func() { s.connections.Run(ctx, etcdconn.Health{Service: backend, IsServing: s.isServing}) })
	return wireserver.Serve(ctx, codec.V1, listener, wireserver.Backend{
		EtcdClients: s.connections, Logger: config.Logger,
		RegisterGRPC: func(registrar grpc.ServiceRegistrar) {
			etcdapi.Register(registrar, backend, member)
			etcd.RegisterGatewayStatus(registrar, s.getStatus)
		},
	})
}

func (s *server) checkHealth(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, healthInterval) {
		if _, err := s.gateway.ReadRevision(ctx); err == nil {
			s.servingUntil.Store(int64(s.gateway.Clock.GetTime() + healthLifetime))
		}
	}
}

func (s *server) isServing() bool { return int64(s.gateway.Clock.GetTime()) < s.servingUntil.Load() }

// observeClusters logs the changes of the epoch and of each cluster's errors. It also ends the calls that wait for a
// silent cluster on which the epoch no longer depends, as after a detach or a takeover.
func (s *server) observeClusters(ctx context.Context) {
	var loggedEpoch protocol.Epoch
	var hadErrors [2]bool
	wakeup.RunEvery(ctx, healthInterval/2, func() {
		epoch := s.gateway.GetEpoch()
		if !epoch.IsSync() {
			s.Clients[epoch.Primary.GetOther()].AbandonStalledCalls()
		}
		if epoch != loggedEpoch {
			loggedEpoch = epoch
			s.Logger.Info("following a new epoch", "epoch", epoch.Number, "primary", epoch.Primary, "sync", epoch.IsSync())
		}
		for index, client := range s.Clients {
			side, err := protocol.Side(index), client.GetProbeErrors()
			// Without a link, the other cluster need not be running.
			hasErrors := err != nil && (side == epoch.Primary || epoch.Mode >= protocol.ModeAsync)
			if hasErrors && !hadErrors[side] {
				s.Logger.Warn("etcd members do not answer", "cluster", side, "error", err)
			}
			hadErrors[side] = hasErrors
		}
	})
}

func (s *server) getStatus() etcd.GatewayStatus {
	var connections replication.Status
	s.connections.FillStatus(&connections)
	return etcd.GatewayStatus{Name: s.Own.Name, Epoch: s.gateway.GetEpoch(), Hosts: connections.UnmanagedHosts,
		ContactAge:         [2]time.Duration{s.Clients[0].GetContactAge(), s.Clients[1].GetContactAge()},
		FailedRequestCount: s.service.failedCount.Load(), WriteLatency: s.service.writes.getLongest(time.Now())}
}

func (s *server) getPrimary() *etcd.Client { return s.Clients[s.gateway.GetEpoch().Primary] }

// newMember lists only gateways, so that a client that follows the member list never bypasses them.
func (s *server) newMember() etcdapi.Member {
	scheme := "http://"
	if s.TLS != nil {
		scheme = "https://"
	}
	names, siteURLs := map[string]string{}, []string(nil)
	for _, listed := range s.Gateways {
		names[scheme+listed.Address], siteURLs = listed.Name, append(siteURLs, scheme+listed.Address)
	}
	return etcdapi.Member{
		Name: s.Own.Name, ClientURLs: []string{scheme + s.Own.Address}, SiteURLs: siteURLs,
		GetName:                func(siteURL string) string { return names[siteURL] },
		GetStatus:              s.getMemberStatus,
		ProgressNotifyInterval: s.ProgressInterval,
		WriteSnapshot: func(ctx context.Context, output io.Writer) error {
			if _, err := s.gateway.ReadRevision(ctx); err != nil {
				return err
			}
			return s.getPrimary().WriteSnapshot(ctx, output)
		},
	}
}

func (s *server) getMemberStatus() etcdapi.MemberStatus {
	revision := s.gateway.GetReleasedRevision()
	status := etcdapi.MemberStatus{Keyspace: kv.KeyspaceID(xxh3.HashString(s.SiteName)), Term: 1,
		Revision: kv.Revision(revision), AppliedIndex: uint64(revision), CommitIndex: uint64(revision),
		DataBytes: s.getPrimary().GetStatus().GetDbSize()}
	if s.connections.GetOutage() < leaderlessOutage {
		status.Leader = s.Own.Name
	}
	return status
}
