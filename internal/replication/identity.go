package replication

import (
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// FindUnplannedCluster returns the name of the primary, or of a member of the open link, if planned lacks it, or else
// "". No override or restore under that plan can fence such a cluster.
func (c *Control) FindUnplannedCluster(planned ...kv.ClusterName) kv.ClusterName {
	names := []kv.ClusterName{c.Configuration.Primary}
	if c.Link.State != LinkNone {
		for _, member := range c.Link.Members {
			names = append(names, member.Name)
		}
	}
	for _, name := range names {
		if name != "" && !slices.Contains(planned, name) {
			return name
		}
	}
	return ""
}

// IsReplacedBy reports whether other shows that a later cluster of the keyspace has the name of the one that reported
// s. Both may be of any age.
func (s *Status) IsReplacedBy(other *Status) bool {
	own, later := &s.Control, &other.Control
	isLater := cmp.Or(cmp.Compare(later.Configuration.Epoch, own.Configuration.Epoch),
		cmp.Compare(later.Link.SeedID, own.Link.SeedID)) > 0
	// A fenced copy may be of an epoch that has been abandoned.
	if !isLater || later.Link.Keyspace != own.Link.Keyspace || later.Phase == PhaseFenced {
		return false
	}
	if other.Cluster == s.Cluster {
		return other.Instance.DiffersFrom(s.Instance)
	}
	return later.Link.GetMember(s.Cluster).Instance.DiffersFrom(s.Instance)
}
