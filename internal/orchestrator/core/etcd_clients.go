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
}

func (f *siteFacts) listFreshGateways() []NodeView { return listAnswering(f.gateways) }

func listAnswering(views []NodeView) []NodeView {
	return slices.DeleteFunc(slices.Clone(views), func(view NodeView) bool { return !view.isAnswering() })
}

func (v NodeView) isAnswering() bool { return v.Status != nil && v.Age <= maxStatusAge }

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
	// A gateway that has inherited a node's address answers there too, and is no member of the cluster.
	for _, view := range listAnswering(f.source.views) {
		for _, clients := range slices.Concat(view.Status.UnmanagedHosts, view.Status.LibraryHosts) {
			addCounts(clients, clients.ConnectionCount, 0)
		}
	}
	for _, view := range f.listFreshGateways() {
		for _, clients := range slices.Concat(view.Status.UnmanagedHosts, view.Status.LibraryHosts) {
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
	if f.source.mayHaveClients(hasLibraryClients) {
		return true
	}
	isIsolated := func(status *replication.Status) bool {
		return len(status.UnmanagedHosts) > 0 && (status.Forwarding == nil || !status.Forwarding.IsReady)
	}
	return slices.ContainsFunc(f.source.fresh, isIsolated) &&
		slices.ContainsFunc(f.listEtcdHosts(), func(host EtcdHost) bool { return host.SourceCount > host.GatewayCount })
}

// countMovingClients returns the clients of group on the source. The gateways' own connections are not clients,
// so for their group it counts the stock clients' connections, to the source and to the gateways.
func (f *siteFacts) countMovingClients(group string) replication.GroupClients {
	clients := f.source.sumClients(group)
	if group != kv.GatewayGroup {
		return clients
	}
	clients.ActiveCount = 0
	if !f.isRoutedTo(group, f.target) {
		for _, host := range f.listEtcdHosts() {
			clients.ActiveCount += max(host.SourceCount, host.GatewayCount)
		}
	}
	return clients
}

func countEtcdConnections(statuses []*replication.Status) (count int64) {
	for _, status := range statuses {
		for _, clients := range status.UnmanagedHosts {
			count += clients.ConnectionCount
		}
	}
	return count
}
