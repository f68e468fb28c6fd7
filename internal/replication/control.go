package replication

import (
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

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
	// PhaseFenced is a copy that cannot follow the primary. It keeps its data until a seed, a Discard or a Takeover.
	PhaseFenced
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
	// Instance is the only one that may act under Name in this link, or 0 if the link names none.
	Instance InstanceID `field:"3" json:"instance,omitempty"`
	// FirstInstance, unless 0, is the source's Instance in the earliest link. It is set from feature version 5.
	FirstInstance InstanceID `field:"4" json:"first_instance,omitempty"`
}

// InstanceID tells apart clusters with one name. A cluster draws it when it forms, and its backups keep it.
// It is 0 if it is unknown, as in a link that was opened at feature version 2.
type InstanceID uint64

// DiffersFrom reports whether both ids are known and unequal.
func (i InstanceID) DiffersFrom(other InstanceID) bool { return i != 0 && other != 0 && i != other }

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
	Lineage       Lineage       `field:"5" json:"lineage,omitempty"`
	// Restart is set while the cluster is unverified.
	Restart Restart `field:"6" json:"restart,omitzero"`
	// Generation is the highest that a command has carried.
	Generation Generation `field:"7" json:"ballot,omitempty"`
	// FeatureVersion is 0 until the first upgrade; see GetFeatureVersion.
	FeatureVersion version.Number `field:"8" json:"feature_version,omitempty"`
	// LaterEpoch, unless 0, is an epoch after Configuration that the party which fenced the cluster has seen, such as
	// its retire.
	LaterEpoch Epoch `field:"15" json:"later_epoch,omitempty"`
	// RegisteredEpoch is Registration.Epoch of the latest Registration. It has no effect in any other epoch.
	RegisteredEpoch Epoch `field:"21" json:"registered_epoch,omitempty"`
	// LastStep is the latest that a command has carried.
	LastStep StepSummary `field:"16" json:"last_step,omitzero"`
	// Comparison is the result of the latest CompareCommand.
	Comparison Comparison `field:"9" json:"comparison,omitzero"`
	// Topology is that of the highest version that a command has carried.
	Topology Topology `field:"40" json:"topology,omitzero"`
	// LockDelayEnd, unless 0, is the reading of the lease clock until which no key may be put with a
	// lease. A history has been lost, and the holder of a lock in it may not have noticed yet.
	LockDelayEnd LeaseTime `field:"48" json:"lock_delay_end_ns,omitempty"`
	// LockDelayTTL, unless 0, is the longest TTL that the latest lock delay has covered. It is set from feature version
	// 5 on.
	LockDelayTTL time.Duration `field:"46" json:"lock_delay_ttl_ns,omitempty"`
	// Restore describes the latest restore or import, or is zero.
	Restore RestoreRecord `field:"35" json:"restore,omitzero"`
	// IsFrozen makes a former standby of etcd refuse every write until its data is erased. It still answers reads.
	IsFrozen bool `field:"57" json:"is_frozen,omitempty"`
}

// RestartID identifies one restart of a cluster's quorum. It is not 0.
type RestartID uint64

// Restart records that a cluster's quorum has restarted, from disks that may be old.
// Until another party verifies it the cluster is unverified: it serves, applies and confirms nothing.
type Restart struct {
	ID RestartID `field:"1" json:"id"`
	// Position is the last one from before the restart. A primary follows it with a revision bump, which it does not
	// expose yet.
	Position Position `field:"2" json:"position"`
	// Branch is that of Position, if HasBranch, which is set from feature version 3 on. A restart loop can drop it from
	// the Lineage.
	Branch    BranchID `field:"3" json:"branch,omitempty"`
	HasBranch bool     `field:"4" json:"has_branch,omitempty"`
	// FirstUncertain, unless 0, is the first uncertain revision that a standby assigned before its handover.
	// It is set from feature version 3 on, for the Gap of a later Takeover.
	FirstUncertain kv.Revision `field:"5" json:"first_uncertain,omitempty"`
	// Digest is that of Position, if HasDigest. Before feature version 4 a revision bump keeps the digest, and neither
	// is set.
	Digest    Digest `field:"48" json:"digest,omitempty"`
	HasDigest bool   `field:"49" json:"has_digest,omitempty"`
}

// Generation is the orchestrator's fencing token, raised after its quorum restarts. A cluster refuses a command with
// a lower one, because a restored log may have forgotten that decision.
type Generation uint64

// StepSummary is the clusters' copy of what the operator has ordered, which outlasts a loss of the orchestrator's log.
type StepSummary struct {
	// Serial increases with each reconciliation, each change of IsSyncPlanned, and each step that holds, resumes or
	// undoes others.
	Serial   uint64 `field:"1" json:"serial"`
	IsPaused bool   `field:"2" json:"is_paused,omitempty"`
	// PausedAt, in Unix microseconds, is 0 without IsPaused. No step that the pausing log knows has a later time.
	PausedAt int64 `field:"3" json:"paused_at,omitempty"`
	// IsSyncPlanned is true unless the running plan sets async_reverse_mirror.
	IsSyncPlanned bool `field:"4" json:"is_sync_planned,omitempty"`
}

// IsUnverified reports whether the cluster waits for another party to verify its disks.
func (c *Control) IsUnverified() bool { return c.Restart.ID != 0 }

// IsUsable reports whether the cluster may answer from its own data.
func (c *Control) IsUsable() bool { return c.Phase == PhaseReady && !c.IsUnverified() }

// HoldsCopy reports whether the cluster has an intact history of the keyspace, usable or not.
func (c *Control) HoldsCopy() bool { return c.Phase == PhaseReady || c.Phase == PhaseFenced }

// ClaimsAuthority reports whether the cluster named self is the primary according to its own disks.
func (c *Control) ClaimsAuthority(self kv.ClusterName) bool {
	return c.Phase == PhaseReady && c.Configuration.Primary == self
}

// IsPrimary reports whether the cluster named self assigns revisions.
func (c *Control) IsPrimary(self kv.ClusterName) bool {
	return c.ClaimsAuthority(self) && !c.IsUnverified()
}

// IsRegistered reports whether an orchestrator may begin a migration from the cluster's present epoch.
func (c *Control) IsRegistered() bool {
	return c.RegisteredEpoch != 0 && c.RegisteredEpoch == c.Configuration.Epoch
}

// StandaloneResumeDelay is how long a restarted standalone primary stays unverified, unless it is registered. Its
// disks may predate a migration, and in that time a party that knows better can fence it.
const StandaloneResumeDelay = time.Second

// CanResumeAlone reports whether the cluster named self is unverified and knows of no party that could verify it.
func (c *Control) CanResumeAlone(self kv.ClusterName) bool {
	return c.IsUnverified() && c.ClaimsAuthority(self) && c.Configuration.Mode == ModeStandalone && !c.IsRegistered()
}

// NewFence returns the command that fences the cluster while it is still in this state.
func (c *Control) NewFence() *FenceCommand {
	return &FenceCommand{Configuration: c.Configuration, SeedID: c.Link.SeedID, Keyspace: c.Link.Keyspace}
}

// GetHistory returns all changes of the cluster, given the fingerprint after the last.
func (c *Control) GetHistory(end Fingerprint) History {
	return History{Lineage: c.Lineage, Position: end.Position, Digest: end.Digest, Comparison: c.Comparison}
}

// GetCopy describes the cluster, given its last change and the last position that it is known to have made visible.
func (c *Control) GetCopy(end Fingerprint, visible Position) Copy {
	history := c.GetHistory(end)
	if c.IsUnverified() {
		history.Position = c.Restart.Position
		if c.Restart.HasDigest {
			history.Digest = c.Restart.Digest
		}
		branchID := history.getBranchID()
		for len(history.Lineage) > 0 && history.Lineage.GetCurrent().Base.Sequence >= history.Position.Sequence {
			branchID, history.Lineage = history.Lineage.GetCurrent().Parent, history.Lineage[:len(history.Lineage)-1]
		}
		if c.Restart.HasBranch {
			branchID = c.Restart.Branch
		}
		if branchID != history.getBranchID() {
			history.DroppedBranch = branchID
		}
	}
	return Copy{History: history, Visible: visible}
}

// GetFeatureVersion returns the version that the builds of both clusters and of the bridges all support. A field that a
// later version adds to a command must have no effect below that version, because an older replica does not see it.
func (c *Control) GetFeatureVersion() version.Number { return max(c.FeatureVersion, version.Version2) }

// IsOutdated reports whether the cluster holds data whose feature version must rise before it serves.
func (c *Control) IsOutdated() bool { return c.HoldsCopy() && c.GetFeatureVersion() < version.Oldest }
