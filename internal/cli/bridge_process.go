package cli

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/bridge"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
)

// memberCheckInterval is far below the time between the publication of a new voter and the removal of an old one.
const memberCheckInterval = 200 * time.Millisecond

var errMembersChanged = errors.New("a cluster's members have changed")

// bridgeProcess seeds, mirrors and relays between the present voters of a site's clusters. The process's gateway
// follows the members by itself, and keeps the clients of the plan.
type bridgeProcess struct {
	// site has the endpoints of clients. It belongs to followMembers.
	site    plan.Site
	own     plan.Bridge
	policy  security.Policy
	lag     *metrics.MirrorLag
	clients atomic.Pointer[bridgeClients]
}

type bridgeClients struct{ source, target *cluster.Client }

func (p *bridgeProcess) newClients(site plan.Site) bridgeClients {
	dial := certs.NewSiteDialer(p.policy.Credentials, network.NewDialer(network.ClassLink), site)
	source := cluster.New(cluster.Address{Format: site.Source.Version, Endpoints: site.Source.Endpoints}, dial)
	target := cluster.New(cluster.Address{Format: site.Target.Version, Endpoints: site.Target.Endpoints}, dial)
	for _, planned := range site.Bridges {
		target.PlannedRelays += planned.SourceRelay + " "
		source.PlannedRelays += planned.TargetRelay + " "
	}
	target.NewStatusRequest = func() *replication.StatusRequest {
		report := replication.BridgeReport{Name: p.own.Name}
		if credentials := p.policy.Credentials; credentials != nil {
			report.Certificates = metrics.DescribeValidities(credentials.GetValidity())
		}
		return &replication.StatusRequest{Bridge: report}
	}
	source.NewStatusRequest = func() *replication.StatusRequest {
		request := target.NewStatusRequest()
		request.EtcdMembers = gateway.ListMembers(site, source.GetView())
		return request
	}
	return bridgeClients{source, target}
}

// runPolls returns nil when ctx ends.
func (c bridgeClients) runPolls(ctx context.Context) error {
	var pollers sync.WaitGroup
	pollers.Go(func() { c.source.Run(ctx) })
	c.target.Run(ctx)
	pollers.Wait()
	return nil
}

// followMembers starts the bridge again with new clients after each change of members. The caller polls the first ones.
func (p *bridgeProcess) followMembers(ctx context.Context) error {
	err := p.serveClients(ctx)
	for errors.Is(err, errMembersChanged) {
		newServerLogger().Info("following the changed members", "site", p.site.Name, "bridge", p.own.Name,
			"source", p.site.Source.Endpoints, "target", p.site.Target.Endpoints)
		clients := p.newClients(p.site)
		p.clients.Store(&clients)
		err = runTogether(ctx, clients.runPolls, p.serveClients)
	}
	return err
}

// serveClients runs until ctx ends, or returns errMembersChanged with the new endpoints in p.site.
func (p *bridgeProcess) serveClients(ctx context.Context) error {
	site, source, target := p.site, p.clients.Load().source, p.clients.Load().target
	sourceListener, err := p.policy.Listen(network.ClassLink, p.own.SourceRelay, security.ProtocolGRPC,
		certs.GetNode(site.Name, site.Source))
	if err != nil {
		return err
	}
	defer sourceListener.Close()
	targetListener, err := p.policy.Listen(network.ClassLink, p.own.TargetRelay, security.ProtocolGRPC,
		certs.GetNode(site.Name, site.Target))
	if err != nil {
		return err
	}
	defer targetListener.Close()
	var plannedNames []string
	for _, planned := range site.Bridges {
		plannedNames = append(plannedNames, planned.Name)
	}
	return runTogether(ctx,
		func(ctx context.Context) error {
			bridge.Run(ctx, bridge.Config{
				Name: p.own.Name, PlannedNames: plannedNames, Source: source, Target: target,
				Logger:            newServerLogger().With("site", site.Name, "bridge", p.own.Name),
				ObserveForwardLag: p.lag.NewObserver(metrics.DirectionForward),
				ObserveReverseLag: p.lag.NewObserver(metrics.DirectionReverse),
			})
			return nil
		},
		func(ctx context.Context) error { return bridge.WatchFeatureVersion(ctx, source, target) },
		func(ctx context.Context) error {
			return wireserver.Serve(ctx, site.Source.Version, sourceListener, wireserver.Backend{Relay: target})
		},
		func(ctx context.Context) error {
			return wireserver.Serve(ctx, site.Target.Version, targetListener, wireserver.Backend{Relay: source})
		},
		func(ctx context.Context) error {
			for wakeup.Sleep(ctx, memberCheckInterval) {
				if updateEndpoints(&p.site.Source, source.GetView()) ||
					updateEndpoints(&p.site.Target, target.GetView()) {
					return errMembersChanged
				}
			}
			return nil
		},
	)
}

// updateEndpoints reports whether view shows other voters for planned, and then stores their addresses there.
func updateEndpoints(planned *plan.Cluster, view cluster.View) bool {
	status, found := view.GetLatest()
	addresses := view.ListChangedVoters()
	if !found || status.Cluster != planned.Name || addresses == nil {
		return false
	}
	planned.Endpoints = addresses
	return true
}
