package gateway

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// siteTracker follows the site through migrations that the gateway's plan does not have.
type siteTracker struct {
	*cluster.Follower
	keyspace kv.KeyspaceID
	// state is the latest result of findSiteState.
	state atomic.Pointer[replication.Control]
	// setTopology, unless nil, gets each result of Update.
	setTopology func(kv.Topology)
}

func newSiteTracker(config Config, keyspace kv.KeyspaceID) *siteTracker {
	planned := config.Site.DescribeTopology()
	planned.Keyspace = keyspace
	t := &siteTracker{
		Follower: cluster.NewFollower(planned, config.Dial, config.Source, config.Target), keyspace: keyspace,
	}
	t.updateState()
	return t
}

func (t *siteTracker) updateState() {
	topology := t.Update()
	if t.setTopology != nil {
		t.setTopology(topology)
	}
	t.state.Store(findSiteState(t.keyspace, t.ListViews()...))
}

// getSourceView returns the element of ListViews for the source of the plan.
func (t *siteTracker) getSourceView() cluster.View { return t.ListViews()[0] }

// getTopology returns the newest topology that a node has shown, which may be zero.
func (t *siteTracker) getTopology() *kv.Topology {
	return &cmp.Or(t.state.Load(), &replication.Control{}).Topology
}

// findChangedV1Cluster returns the topology's entry for name if that is a v1 cluster whose members have changed, or
// else an empty one.
func (t *siteTracker) findChangedV1Cluster(name kv.ClusterName) *kv.ClusterTopology {
	state := t.state.Load()
	for _, view := range t.ListViews() {
		for _, status := range view.GetRecent() {
			if state != nil && status.Cluster == name && status.Version == codec.V1.String() &&
				status.Membership.IsChanged {
				return &kv.ClusterTopology{Nodes: state.Topology.ListNodes(name)}
			}
		}
	}
	return new(kv.ClusterTopology)
}

// findSiteState returns the newest state of keyspace in views, with the newest topology, or nil.
// A status may have any age, because a node applies only what has been decided.
func findSiteState(keyspace kv.KeyspaceID, views ...cluster.View) *replication.Control {
	var statuses []*replication.Status
	for _, view := range views {
		for _, node := range view.Nodes {
			if status := node.Status; status != nil && status.Control.IsUsable() &&
				status.Control.Link.Keyspace == keyspace {
				statuses = append(statuses, status)
			}
		}
	}
	if len(statuses) == 0 {
		return nil
	}
	site := slices.MaxFunc(statuses, func(a, b *replication.Status) int {
		return cmp.Or(
			cmp.Compare(a.Control.Configuration.Epoch, b.Control.Configuration.Epoch),
			cmp.Compare(a.Position.Revision, b.Position.Revision),
			cmp.Compare(a.Position.Sequence, b.Position.Sequence),
		)
	}).Control
	for _, status := range statuses {
		if status.Control.Topology.Version > site.Topology.Version {
			site.Topology = status.Control.Topology
		}
	}
	return &site
}

// reachesOnlyTarget returns replication.Status.ReachesOnlyTarget. The gateway's plan may be that of an earlier
// migration, whose target is the present source.
func reachesOnlyTarget(planned plan.Site, state *replication.Control, views []cluster.View) bool {
	isReached := func(name kv.ClusterName) bool {
		return slices.ContainsFunc(views, func(view cluster.View) bool {
			return slices.ContainsFunc(view.GetRecent(), func(status *replication.Status) bool {
				return status.Cluster == name && name != ""
			})
		})
	}
	source, target := state.GetLinkedClusters()
	return !isReached(cmp.Or(source, planned.Source.Name)) && isReached(cmp.Or(target, planned.Target.Name))
}

// isSourceDropped reports whether the site no longer has the planned source, whose nodes gave view, or nothing shows
// that it does. poolCluster is the one that serves the gateway's own connections.
func isSourceDropped(
	source kv.ClusterName, state *replication.Control, view cluster.View, poolCluster kv.ClusterName,
) bool {
	if state == nil {
		return poolCluster != source
	}
	var instance replication.InstanceID
	for _, node := range view.Nodes {
		if node.Status != nil && node.Status.Cluster == source {
			instance = cmp.Or(instance, node.Status.Instance)
		}
	}
	return state.Excludes(source, instance)
}
