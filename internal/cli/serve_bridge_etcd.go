package cli

import (
	"context"
	"slices"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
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
	exportCertificateFiles(site, name)
	return runTogether(ctx, func(ctx context.Context) error { return connections.RunBridge(ctx, rank, logger) },
		func(ctx context.Context) error {
			etcd.ReportBridge(ctx, site, network.DialTCP, func() replication.BridgeReport {
				return replication.BridgeReport{Name: name, Certificates: exporter.ListCertificates()}
			})
			<-ctx.Done()
			return nil
		})
}
