package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// maxUnlistedAge is the age of a status up to which a planned node that the record lacks stays in the topology.
const maxUnlistedAge = 10 * time.Second

// Follower tracks a site's topology record, and polls the clusters that it names beyond those of a plan.
// So a process outlives the clusters and the members that it was started with. It is safe for concurrent use.
type Follower struct {
	planned        kv.Topology
	plannedClients []*Client
	dial           network.DialFunc
	pollers        sync.WaitGroup

	mutex sync.Mutex
	// record has version 0 until a node has shown one.
	record     kv.Topology
	discovered []discoveredCluster
}

type discoveredCluster struct {
	*Client
	stop context.CancelFunc
}

// NewFollower takes the topology of a plan, with the keyspace to follow, and the running clients of its clusters.
// The caller must call Close.
func NewFollower(planned kv.Topology, dial network.DialFunc, plannedClients ...*Client) *Follower {
	return &Follower{planned: planned, plannedClients: plannedClients, dial: dial}
}

// Close ends the polls that f has started. It must not run concurrently with Update.
func (f *Follower) Close() {
	for _, cluster := range f.discovered {
		cluster.stop()
	}
	f.pollers.Wait()
}

// ListClients returns the planned clients, and those of the record's other clusters.
func (f *Follower) ListClients() []*Client {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.listClients()
}

func (f *Follower) listClients() []*Client {
	clients := slices.Clone(f.plannedClients)
	for _, cluster := range f.discovered {
		clients = append(clients, cluster.Client)
	}
	return clients
}

// ListViews returns the view of each of ListClients. A node of another keyspace, or of a cluster that a later one with
// its name has replaced, has no status there.
func (f *Follower) ListViews() []View { return f.omitForeignNodes(f.listAllViews()) }

func (f *Follower) listAllViews() (views []View) {
	for _, client := range f.ListClients() {
		views = append(views, client.GetView())
	}
	return views
}

// omitForeignNodes modifies views, and returns them.
func (f *Follower) omitForeignNodes(views []View) []View {
	var statuses []*replication.Status
	for _, view := range views {
		for _, node := range view.Nodes {
			if node.Status != nil {
				statuses = append(statuses, node.Status)
			}
		}
	}
	for _, view := range views {
		for index, node := range view.Nodes {
			if status := node.Status; status != nil && !status.Control.IsVacant() &&
				(status.Control.Link.Keyspace != f.planned.Keyspace ||
					slices.ContainsFunc(statuses, status.IsReplacedBy)) {
				view.Nodes[index].Status = nil
			}
		}
	}
	return views
}

// Update adopts the newest record that any node has shown, and returns the servers to use: those of the plan until
// there is a record, and then those of mergeTopologies.
func (f *Follower) Update() kv.Topology {
	views := f.listAllViews()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previousVersion := f.record.Version
	for _, view := range views {
		for _, node := range view.Nodes {
			// A fenced cluster's record counts too: it leads to the cluster that has replaced it.
			if status := node.Status; status != nil && status.Control.Topology.Version > f.record.Version &&
				status.Control.Topology.Keyspace == f.planned.Keyspace {
				f.record = status.Control.Topology
			}
		}
	}
	if f.record.Version == 0 {
		return f.planned
	}
	if f.record.Version != previousVersion {
		f.updatePollers()
	}
	return mergeTopologies(f.record, f.planned, f.omitForeignNodes(views)[:len(f.plannedClients)])
}

func (f *Follower) updatePollers() {
	var addresses []Address
	for _, listed := range f.record.Clusters {
		if format, err := codec.ParseFormat(listed.Protocol); err == nil && len(listed.Nodes) > 0 {
			addresses = append(addresses, Address{Format: format, Endpoints: listed.ListAddresses()})
		}
	}
	f.discovered = slices.DeleteFunc(f.discovered, func(cluster discoveredCluster) bool {
		isListed := slices.ContainsFunc(addresses, cluster.hasAddress)
		if !isListed {
			cluster.stop()
		}
		return !isListed
	})
	for _, address := range addresses {
		if !slices.ContainsFunc(f.listClients(), func(client *Client) bool { return client.hasAddress(address) }) {
			ctx, stop := context.WithCancel(context.Background())
			client := New(address, f.dial)
			f.discovered = append(f.discovered, discoveredCluster{client, stop})
			f.pollers.Go(func() { client.Run(ctx) })
		}
	}
}

func (c *Client) hasAddress(address Address) bool {
	return c.address.Format == address.Format && slices.Equal(c.address.Endpoints, address.Endpoints)
}

// mergeTopologies returns record with what only the plan may know, since no orchestrator need be running: the target
// of a migration that has not begun, and each node in plannedViews that answers for a listed cluster.
func mergeTopologies(record, planned kv.Topology, plannedViews []View) kv.Topology {
	if record.IsNodesOnly {
		record.Gateways, record.IsNodesOnly = planned.Gateways, false
	}
	record.Clusters = slices.Clone(record.Clusters)
	for index := range record.Clusters {
		listed := &record.Clusters[index]
		for _, view := range plannedViews {
			for _, node := range view.Nodes {
				status := node.Status
				if status != nil && node.Age < maxUnlistedAge && status.Cluster == listed.Name &&
					status.Control.Phase == replication.PhaseReady &&
					!slices.ContainsFunc(listed.Nodes, func(server kv.Server) bool {
						return server.Address == node.Address
					}) {
					listed.Nodes = append(slices.Clip(listed.Nodes),
						kv.Server{Name: status.Node, Address: node.Address})
				}
			}
		}
	}
	if len(record.Clusters) == 1 && len(planned.Clusters) == 2 && record.Clusters[0].Name == planned.Clusters[0].Name {
		record.Clusters = append(record.Clusters, planned.Clusters[1])
	}
	return record
}
