// Package etcdgateway serves etcd's API in front of two unmodified etcd clusters. It adapts etcd.Gateway to
// kv.Service, so package etcdapi treats stock clients as on any other server. See journal/etcd-gateway.md.
package etcdgateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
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
	healthInterval = 200 * time.Millisecond
	healthLifetime = 600 * time.Millisecond
	// leaderlessOutage is the outage from which the gateway reports no leader. It outlasts an election.
	leaderlessOutage = 3 * time.Second
	// maxStartupWait is how long connections wait for a starting gateway. It outlasts the first poll of a target that
	// drops packets. After it the gateway reports its status, even if it cannot serve.
	maxStartupWait       = 4 * time.Second
	startupCheckInterval = 10 * time.Millisecond
)

// Config describes one gateway.
type Config struct {
	// SiteName determines the cluster id that clients see.
	SiteName string
	// Own is this gateway, and Gateways is the member list.
	Own      plan.Gateway
	Gateways []plan.Gateway
	// Clients is indexed by protocol.Side.
	Clients   [2]*etcd.Client
	Migration protocol.MigrationID
	// TLS is that of the listener, or nil for plaintext.
	TLS *tls.Config
	// ProgressInterval is etcdapi.Member.ProgressNotifyInterval.
	ProgressInterval time.Duration
	// ListCertificates, if set, returns the process's own certificates.
	ListCertificates func() []replication.Certificate
	Logger           *slog.Logger
}

// Server is one gateway.
type Server struct {
	config      Config
	site        siteUpstream
	service     *service
	connections *etcdconn.Table
	// liveness is indexed by protocol.Side.
	liveness [2]etcd.Liveness
	// servingUntil is a time of the site's clock.
	servingUntil atomic.Int64
	bridges      replication.BridgeTable
}

// NewServer returns a gateway that does nothing until Serve.
func NewServer(config Config) *Server {
	site := siteUpstream{clients: config.Clients, Gateway: &etcd.Gateway{
		Site: etcd.Site{Clusters: [2]etcd.Cluster{config.Clients[0], config.Clients[1]}, Clock: etcd.SystemClock{},
			Migration: config.Migration},
	}}
	return &Server{config: config, site: site, service: newService(site, config.Logger),
		connections: &etcdconn.Table{IsGateway: true, AdmitsOnlyClients: true}}
}

// Serve runs the gateway on listener, which it closes. When ctx ends, it lets its clients leave and returns nil.
// It fails if the source's release is too old for any member to get a call.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	if s.config.TLS != nil {
		negotiating := s.config.TLS.Clone()
		negotiating.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, negotiating)
	}
	ctx, refuseSource := context.WithCancelCause(ctx)
	defer refuseSource(nil)
	sourceContext := ctx
	ctx, stopServing := s.connections.NewServeContext(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopServing()
	defer s.service.stopBatches()
	for _, side := range []protocol.Side{protocol.Source, protocol.Target} {
		tasks.Go(func() { s.site.PollEpoch(ctx, side) })
		tasks.Go(func() { s.liveness[side].Run(ctx, s.site.clients[side]) })
	}
	tasks.Go(func() { s.service.history.run(ctx) })
	tasks.Go(func() { s.checkHealth(ctx) })
	tasks.Go(func() { s.observeClusters(ctx, refuseSource) })
	tasks.Go(func() { s.connections.Run(ctx, etcdconn.Health{Service: s.service, IsServing: s.IsServing}) })
	s.waitForStartup(sourceContext)
	member := s.newMember()
	err := wireserver.Serve(ctx, codec.V1, listener, wireserver.Backend{
		EtcdClients: s.connections, Logger: s.config.Logger,
		RegisterGRPC: func(registrar grpc.ServiceRegistrar) {
			etcdapi.Register(registrar, s.service, member)
			etcd.RegisterGatewayStatus(registrar, s.answerStatusCall)
		},
	})
	if cause := context.Cause(sourceContext); errors.Is(cause, etcd.ErrOldRelease) {
		return fmt.Errorf("refusing the source: %w", cause)
	}
	return err
}

// waitForStartup delays the handshakes until the gateway serves, or knows that it may not. A client sends its calls to
// every endpoint that has completed one, and they would wait here while the other endpoints could answer.
func (s *Server) waitForStartup(ctx context.Context) {
	for start := time.Now(); !s.IsServing() && s.site.GetProblem() == nil && time.Since(start) < maxStartupWait; {
		if !wakeup.Sleep(ctx, startupCheckInterval) {
			return
		}
	}
}

func (s *Server) checkHealth(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, healthInterval) {
		if _, err := s.site.ReadRevision(ctx); err == nil {
			s.servingUntil.Store(int64(s.site.Clock.GetTime() + healthLifetime))
		}
	}
}

// IsServing reports whether the gateway has just read the revision, with the release that a client's read needs.
func (s *Server) IsServing() bool { return int64(s.site.Clock.GetTime()) < s.servingUntil.Load() }

// observeClusters logs the changes of the epoch and of each cluster's errors. It also ends the calls that wait for a
// unresponsive cluster or a former primary on which the epoch no longer depends, as after a detach or a takeover.
func (s *Server) observeClusters(ctx context.Context, refuseSource context.CancelCauseFunc) {
	var loggedEpoch protocol.Epoch
	var hadErrors [2]bool
	var loggedProblem error
	// soleTenure is the last one that was seen outside sync mode.
	var soleTenure uint64
	wakeup.RunEvery(ctx, healthInterval/4, func() {
		epoch := s.site.GetEpoch()
		if other := s.site.clients[epoch.Primary.GetOther()]; !epoch.IsSync() {
			other.AbandonStalledCalls()
			if soleTenure != epoch.Tenure {
				soleTenure = epoch.Tenure
				other.AbandonCalls()
			}
		}
		if epoch != loggedEpoch {
			loggedEpoch = epoch
			s.config.Logger.Info("following a new epoch", "epoch", epoch.Number, "primary", epoch.Primary.String(),
				"sync", epoch.IsSync())
		}
		problem := s.site.GetProblem()
		logProblemChange(s.config.Logger, epoch.Primary, loggedProblem, problem)
		loggedProblem = problem
		for index, client := range s.site.clients {
			side, err := protocol.Side(index), client.GetProbeErrors()
			// Without a link, the other cluster need not be running.
			hasErrors := err != nil && (side == epoch.Primary || epoch.Mode >= protocol.ModeAsync)
			if hasErrors && !hadErrors[side] {
				s.config.Logger.Warn("etcd members do not answer", "cluster", side.String(), "error", err)
			}
			hadErrors[side] = hasErrors
			if epoch.Number == 0 && side == protocol.Source && errors.Is(err, etcd.ErrOldRelease) &&
				client.HasOnlyOldReleases() {
				refuseSource(err)
			}
		}
	})
}

// answerStatusCall takes the report of a bridge, which may be nil.
func (s *Server) answerStatusCall(ctx context.Context, report *replication.BridgeReport) etcd.GatewayStatus {
	isObserver, status := etcdconn.GetCall(ctx).MarkAsObserver(), s.GetStatus()
	if !isObserver {
		return status
	}
	if report != nil {
		s.bridges.AddReport(time.Now(), *report)
	}
	status.Bridges = s.bridges.ListReports(time.Now())
	if s.config.ListCertificates != nil {
		status.Certificates = s.config.ListCertificates()
	}
	return status
}

// GetStatus describes the gateway itself.
func (s *Server) GetStatus() etcd.GatewayStatus {
	var connections replication.Status
	s.connections.FillStatus(&connections)
	return etcd.GatewayStatus{Name: s.config.Own.Name, Epoch: s.site.GetEpoch(), Hosts: connections.UnmanagedHosts,
		Migration: s.config.Migration, RefusesPrimary: s.site.GetProblem() != nil, Waits: new(s.site.GetWaits()),
		IsQuorumRunning:    [2]bool{s.liveness[0].IsQuorumRunning(), s.liveness[1].IsQuorumRunning()},
		ContactAge:         [2]time.Duration{s.site.clients[0].GetContactAge(), s.site.clients[1].GetContactAge()},
		FailedRequestCount: s.service.failedCount.Load(), WriteLatency: s.service.writes.getLongest(time.Now())}
}

// newMember lists only gateways, so that a client that follows the member list never bypasses them.
func (s *Server) newMember() etcdapi.Member {
	scheme := "http://"
	if s.config.TLS != nil {
		scheme = "https://"
	}
	names, siteURLs := map[string]string{}, []string(nil)
	for _, listed := range s.config.Gateways {
		names[scheme+listed.Address], siteURLs = listed.Name, append(siteURLs, scheme+listed.Address)
	}
	return etcdapi.Member{
		Name: s.config.Own.Name, ClientURLs: []string{scheme + s.config.Own.Address}, SiteURLs: siteURLs,
		GetName:                func(siteURL string) string { return names[siteURL] },
		GetStatus:              s.getMemberStatus,
		ProgressNotifyInterval: s.config.ProgressInterval,
		WriteSnapshot: func(ctx context.Context, output io.Writer) error {
			if _, err := s.site.ReadRevision(ctx); err != nil {
				return err
			}
			return s.site.getPrimary().WriteSnapshot(ctx, output)
		},
	}
}

func (s *Server) getMemberStatus() etcdapi.MemberStatus {
	revision := s.site.GetVisibleRevision()
	status := etcdapi.MemberStatus{Keyspace: kv.KeyspaceID(xxh3.HashString(s.config.SiteName)), Term: 1,
		Revision: kv.Revision(revision), AppliedIndex: uint64(revision), CommitIndex: uint64(revision),
		DataBytes: s.site.getPrimary().GetStatus().GetDbSize()}
	if s.connections.GetOutage() < leaderlessOutage {
		status.Leader = s.config.Own.Name
	}
	return status
}

// logProblemChange logs the start and the end of a reason for which the gateway refuses its primary.
func logProblemChange(logger *slog.Logger, primary protocol.Side, previous, current error) {
	switch {
	case errors.Is(current, previous):
	case current != nil:
		logger.Warn("not serving", "cluster", primary.String(), "error", current)
	default:
		logger.Info("accepted the primary", "cluster", primary.String())
	}
}
