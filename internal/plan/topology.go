package plan

import "github.com/zorvanne/cutover/kv"

// DescribeGateways returns ListAllGateways as a topology lists them.
func (s Site) DescribeGateways() (servers []kv.Server) {
	for index, gateway := range s.ListAllGateways() {
		servers = append(servers, kv.Server{
			Name: gateway.Name, Address: gateway.Address, IsDedicated: index < len(s.Gateways),
		})
	}
	return servers
}

// DescribeTopology returns the site's gateways and clusters, without a version or the nodes' names.
func (s Site) DescribeTopology() kv.Topology {
	topology := kv.Topology{Keyspace: s.Keyspace, Gateways: s.DescribeGateways()}
	for _, cluster := range []Cluster{s.Source, s.Target} {
		described := kv.ClusterTopology{Name: cluster.Name, Protocol: cluster.Version.String()}
		for _, address := range cluster.Endpoints {
			described.Nodes = append(described.Nodes, kv.Server{Address: address})
		}
		if len(described.Nodes) > 0 {
			topology.Clusters = append(topology.Clusters, described)
		}
	}
	return topology
}
