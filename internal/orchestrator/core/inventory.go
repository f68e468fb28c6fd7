package core

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Inventory names the clients of one site.
type Inventory struct {
	Site string `json:"site"`
	// Clients holds the library clients, sorted by group, identity and address.
	Clients   []ClientEntry `json:"clients"`
	EtcdHosts []EtcdHost    `json:"etcd_hosts"`
	// UnlistedNodes says why the clients of each of those nodes are missing.
	UnlistedNodes []string `json:"unlisted_nodes,omitempty"`
}

// ClientEntry is one library client, at the node that it depends on.
type ClientEntry struct {
	ID          kv.ClientID              `json:"id,string"`
	Group       string                   `json:"group"`
	Identity    string                   `json:"identity"`
	Address     string                   `json:"address"`
	Cluster     kv.ClusterName           `json:"cluster"`
	Node        string                   `json:"node"`
	UsesGateway bool                     `json:"uses_gateway"`
	State       replication.SessionState `json:"state"`
	WatchCount  int64                    `json:"watch_count"`
	// Problem says why it may be unable to move to the other cluster, or is empty.
	Problem string `json:"problem,omitempty"`
}

// ListClients returns the clients in observation, whose statuses have their Sessions.
func ListClients(site plan.Site, observation Observation) Inventory {
	f := newObservedSite(site, plan.Settings{}.ApplyDefaults(), Record{}, observation)
	inventory := Inventory{Site: site.Name, Clients: []ClientEntry{}, EtcdHosts: f.listEtcdHosts()}
	if !f.capabilities.ServesClients {
		return inventory
	}
	for _, cluster := range []*observedCluster{f.source, f.target} {
		if f.isRetired() && cluster == f.source {
			continue
		}
		for _, view := range cluster.views {
			if !cluster.isRecent(view) {
				inventory.UnlistedNodes = append(inventory.UnlistedNodes, cluster.describeNodeProblem(view))
			} else if view.Status.BuildVersion < version.Version4 {
				inventory.UnlistedNodes = append(inventory.UnlistedNodes,
					view.Address+" runs a release that lists no clients")
			}
		}
	}
	inventory.Clients = append(inventory.Clients, f.listClientsOf(f.source)...)
	inventory.Clients = append(inventory.Clients, f.listClientsOf(f.target)...)
	slices.SortFunc(inventory.Clients, func(a, b ClientEntry) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Identity, b.Identity),
			cmp.Compare(a.Address, b.Address))
	})
	return inventory
}

func (f *observedSite) listClientsOf(cluster *observedCluster) (entries []ClientEntry) {
	other, reachesOther := f.getOtherCluster(cluster), map[kv.ClientID]bool{}
	for _, status := range other.recent {
		for _, session := range status.Sessions {
			reachesOther[session.Client] = true
		}
	}
	isOtherListed := other.countNodes(func(status *replication.Status) bool {
		return status.BuildVersion >= version.Version4
	}) > 0
	for _, status := range cluster.recent {
		for _, session := range status.Sessions {
			if session.State == replication.SessionIdle {
				continue
			}
			entry := ClientEntry{
				ID: session.Client, Group: session.Group, Identity: session.Identity, Address: session.Address,
				Cluster: cluster.Name,
				Node:    status.Node, UsesGateway: session.UsesGateway, State: session.State,
				WatchCount: session.WatchCount,
			}
			switch {
			case reachesOther[session.Client] || f.isRetired():
			case !session.FollowsTopology:
				entry.Problem = fmt.Sprintf("learns no addresses, and has no session on cluster %s", other.Name)
			case f.hasCurrentCopy() && isOtherListed:
				entry.Problem = fmt.Sprintf("has no session on cluster %s", other.Name)
			}
			entries = append(entries, entry)
		}
	}
	return entries
}

// CheckClients returns a warning that names the clients with a Problem, if there are any.
func (i Inventory) CheckClients() []Check {
	var names []string
	for _, entry := range i.Clients {
		if entry.Problem != "" {
			names = append(names,
				fmt.Sprintf("%s at %s", cmp.Or(entry.Identity, fmt.Sprintf("group %q", entry.Group)), entry.Address))
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []Check{{Name: "clients", Severity: SeverityWarning, Message: fmt.Sprintf(
		"%d clients may be unable to follow a move: %s; next: cutover clients --problems", len(names),
		formatList(names))}}
}
