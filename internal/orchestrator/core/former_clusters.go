package core

import (
	"slices"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// maxFormerClusterCount bounds the former clusters of a site. The oldest is dropped first.
const maxFormerClusterCount = 16

// FormerCluster is a standby that the site's plan or record no longer describes. Restored from a backup, it could act
// as a primary.
type FormerCluster struct {
	Cluster  plan.Cluster  `json:"cluster"`
	Keyspace kv.KeyspaceID `json:"keyspace"`
	// Epoch is one that Keyspace had reached when the cluster was dropped.
	Epoch replication.Epoch `json:"epoch"`
}

// Equal reports whether c and other have the same values.
func (c FormerCluster) Equal(other FormerCluster) bool {
	return c.Cluster.Equal(other.Cluster) && c.Keyspace == other.Keyspace && c.Epoch == other.Epoch
}

// listFormerClusters returns the FormerClusters of next, which replaces s.
func (s SiteState) listFormerClusters(next SiteState) []FormerCluster {
	role, standby, nextStandby := RoleTarget, s.Site.Target, next.Site.Target
	if s.Record.Transition.To.Primary == s.Site.Target.Name {
		role, standby, nextStandby = RoleSource, s.Site.Source, next.Site.Source
	}
	former := FormerCluster{Cluster: standby, Keyspace: s.Record.Keyspace, Epoch: s.Record.getAppliedEpoch()}
	// The plan of a step that may still be refused can name any addresses.
	isProvisional := s.Replaced != nil && former.Epoch <= s.Replaced.Record.Transition.To.Epoch &&
		!standby.Equal(s.Replaced.Site.Source) && !standby.Equal(s.Replaced.Site.Target)
	hasHeldCopy := role == RoleSource || s.Record.Seed > s.Record.EarlierPlanSeed
	if former.Epoch == 0 || !s.Site.GetCapabilities().TracksHistory || isProvisional || !hasHeldCopy ||
		next.Record.Transition.To.Epoch > 0 && nextStandby.Equal(standby) {
		return next.FormerClusters
	}
	kept := slices.DeleteFunc(slices.Clone(next.FormerClusters), func(earlier FormerCluster) bool {
		return earlier.Cluster.Equal(standby) && earlier.Keyspace == former.Keyspace
	})
	return append(kept[max(0, len(kept)+1-maxFormerClusterCount):], former)
}

// FindFormerClusterFence returns the command that fences former, or nil unless views show it as a primary of an ended
// epoch. A cluster that has become a site's primary again is left to that site's Machine.
func (s State) FindFormerClusterFence(former FormerCluster, views []NodeView) *replication.Command {
	for _, site := range s.Sites {
		if site.Record.Transition.To.Epoch > 0 && site.Record.Keyspace == former.Keyspace &&
			site.countPrimaryEndpoints(former.Cluster) > 0 {
			return nil
		}
	}
	proof := replication.Status{Control: replication.Control{
		Configuration: replication.Configuration{Epoch: former.Epoch},
		Link:          replication.Link{Keyspace: former.Keyspace},
	}}
	return replication.GetFence(&proof, summarizeCluster(former.Cluster, RoleSource, views).latest)
}

// HasOtherClusterAt reports whether a node of a cluster that is not called name has recently answered at address.
func (o Observation) HasOtherClusterAt(address string, name kv.ClusterName) bool {
	return slices.ContainsFunc(slices.Concat(o[RoleSource], o[RoleTarget]), func(view NodeView) bool {
		return view.Address == address && view.Status != nil && view.Age <= maxStatusAge && view.Status.Cluster != name
	})
}
