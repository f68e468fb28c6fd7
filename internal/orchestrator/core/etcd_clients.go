package core

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// EtcdHost counts the connections of stock etcd clients of one library on one host, or the sessions of library
// clients that no voter serves. A client that balances its calls has one connection to each of its endpoints,
// so each count is the highest of any one server.
type EtcdHost struct {
	Host         string                  `json:"host"`
	Library      replication.EtcdLibrary `json:"library"`
	SourceCount  int64                   `json:"source_count"`
	GatewayCount int64                   `json:"gateway_count"`
	// IsSourceUnknown is true if the source is etcd, which does not report its connections. SourceCount is then 0.
	IsSourceUnknown bool `json:"is_source_unknown,omitempty"`
	// Group is empty for kv.GatewayGroup.
	Group string `json:"group,omitempty"`
}

func (f *observedSite) listRecentGateways() []NodeView { return listAnswering(f.gateways) }

func listAnswering(views []NodeView) []NodeView {
	return slices.DeleteFunc(slices.Clone(views), func(view NodeView) bool { return !view.isAnswering() })
}

func (v NodeView) isAnswering() bool { return v.Status != nil && v.Age <= maxStatusAge }

// listEtcdHosts returns the hosts with an etcd client on the source or on a gateway, sorted.
func (f *observedSite) listEtcdHosts() []EtcdHost {
	hosts := map[EtcdHost]EtcdHost{}
	addCounts := func(clients replication.HostClients, sourceCount, gatewayCount int64) {
		key := EtcdHost{Host: clients.Host, Library: clients.Library, Group: clients.Group,
			IsSourceUnknown: !f.capabilities.ServesClients}
		host := cmp.Or(hosts[key], key)
		host.SourceCount, host.GatewayCount = max(host.SourceCount, sourceCount), max(host.GatewayCount, gatewayCount)
		if host != key {
			hosts[key] = host
		}
	}
	// A gateway that has inherited a node's address answers there too, and is no member of the cluster.
	for _, view := range listAnswering(f.source.views) {
		for _, clients := range slices.Concat(view.Status.UnmanagedHosts, view.Status.LibraryHosts) {
			addCounts(clients, clients.ConnectionCount, 0)
		}
	}
	for _, view := range f.listRecentGateways() {
		for _, clients := range slices.Concat(view.Status.UnmanagedHosts, view.Status.LibraryHosts) {
			addCounts(clients, 0, clients.ConnectionCount)
		}
	}
	return slices.SortedFunc(maps.Values(hosts), func(a, b EtcdHost) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Library, b.Library), cmp.Compare(a.Group, b.Group))
	})
}

// isSourceNeeded reports whether a lost link calls for a rollback, not a detach. Any client of the source counts,
// unless a rollback would leave every gateway without a primary. Then only those count that would lose service by a
// detach.
func (f *observedSite) isSourceNeeded() bool {
	if !f.capabilities.ServesClients {
		// The contact is the gateways', so this says that they reach only the source.
		return f.source.getContactAge() > 2*f.target.getContactAge()+confirmationPeriod
	}
	gateways := f.listRecentGateways()
	reachesSource := func(view NodeView) bool { return !view.Status.ReachesOnlyTarget }
	if len(gateways) == 0 || slices.ContainsFunc(gateways, reachesSource) {
		return f.source.mayHaveClients(hasClients)
	}
	hasLibraryClients := func(status *replication.Status) bool {
		return slices.ContainsFunc(status.Groups, func(clients replication.GroupClients) bool {
			return countLibraryClients(clients) > 0
		})
	}
	if f.source.mayHaveClients(hasLibraryClients) {
		return true
	}
	isIsolated := func(status *replication.Status) bool {
		return len(status.UnmanagedHosts) > 0 && (status.Forwarding == nil || !status.Forwarding.IsReady)
	}
	return slices.ContainsFunc(f.source.recent, isIsolated) &&
		slices.ContainsFunc(f.listEtcdHosts(), func(host EtcdHost) bool { return host.SourceCount > host.GatewayCount })
}

// countLibraryClients omits the gateways' own connections. Nodes of v0.2.0 report no PoolCount.
func countLibraryClients(clients replication.GroupClients) int64 {
	if clients.Group == kv.GatewayGroup {
		return 0
	}
	return clients.ActiveCount - clients.PoolCount
}

func (f *observedSite) hasStockClients(group string) bool {
	return group == kv.GatewayGroup || kv.HasEtcdGroup(f.site.EtcdGroups, group)
}

// countClients returns the clients of group on each cluster. Its stock clients are where the gateways' connections
// for them are, or else at the home of its route. hosts is the result of listEtcdHosts.
func (f *observedSite) countClients(group string, hosts []EtcdHost) (sourceCount, targetCount int64) {
	var stockCount, movedCount int64
	for _, host := range hosts {
		if cmp.Or(host.Group, kv.GatewayGroup) == group {
			stockCount += max(host.SourceCount, host.GatewayCount)
		}
	}
	source, target := f.source.sumClients(group), f.target.sumClients(group)
	sourceCount, targetCount = countLibraryClients(source), countLibraryClients(target)
	sourcePoolCount, targetPoolCount := source.ActiveCount-sourceCount, target.ActiveCount-targetCount
	if poolCount := sourcePoolCount + targetPoolCount; poolCount > 0 {
		movedCount = stockCount * targetPoolCount / poolCount
	} else if f.isRoutedTo(group, f.target) {
		movedCount = stockCount
	}
	return sourceCount + stockCount - movedCount, targetCount + movedCount
}

// countMovingClients returns the clients of group on the source, as countClients counts them.
func (f *observedSite) countMovingClients(group string) replication.GroupClients {
	clients := f.source.sumClients(group)
	clients.ActiveCount, _ = f.countClients(group, f.listEtcdHosts())
	return clients
}

// countEtcdConnections returns the connections of the stock clients of group.
func countEtcdConnections(statuses []*replication.Status, group string) (count int64) {
	for _, status := range statuses {
		for _, clients := range status.UnmanagedHosts {
			if cmp.Or(clients.Group, kv.GatewayGroup) == group {
				count += clients.ConnectionCount
			}
		}
	}
	return count
}
