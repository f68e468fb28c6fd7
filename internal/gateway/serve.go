package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway/proxy"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

// siteStateInterval is that of the polls of the clusters.
const siteStateInterval = 50 * time.Millisecond

// Config describes one gateway.
type Config struct {
	Site plan.Site
	// Own is this gateway's name and address.
	Own plan.Gateway
	// IsDedicated is false for a gateway in a bridge, which takes no library sessions.
	IsDedicated bool
	// Dial connects to the nodes.
	Dial network.DialFunc
	// Source and Target are the clients of the site's clusters. The caller keeps them polling.
	Source, Target *cluster.Client
	// Queue holds the waiting requests. Serve runs it.
	Queue *admission.Queue
	// EtcdClients tracks the connections of stock clients.
	EtcdClients *etcdconn.Table
	// ProgressInterval is etcdapi.Member.ProgressNotifyInterval.
	ProgressInterval time.Duration
	// OnServing, if set, gets the sources of a dedicated gateway's metrics once it has started.
	OnServing func(getStatus func() *replication.Status, getProxyStatus func() proxy.Status)
	Logger    *slog.Logger
}

// Serve runs a gateway on listener, which it closes. When ctx ends, it lets its clients leave and returns nil.
// It completes no handshake until it has reached a cluster, so clients use their other endpoints.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	site, queue, etcdClients := config.Site, config.Queue, config.EtcdClients
	defer listener.Close()
	startupContext, endStartup := context.WithCancel(ctx)
	clientListener := newStartupListener(startupContext, listener)
	var clusters []client.Cluster
	for _, planned := range []plan.Cluster{site.Source, site.Target} {
		if len(planned.Endpoints) > 0 {
			clusters = append(clusters,
				client.Cluster{Protocol: planned.Version.String(), Endpoints: planned.Endpoints})
		}
	}
	service, err := Connect(ctx, clusters, site.Keyspace, config.Dial, config.Logger)
	endStartup()
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer service.Close()
	tracker := newSiteTracker(config, service.GetKeyspace())
	defer tracker.Close()
	service.SetSite(kv.GatewayGroup, tracker.state.Load)
	updatePools := func() { service.followTopology(ctx, site.EtcdGroups, config.Logger) }
	updatePools()
	admitted := NewAdmittedService(service, queue)
	var sourceURLs []string
	// Only v1 nodes serve etcd's API.
	if site.Source.Version == codec.V1 {
		sourceURLs = security.ListURLs(listener, site.Source.Endpoints...)
	}
	listVoterURLs := func() []string {
		return security.ListURLs(listener, tracker.findChangedV1Cluster(site.Source.Name).ListAddresses()...)
	}
	member := etcdapi.Member{
		ProgressNotifyInterval: config.ProgressInterval,
		Cluster:                string(site.Source.Name), Name: config.Own.Name,
		ClientURLs: []string{security.GetURL(listener, config.Own.Address)},
		SiteURLs:   append(security.ListURLs(listener, site.ListGateways()...), sourceURLs...),
		WriteSnapshot: func(ctx context.Context, output io.Writer) error {
			return cluster.WriteBackup(ctx, output, tracker.keyspace, tracker.ListClients()...)
		},
		// The gateways of bridges may have stopped after a retire.
		AreAddedURLsComplete: func() bool {
			return slices.ContainsFunc(tracker.getTopology().Gateways, func(g kv.Server) bool { return g.IsDedicated })
		},
		ListAddedURLs: func() []string {
			// A topology without this gateway may be older than its plan, if it has one.
			addresses := tracker.getTopology().ListGatewayAddresses()
			if slices.Contains(addresses, config.Own.Address) || len(site.ListGateways()) == 0 {
				return append(security.ListURLs(listener, addresses...), listVoterURLs()...)
			}
			return listVoterURLs()
		},
		IsRetired: func(siteURL string) bool {
			if !slices.Contains(sourceURLs, siteURL) {
				return false
			}
			voterURLs := listVoterURLs()
			return len(voterURLs) > 0 && !slices.Contains(voterURLs, siteURL) ||
				isSourceDropped(site.Source.Name, tracker.state.Load(), config.Source.GetView(),
					service.defaultPool.clients[0].GetStatus().Cluster)
		},
		GetName: func(siteURL string) string {
			for _, known := range ListMembers(site, tracker.getSourceView()) {
				if security.GetURL(listener, known.Address) == siteURL {
					return known.Name
				}
			}
			for _, known := range tracker.getTopology().Gateways {
				if security.GetURL(listener, known.Address) == siteURL {
					return known.Name
				}
			}
			return ""
		},
		GetStatus: func() etcdapi.MemberStatus {
			return service.GetMemberStatus(config.Own.Name, etcdClients.GetOutage(), getDataBytes(tracker.ListViews()))
		},
	}
	serveContext, stopServing := etcdClients.NewServeContext(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopServing()
	getStatus := func() *replication.Status {
		status := &replication.Status{Node: config.Own.Name, Groups: service.listGroupLoads(queue)}
		status.Serving = service.IsServing()
		status.Site, status.LibraryHosts = tracker.state.Load(), service.ListLibraryHosts()
		status.ReachesOnlyTarget = reachesOnlyTarget(site, status.Site, tracker.ListViews())
		if site.Source.Version != codec.V1 {
			// These nodes are in no plan, so nothing else shows that the gateway is in use.
			status.LibraryHosts = append(status.LibraryHosts, service.counts.listHosts(forwarderName)...)
		}
		etcdClients.FillStatus(status)
		return status
	}
	var libraryProxy muxserver.Proxy
	if config.IsDedicated {
		relay := proxy.Start(proxy.Config{Topology: tracker.Update(), Dial: config.Dial, Logger: config.Logger})
		defer relay.Close()
		var stopDrain context.CancelFunc
		serveContext, stopDrain = extendUntilDrained(ctx, serveContext, relay)
		defer stopDrain()
		libraryProxy, tracker.setTopology = relay, relay.SetTopology
		if config.OnServing != nil {
			config.OnServing(getStatus, relay.GetStatus)
		}
	}
	tasks.Go(func() { queue.Run(serveContext) })
	if config.IsDedicated {
		tasks.Go(func() { cluster.FenceOutdatedPrimaries(serveContext, tracker.ListClients, config.Logger) })
	}
	tasks.Go(func() { wakeup.RunEvery(serveContext, siteStateInterval, tracker.updateState) })
	tasks.Go(func() { wakeup.RunEvery(serveContext, siteStateInterval, updatePools) })
	health := etcdconn.Health{Service: service, IsServing: service.IsServing, GetRules: service.GetRules}
	tasks.Go(func() { etcdClients.Run(serveContext, health) })
	return wireserver.Serve(serveContext, codec.V1, clientListener, wireserver.Backend{
		Service:      admitted,
		RegisterGRPC: func(server grpc.ServiceRegistrar) { etcdapi.Register(server, admitted, member) },
		Proxy:        libraryProxy,
		EtcdClients:  etcdClients,
		Logger:       config.Logger,
		Status:       func(*replication.StatusRequest) *replication.Status { return getStatus() },
	})
}

// ListMembers returns the gateways of site, and the nodes of source that have ever answered.
func ListMembers(site plan.Site, source cluster.View) (members []replication.EtcdMember) {
	for _, gateway := range site.ListAllGateways() {
		members = append(members, replication.EtcdMember{Address: gateway.Address, Name: gateway.Name})
	}
	for _, node := range source.Nodes {
		if node.Status != nil {
			members = append(members, replication.EtcdMember{Address: node.Address, Name: node.Status.Node})
		}
	}
	return members
}

func getDataBytes(views []cluster.View) (size int64) {
	for _, view := range views {
		for _, status := range view.GetRecent() {
			size = max(size, status.DataBytes)
		}
	}
	return size
}
