package cli

import (
	"context"
	"slices"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
)

// serveEtcdBridge listens on nothing, and needs only etcd's own certificates.
func serveEtcdBridge(ctx context.Context, site plan.Site, name string) error {
	connections, err := etcd.OpenSite(site, network.NewDialer(network.ClassLink))
	if err != nil {
		return err
	}
	defer connections.Close()
	exporter.SetSource(func() metrics.Snapshot {
		return metrics.Bridge{
			Site: site, Source: connections.GetProbedView(protocol.Source),
			Target: connections.GetProbedView(protocol.Target),
		}
	})
	rank := slices.IndexFunc(site.Bridges, func(bridge plan.Bridge) bool { return bridge.Name == name })
	return connections.RunBridge(ctx, rank, newServerLogger().With("site", site.Name, "bridge", name))
}
