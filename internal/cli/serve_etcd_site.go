package cli

import (
	"context"
	"log/slog"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
)

// exportCertificateFiles adds the plan's certificate files on this machine to the metrics of the process called name,
// and returns the function that lists them.
func exportCertificateFiles(site plan.Site, name string) func() []replication.Certificate {
	files := etcd.NewCertificateFiles(site)
	listFiles := func() []replication.Certificate { return files.ListCertificates(name) }
	exporter.SetCertificateFiles(listFiles)
	return listFiles
}

// openServedEtcdSite is etcd.OpenSite for a gateway or a bridge. It dials a v2 target with the directory
// site.Target.Identity, and follows its files until ctx ends.
func openServedEtcdSite(ctx context.Context, site plan.Site, logger *slog.Logger) (*etcd.Connections, error) {
	dial := network.NewDialer(network.ClassLink)
	if site.Target.Version != codec.V2 || site.Target.Identity == "" {
		return etcd.OpenSite(site, dial)
	}
	credentials, err := security.Load(site.Target.Identity, certs.ListGatewayPatterns(site.Name)...)
	if err != nil {
		return nil, err
	}
	followCredentials(ctx, credentials, logger)
	site.Target.Identity = ""
	return etcd.OpenSite(site, certs.NewSiteDialer(credentials, dial, site))
}
