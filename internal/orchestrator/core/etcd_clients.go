package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// unmovedStreamReason is an EtcdHost.Reason only if no other applies.
const unmovedStreamReason = "a watch or keepalive stream has not left the source"

// EtcdHost counts the stock etcd clients of one library on one host. A client that balances its
// calls has one connection to each of its endpoints, so each count is the highest of any one server.
type EtcdHost struct {
	Host         string                  `json:"host"`
	Library      replication.EtcdLibrary `json:"library"`
	SourceCount  int64                   `json:"source_count"`
	GatewayCount int64                   `json:"gateway_count"`
	// DependentCount counts the clients that have not shown that they can do without the source, and Reason says why.
	DependentCount int64  `json:"dependent_count"`
	Reason         string `json:"reason,omitempty"`
	// Addresses lists the connections to the source, if they are few and all their clients are dependent.
	Addresses []string `json:"addresses,omitempty"`
}

type etcdHostKey struct {
	host    string
	library replication.EtcdLibrary
}

func (f *siteFacts) listFreshGateways() []NodeView {
	return slices.DeleteFunc(slices.Clone(f.gateways), func(view NodeView) bool { return view.Status == nil || view.Age > maxStatusAge })
}

func (f *siteFacts) collectEtcdReports() map[etcdHostKey]*etcdReports {
	gateways := f.listFreshGateways()
	collected := map[etcdHostKey]*etcdReports{}
	getReports := func(clients replication.HostClients) *etcdReports {
		key := etcdHostKey{clients.Host, clients.Library}
		if collected[key] == nil {
			collected[key] = &etcdReports{gateways: make([]etcdReport, len(gateways))}
		}
		return collected[key]
	}
	for index, view := range gateways {
		for _, clients := range view.Status.UnmanagedHosts {
			getReports(clients).gateways[index] = etcdReport{clients, view.Age}
		}
	}
	for _, view := range f.source.views {
		if !f.source.isFresh(view) {
			continue
		}
		for _, clients := range view.Status.UnmanagedHosts {
			reports := getReports(clients)
			reports.nodes = append(reports.nodes, etcdReport{clients, view.Age})
		}
	}
	return collected
}

// listEtcdHosts returns the hosts with an etcd client on the source or on a gateway, or with a recent caller of the source, sorted.
func (f *siteFacts) listEtcdHosts() []EtcdHost {
	var hosts []EtcdHost
	for key, reports := range f.collectEtcdReports() {
		if host := describeEtcdHost(key, *reports); host.SourceCount+host.GatewayCount+host.DependentCount > 0 {
			hosts = append(hosts, host)
		}
	}
	slices.SortFunc(hosts, func(a, b EtcdHost) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Library, b.Library)) })
	return hosts
}

func describeEtcdHost(key etcdHostKey, reports etcdReports) EtcdHost {
	host := EtcdHost{Host: key.host, Library: key.library, SourceCount: countConnections(reports.nodes), GatewayCount: countConnections(reports.gateways)}
	unpairedCount := reports.countUnpairedClients()
	persistentCount := findMaxCount(reports.nodes, func(node etcdReport) int64 { return node.PersistentCount })
	switch age, hasRecentCaller := reports.findRecentCaller(); {
	case host.SourceCount > 0 && !key.library.CanMove():
		host.DependentCount, host.Reason = host.SourceCount, "its library is not known to fail over, so it must list only gateways"
	case persistentCount > 0 && persistentCount >= unpairedCount:
		host.DependentCount, host.Reason = persistentCount, "a watch or keepalive stream stays on the source"
	case unpairedCount > 0:
		host.DependentCount, host.Reason = unpairedCount, "no connection to a gateway is known to be its own"
	case hasRecentCaller:
		host.DependentCount = 1
		host.Reason = fmt.Sprintf("it called the source and disconnected %s ago, which counts for %s", age.Round(time.Second), replication.RecentCallerPeriod)
		return host
	case reports.countReturningClients() > 0:
		host.DependentCount, host.Reason = reports.countReturningClients(), unmovedStreamReason
	case host.SourceCount > 0 && reports.hasUnmovedStream(0):
		host.DependentCount, host.Reason = 1, unmovedStreamReason
	}
	if host.DependentCount == host.SourceCount {
		for _, node := range reports.nodes {
			for _, connection := range node.Connections {
				host.Addresses = append(host.Addresses, connection.Address)
			}
		}
		slices.Sort(host.Addresses)
	}
	return host
}

// isSourceNeeded reports whether a lost link calls for a rollback, not a detach. Any client of the source counts, unless
// a rollback would leave every gateway without a primary. Then only those count that cannot continue on the target.
func (f *siteFacts) isSourceNeeded() bool {
	gateways := f.listFreshGateways()
	if len(gateways) == 0 || slices.ContainsFunc(gateways, func(view NodeView) bool { return !view.Status.ReachesOnlyTarget }) {
		return f.source.mayHaveClients(hasClients)
	}
	hasLibraryClients := func(status *replication.Status) bool {
		return slices.ContainsFunc(status.Groups, func(clients replication.GroupClients) bool {
			return clients.ActiveCount > 0 && clients.Group != kv.GatewayGroup
		})
	}
	return f.source.mayHaveClients(hasLibraryClients) ||
		slices.ContainsFunc(f.listEtcdHosts(), func(host EtcdHost) bool { return host.SourceCount > 0 && host.DependentCount > 0 })
}

func (f *siteFacts) listAbandonedEtcdHosts() []string {
	if operation := f.record.Operation; operation != nil {
		return strings.Split(operation.Step.AbandonedEtcdHosts, ",")
	}
	return nil
}

// listBlockingEtcdHosts returns the hosts with a dependent client, except those that the running step abandons or has passed.
func (f *siteFacts) listBlockingEtcdHosts() []EtcdHost {
	abandoned := f.listAbandonedEtcdHosts()
	return slices.DeleteFunc(f.listEtcdHosts(), func(host EtcdHost) bool {
		return host.DependentCount == 0 || slices.Contains(abandoned, host.Host) || f.passedEtcdHosts[etcdHostKey{host.Host, host.Library}]
	})
}

// describeDependentEtcdClients lists the etcd clients that may fail without the source.
func (f *siteFacts) describeDependentEtcdClients() []string {
	var descriptions []string
	for _, host := range f.listBlockingEtcdHosts() {
		subject := fmt.Sprintf("%d of the %d etcd clients on %s", host.DependentCount, host.SourceCount, host.Host)
		switch {
		case len(host.Addresses) > 0:
			subject = "etcd client " + strings.Join(host.Addresses, " and ")
		case host.SourceCount <= 1:
			subject = "an etcd client on " + host.Host
		}
		descriptions = append(descriptions, fmt.Sprintf("%s (%q: %s)", subject, host.Library, host.Reason))
	}
	return descriptions
}

// describeEtcdRemedy tells the operator what to do about describeDependentEtcdClients.
func (f *siteFacts) describeEtcdRemedy() string {
	hosts := map[string]struct{}{}
	for _, host := range f.listBlockingEtcdHosts() {
		if len(hosts) < maxListedCount {
			hosts[host.Host] = struct{}{}
		}
	}
	return "restart those clients with only the gateways as endpoints and retry; or, if none of them needs the source, cutover retire --abandon-etcd-hosts " +
		quote.FormatShellWord(strings.Join(slices.Sorted(maps.Keys(hosts)), ","))
}

func countEtcdConnections(statuses []*replication.Status) (count int64) {
	for _, status := range statuses {
		for _, clients := range status.UnmanagedHosts {
			count += clients.ConnectionCount
		}
	}
	return count
}
