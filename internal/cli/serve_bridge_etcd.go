package cli

import (
	"context"
	"slices"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/plan"
)

// serveEtcdBridge listens on nothing.
func serveEtcdBridge(ctx context.Context, site plan.Site, name string) error {
	logger := newServerLogger().With("site", site.Name, "bridge", name)
	connections, err := openServedEtcdSite(ctx, site, logger)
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
	return connections.RunBridge(ctx, rank, logger)
}
