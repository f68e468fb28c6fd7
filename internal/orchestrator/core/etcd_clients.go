package core

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// EtcdHost counts the connections of stock etcd clients of one library on one host. A client that balances its
// calls has one connection to each of its endpoints, so each count is the highest of any one server.
type EtcdHost struct {
	Host         string                  `json:"host"`
	Library      replication.EtcdLibrary `json:"library"`
	SourceCount  int64                   `json:"source_count"`
	GatewayCount int64                   `json:"gateway_count"`
}

func (f *siteFacts) listFreshGateways() []NodeView {
	return slices.DeleteFunc(slices.Clone(f.gateways), func(view NodeView) bool {
		return view.Status == nil || view.Age > maxStatusAge
	})
}

// listEtcdHosts returns the hosts with an etcd client on the source or on a gateway, sorted.
func (f *siteFacts) listEtcdHosts() []EtcdHost {
	hosts := map[EtcdHost]EtcdHost{}
	addCounts := func(clients replication.HostClients, sourceCount, gatewayCount int64) {
		key := EtcdHost{Host: clients.Host, Library: clients.Library}
		host := cmp.Or(hosts[key], key)
		host.SourceCount, host.GatewayCount = max(host.SourceCount, sourceCount), max(host.GatewayCount, gatewayCount)
		if host != key {
			hosts[key] = host
		}
	}
	for _, status := range f.source.fresh {
		for _, clients := range status.UnmanagedHosts {
			addCounts(clients, clients.ConnectionCount, 0)
		}
	}
	for _, view := range f.listFreshGateways() {
		for _, clients := range view.Status.UnmanagedHosts {
			addCounts(clients, 0, clients.ConnectionCount)
		}
	}
	return slices.SortedFunc(maps.Values(hosts), func(a, b EtcdHost) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Library, b.Library))
	})
}

// isSourceNeeded reports whether a lost link calls for a rollback, not a detach. Any client of the source counts, unless
// a rollback would leave every gateway without a primary. Then only those count that would lose service by a detach.
func (f *siteFacts) isSourceNeeded() bool {
	gateways := f.listFreshGateways()
	reachesSource := func(view NodeView) bool { return !view.Status.ReachesOnlyTarget }
	if len(gateways) == 0 || slices.ContainsFunc(gateways, reachesSource) {
		return f.source.mayHaveClients(hasClients)
	}
	hasLibraryClients := func(status *replication.Status) bool {
		return slices.ContainsFunc(status.Groups, func(clients replication.GroupClients) bool {
			return clients.ActiveCount > 0 && clients.Group != kv.GatewayGroup
		})
	}
	return f.source.mayHaveClients(hasLibraryClients) ||
		slices.ContainsFunc(f.listEtcdHosts(), func(host EtcdHost) bool { return host.SourceCount > host.GatewayCount })
}

func countEtcdConnections(statuses []*replication.Status) (count int64) {
	for _, status := range statuses {
		for _, clients := range status.UnmanagedHosts {
			count += clients.ConnectionCount
		}
	}
	return count
}
