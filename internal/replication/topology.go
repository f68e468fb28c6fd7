package replication

import "github.com/zorvanne/cutover/kv"

// The topology is part of a cluster's Control. Package kv declares it, because sessions carry it too.
type (
	// Topology says where a site's servers are.
	Topology = kv.Topology
	// ClusterTopology lists the nodes of one cluster.
	ClusterTopology = kv.ClusterTopology
	// Server is a node or a gateway.
	Server = kv.Server
)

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
	// A closed link keeps the members of its migration until the next one opens its own, after the attach.
	return configuration.Mode == ModeStandalone || c.Link.State == LinkNone || c.Link.GetMember(cluster).Name == ""
}

// GetLinkedClusters returns the members of the latest link, open or closed, or empty names. c may be nil.
func (c *Control) GetLinkedClusters() (source, target kv.ClusterName) {
	if c == nil || len(c.Link.Members) != 2 {
		return "", ""
	}
	return c.Link.Members[0].Name, c.Link.Members[1].Name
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
