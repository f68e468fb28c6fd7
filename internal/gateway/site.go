package gateway

import (
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// findSiteState returns the newest state of keyspace in views, with the newest topology, or nil.
// A status may have any age, because a node applies only what has been decided.
func findSiteState(keyspace kv.KeyspaceID, views ...cluster.View) *replication.Control {
	var statuses []*replication.Status
	for _, view := range views {
		for _, node := range view.Nodes {
			if status := node.Status; status != nil && status.Control.IsUsable() && status.Control.Link.Keyspace == keyspace {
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
