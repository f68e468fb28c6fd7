package replication

import (
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// Topology says where a site's servers are. The orchestrator writes it to each cluster's own log, from feature
// version 4 on, so a cluster that no longer follows the primary gets it too. Its slices are never modified in place.
type Topology struct {
	// Version orders the topologies of a keyspace. It is 0 only if there is none.
	Version  uint64            `field:"1" json:"version"`
	Gateways []Server          `field:"2" json:"gateways"`
	Clusters []ClusterTopology `field:"3" json:"clusters"`
}

// ClusterTopology lists the nodes of one cluster.
type ClusterTopology struct {
	Name kv.ClusterName `field:"1" json:"name"`
	// Protocol is "v1" or "v2".
	Protocol string   `field:"2" json:"protocol"`
	Nodes    []Server `field:"3" json:"nodes"`
}

// Server is a node or a gateway.
type Server struct {
	// Name identifies the server, whatever its address. A node's is empty until it has answered the orchestrator.
	Name string `field:"1" json:"name"`
	// Address is the host:port for clients.
	Address string `field:"2" json:"address"`
}

// HasSameServers reports whether t and other differ at most in Version.
func (t *Topology) HasSameServers(other *Topology) bool {
	return slices.Equal(t.Gateways, other.Gateways) &&
		slices.EqualFunc(t.Clusters, other.Clusters, func(a, b ClusterTopology) bool {
			return a.Name == b.Name && a.Protocol == b.Protocol && slices.Equal(a.Nodes, b.Nodes)
		})
}

// ListGatewayAddresses returns the Address of each gateway.
func (t *Topology) ListGatewayAddresses() (addresses []string) {
	for _, gateway := range t.Gateways {
		addresses = append(addresses, gateway.Address)
	}
	return addresses
}

// FindNodeName returns the name of the node of cluster at address, or "".
func (t *Topology) FindNodeName(cluster kv.ClusterName, address string) string {
	for _, known := range t.Clusters {
		for _, node := range known.Nodes {
			if known.Name == cluster && node.Address == address {
				return node.Name
			}
		}
	}
	return ""
}

// Excludes reports whether c shows that the site has dropped cluster, by a retire, a cancel or a later migration.
// instance tells it from a later cluster with its name.
func (c *Control) Excludes(cluster kv.ClusterName, instance InstanceID) bool {
	if c.Link.GetMember(cluster).Instance.DiffersFrom(instance) {
		return true
	}
	configuration := c.Configuration
	if configuration.Epoch == 0 || configuration.Primary == cluster {
		return false
	}
	return configuration.Mode == ModeStandalone || c.Link.GetMember(cluster).Name == ""
}

// Forwarding describes a v1 node's path to the gateways.
type Forwarding struct {
	// TopologyVersion is that of the topology on the node's disk.
	TopologyVersion uint64 `field:"1" json:"topology_version"`
	// IsReady means that a gateway has just answered a linearizable read of the node's keyspace.
	IsReady bool `field:"2" json:"is_ready"`
	// Problem is the latest failure of that read or of storing the topology.
	Problem string `field:"3" json:"problem,omitempty"`
	// IsRetired means that the node forwards every client.
	IsRetired bool `field:"4" json:"is_retired"`
}
