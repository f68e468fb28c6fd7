package replication

import "github.com/zorvanne/cutover/kv"

// Phase says whether a cluster holds a usable copy of the keyspace.
type Phase uint8

// The phases. Only a ready cluster answers from its own data.
const (
	// PhaseEmpty is a new cluster, which awaits Init or a seed.
	PhaseEmpty Phase = iota
	PhaseSeeding
	PhaseReady
	// PhaseDiverged is a standby whose digest differed from the primary's. It needs a new seed.
	PhaseDiverged
)

// LinkState says what a cluster knows about the other one's copy.
type LinkState uint8

// The link states.
const (
	LinkNone LinkState = iota
	// LinkSeeding retains changes for a standby that has acknowledged nothing yet.
	LinkSeeding
	LinkFollowing
	// LinkBroken retains nothing, after a forced rollback or past the retention
	// limit. The standby needs a new seed.
	LinkBroken
)

// SeedID numbers the seeds of a keyspace in increasing order. Two clusters with
// the same SeedID hold prefixes of one change stream, unless the link is broken.
type SeedID uint64

// Member is one of the two clusters of a link.
type Member struct {
	Name kv.ClusterName `field:"1" json:"name"`
	// Relays are the bridge addresses at which this cluster's nodes reach the other cluster.
	Relays []string `field:"2" json:"relays"`
}

// Link describes the mirror between two clusters.
type Link struct {
	State  LinkState `field:"1" json:"state"`
	SeedID SeedID    `field:"2" json:"seed_id"`
	// Keyspace is set by Init or by a seed, with or without a link, and never changes.
	Keyspace kv.KeyspaceID `field:"3" json:"keyspace"`
	Members  []Member      `field:"4" json:"members"`
	// RetentionBytes bounds the changes kept for the standby; past it the link breaks.
	RetentionBytes int64 `field:"5" json:"retention_bytes"`
}

// GetMember returns the member named name, or a zero Member.
func (l *Link) GetMember(name kv.ClusterName) Member {
	for _, member := range l.Members {
		if member.Name == name {
			return member
		}
	}
	return Member{}
}

// GetPeer returns the member that is not named self, or a zero Member.
func (l *Link) GetPeer(self kv.ClusterName) Member {
	for _, member := range l.Members {
		if member.Name != self {
			return member
		}
	}
	return Member{}
}

// IsRetaining reports whether the cluster keeps its changes for the other one.
func (l *Link) IsRetaining() bool { return l.State == LinkSeeding || l.State == LinkFollowing }

// Control is a cluster's migration state. Its slices are never modified in place.
type Control struct {
	Phase         Phase         `field:"1" json:"phase"`
	Configuration Configuration `field:"2" json:"configuration"`
	Link          Link          `field:"3" json:"link"`
	Routes        Routes        `field:"4" json:"routes"`
}

// IsPrimary reports whether the cluster named self assigns revisions.
func (c *Control) IsPrimary(self kv.ClusterName) bool {
	return c.Phase == PhaseReady && c.Configuration.Primary == self
}
