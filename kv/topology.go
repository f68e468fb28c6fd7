package kv

import "slices"

// Topology says where a site's servers are. The orchestrator writes it to each cluster's own log, from feature
// version 4 on, so a cluster that no longer follows the primary gets it too. Its slices are never modified in place.
type Topology struct {
	// Version orders the topologies of a keyspace. It is 0 unless an orchestrator or a change of members has written
	// it.
	Version  uint64   `field:"1" json:"version"`
	Gateways []Server `field:"2" json:"gateways"`
	// Clusters holds the primary, and during a migration the standby.
	Clusters []ClusterTopology `field:"3" json:"clusters"`
	// Keyspace is 0 if it is unknown, as in a plan without a pin.
	Keyspace KeyspaceID `field:"4" json:"keyspace,omitempty"`
	// EtcdGroups is for nodes and gateways. A session does not carry it.
	EtcdGroups []EtcdGroup `field:"5" json:"etcd_groups,omitempty"`
	// IsNodesOnly means that a change of members has written the site's first topology, so Gateways and EtcdGroups are
	// unknown.
	IsNodesOnly bool `field:"44" json:"is_nodes_only,omitempty"`
}

// ClusterTopology lists the nodes of one cluster.
type ClusterTopology struct {
	Name ClusterName `field:"1" json:"name"`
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
	// IsDedicated marks a gateway that carries library sessions. One in a bridge does not.
	IsDedicated bool `field:"3" json:"is_dedicated,omitempty"`
}

// HasSameServers reports whether t and other differ at most in Version.
func (t *Topology) HasSameServers(other *Topology) bool {
	return t.Keyspace == other.Keyspace && t.IsNodesOnly == other.IsNodesOnly &&
		slices.Equal(t.Gateways, other.Gateways) && AreEtcdGroupsEqual(t.EtcdGroups, other.EtcdGroups) &&
		slices.EqualFunc(t.Clusters, other.Clusters, func(a, b ClusterTopology) bool {
			return a.Name == b.Name && a.Protocol == b.Protocol && slices.Equal(a.Nodes, b.Nodes)
		})
}

// ListGatewayAddresses returns the Address of each gateway.
func (t *Topology) ListGatewayAddresses() []string { return listAddresses(t.Gateways) }

// ListAddresses returns the Address of each node.
func (c *ClusterTopology) ListAddresses() []string { return listAddresses(c.Nodes) }

func listAddresses(servers []Server) (addresses []string) {
	for _, server := range servers {
		addresses = append(addresses, server.Address)
	}
	return addresses
}

// ListNodes returns the nodes of cluster.
func (t *Topology) ListNodes(cluster ClusterName) []Server {
	for _, known := range t.Clusters {
		if known.Name == cluster {
			return known.Nodes
		}
	}
	return nil
}

// FindNodeName returns the name of the node of cluster at address, or "".
func (t *Topology) FindNodeName(cluster ClusterName, address string) string {
	for _, node := range t.ListNodes(cluster) {
		if node.Address == address {
			return node.Name
		}
	}
	return ""
}

// TopologyCursor is a session's subscription to the topology. The zero value subscribes to nothing.
type TopologyCursor struct {
	// NextVersion is the lowest version that the client lacks, or 0 if it follows no topology.
	NextVersion uint64 `field:"1"`
}

// Advance returns a copy of current if the client lacks it, and otherwise nil.
func (c *TopologyCursor) Advance(current *Topology) *Topology {
	if c.NextVersion == 0 || current.Version < c.NextVersion {
		return nil
	}
	c.NextVersion = current.Version + 1
	sent := *current
	sent.EtcdGroups = nil
	return &sent
}
