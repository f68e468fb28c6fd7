package core

import (
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
)

// describeGroup counts the clients of the group of route. hosts is the result of listEtcdHosts.
func (f *observedSite) describeGroup(group string, route replication.Route, hosts []EtcdHost) GroupStatus {
	source, target := f.source.sumClients(group), f.target.sumClients(group)
	status := GroupStatus{
		Route: route, Planned: slices.Contains(f.site.ListGroups(), group),
		UnresponsiveCount: source.UnresponsiveCount + target.UnresponsiveCount,
		WatchCount:        source.WatchCount + target.WatchCount,
	}
	status.SourceClientCount, status.TargetClientCount = f.countClients(group, hosts)
	hasSilentGateway := f.hasStockClients(group) && slices.ContainsFunc(f.gateways, NodeView.mayHideClients)
	isPartial := func(cluster *observedCluster) bool {
		return hasSilentGateway ||
			f.capabilities.ServesClients && slices.ContainsFunc(cluster.views, NodeView.mayHideClients)
	}
	status.IsSourceCountPartial = !f.isRetired() && isPartial(f.source)
	status.IsTargetCountPartial = isPartial(f.target)
	return status
}

// mayHideClients reports whether the server may be running, and has not reported its clients.
func (v NodeView) mayHideClients() bool { return !v.isAnswering() && !v.isRefusing() }

// MarkLowerBound returns the formatted count as "N+" if isPartial, or as "-" if it is also 0.
func MarkLowerBound(count string, isPartial bool) string {
	switch {
	case !isPartial:
		return count
	case count == "0":
		return "-"
	}
	return count + "+"
}
