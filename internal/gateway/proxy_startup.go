package gateway

import (
	"context"

	"github.com/zorvanne/cutover/internal/gateway/proxy"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

// getPlannedTopology returns the servers of site.
func getPlannedTopology(site plan.Site, keyspace kv.KeyspaceID) kv.Topology {
	topology := kv.Topology{Keyspace: keyspace}
	for _, gateway := range site.Gateways {
		topology.Gateways = append(topology.Gateways, kv.Server{Name: gateway.Name, Address: gateway.Address, IsDedicated: true})
	}
	for _, planned := range []plan.Cluster{site.Source, site.Target} {
		described := kv.ClusterTopology{Name: planned.Name, Protocol: planned.Version.String()}
		for _, address := range planned.Endpoints {
			described.Nodes = append(described.Nodes, kv.Server{Address: address})
		}
		if len(described.Nodes) > 0 {
			topology.Clusters = append(topology.Clusters, described)
		}
	}
	return topology
}

// extendUntilDrained returns a context that ends after serveContext, once relay has no client.
// The end of ctx begins the drain, so library and stock clients leave side by side.
func extendUntilDrained(ctx, serveContext context.Context, relay *proxy.Proxy) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		relay.Drain(extended)
		<-serveContext.Done()
	})
	return extended, func() {
		stop()
		cancel()
	}
}
