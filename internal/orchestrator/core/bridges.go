package core

import (
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
)

// listBridgeNames returns the bridges that have reported to any of views. isKnown is false unless each view that
// answers takes such reports.
func listBridgeNames(views []NodeView) (names []string, isKnown bool) {
	answering := listAnswering(views)
	for _, view := range answering {
		if view.Status.Bridges == nil {
			return nil, false
		}
		for _, report := range view.Status.Bridges.Reports {
			names = append(names, report.Name)
		}
	}
	return names, len(answering) > 0
}

// checkBridges fails if no bridge polls one of the clusters, so that a seed would stall.
func (f *observedSite) checkBridges() *refusal {
	for _, cluster := range []*observedCluster{f.source, f.target} {
		if names, isKnown := listBridgeNames(cluster.views); isKnown && len(names) == 0 {
			return refuseTemporarily("start the bridges with this plan", "no bridge has polled cluster %s for %s",
				cluster.Name, replication.BridgeReportLifetime)
		}
	}
	return nil
}

// describeSilentBridges names each planned bridge that has not reported. The bridges of etcd report to the gateways.
func (f *observedSite) describeSilentBridges() (problems []string) {
	views, receiver := slices.Concat(f.source.views, f.target.views), "node"
	if !f.capabilities.ServesClients {
		views, receiver = f.gateways, "gateway"
	}
	names, isKnown := listBridgeNames(views)
	for _, bridge := range f.site.Bridges {
		if isKnown && !slices.Contains(names, bridge.Name) && !slices.Contains(names, "") {
			problems = append(problems, fmt.Sprintf("%s is stopped or reaches no %s", bridge.Name, receiver))
		}
	}
	return problems
}

// ListBridgeCertificates returns the certificates that the bridges have reported, with duplicates.
func (o Observation) ListBridgeCertificates() (certificates []replication.Certificate) {
	for _, view := range listAnswering(slices.Concat(o[:]...)) {
		if list := view.Status.Bridges; list != nil {
			for _, report := range list.Reports {
				certificates = append(certificates, report.Certificates...)
			}
		}
	}
	return certificates
}
