package core

import (
	"cmp"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

// sendTopology keeps the topology of each cluster that holds the site's keyspace equal to the running plan.
func (t *tick) sendTopology() {
	// After a retire, a later epoch belongs to the next migration, whose plan may be another orchestrator's.
	if t.needsReconciliation() || t.getObservedConfiguration().Epoch > t.record.Transition.To.Epoch ||
		!t.durable.isPlanAccepted() {
		return
	}
	planned, isStored := t.getPlannedTopology()
	// A version is a Unix time, so it outranks one that a restore has lost and that a client or a node still holds.
	// Any restart of the primary may be a restore, and begins a branch.
	branchTime := uint64(time.UnixMicro(int64(t.primary.latest.Control.Lineage.GetCurrent().ID)).Unix())
	if !isStored || planned.Version < branchTime {
		highest := max(planned.Version, t.primary.latest.Control.GetHighestTopologyVersion())
		planned.Version = max(highest+1, uint64(max(0, t.medianTime.Unix())), branchTime)
	}
	for _, cluster := range []*observedCluster{t.source, t.target} {
		control := &cluster.latest.Control
		if control.Topology.Version < planned.Version && control.GetFeatureVersion() >= version.Version4 &&
			cluster.isHealthy() && t.holdsCopy(cluster, cluster.latest) {
			t.executeCommand(&t.topologySenders[cluster.role], 0, repeatInterval, cluster,
				replication.Command{Topology: &planned})
		}
	}
	if isStored && t.isRetired() && !t.source.isHealthy() {
		t.sendForwardingTopology(&t.target.latest.Control.Topology)
	}
}

// sendForwardingTopology gives stored to each retired node that can learn it neither from its log nor from a gateway.
func (t *tick) sendForwardingTopology(stored *replication.Topology) {
	if t.now.Sub(t.forwardingTopologyAt) < resendInterval {
		return
	}
	for index, view := range t.source.views {
		if !t.source.isRecent(view) || view.Status.BuildVersion < version.Version5 {
			continue
		}
		if forwarding := view.Status.Forwarding; forwarding != nil && !forwarding.IsReady &&
			forwarding.TopologyVersion > 0 && forwarding.TopologyVersion < stored.Version {
			t.forwardingTopologyAt = t.now
			t.sendCommand(Command{
				Cluster: RoleSource, NodeIndex: index, Execute: &replication.Command{ForwardingTopology: stored},
			})
		}
	}
}

// getPlannedTopology returns the plan's topology with the highest version that a cluster has.
// isStored is true if that cluster's has the same servers.
func (f *observedSite) getPlannedTopology() (planned replication.Topology, isStored bool) {
	var newest replication.Topology
	for _, cluster := range []*observedCluster{f.source, f.target} {
		if stored := cluster.latest.Control.Topology; stored.Version > newest.Version &&
			!f.isForeign(cluster, cluster.latest) {
			newest = stored
		}
	}
	planned = replication.Topology{
		Version: newest.Version, Keyspace: f.getKeyspace(), Gateways: f.site.DescribeGateways(),
	}
	planned.EtcdGroups = f.site.EtcdGroups
	for _, cluster := range []*observedCluster{f.source, f.target} {
		if decided := f.record.Transition.To; decided.Mode != replication.ModeStandalone ||
			decided.Primary == cluster.Name {
			planned.Clusters = append(planned.Clusters, cluster.describeTopology(&newest))
		}
	}
	return planned, newest.Version != 0 && planned.HasSameServers(&newest)
}

// describeTopology takes the name of a node that does not answer from previous.
func (c *observedCluster) describeTopology(previous *replication.Topology) replication.ClusterTopology {
	names := map[string]string{}
	for _, view := range c.views {
		if c.isRecent(view) {
			names[view.Address] = view.Status.Node
		}
	}
	described := replication.ClusterTopology{Name: c.Name, Protocol: c.Version.String()}
	for _, address := range c.Endpoints {
		name := cmp.Or(names[address], previous.FindNodeName(c.Name, address))
		described.Nodes = append(described.Nodes, replication.Server{Name: name, Address: address})
	}
	// The plan may predate a change of the membership.
	if membership := c.latest.Membership; membership.IsChanged {
		described.Nodes = membership.SelectVoters(described.Nodes, previous.ListNodes(c.Name))
	}
	return described
}
