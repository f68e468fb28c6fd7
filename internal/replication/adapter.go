package replication

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

// The types here are for clusters without a replication service, which an adapter in the caller's process drives.

// Preparation says how far a primary has departed from its Configuration, toward sync mode or a handover.
type Preparation uint8

// The preparations, in their order.
const (
	PreparationNone Preparation = iota
	// PreparationPartial is a preparation, or the cleanup after a transition, that has not finished.
	PreparationPartial
	// PreparationSync means that writes wait for the standby, which holds every visible write and renewal.
	PreparationSync
	// PreparationHandover is PreparationSync in which a handover takes only a round trip.
	PreparationHandover
)

// PrepareCommand brings the primary of Epoch to Level. It does not change the Configuration, so it needs no decision.
type PrepareCommand struct {
	Epoch Epoch `field:"1"`
	// Level is not PreparationPartial.
	Level Preparation `field:"2"`
}

// StrayWrites describes the revisions in which a standby changed keys that the primary did not, other than by the end
// of a lease.
type StrayWrites struct {
	// First and Last are 0 if there are none.
	First kv.Revision `field:"1" json:"first"`
	Last  kv.Revision `field:"2" json:"last"`
	// Keys holds some of their keys, quoted.
	Keys []string `field:"3" json:"keys,omitempty"`
	// IsIncomplete is true until the standby's history has been read to its end.
	IsIncomplete bool `field:"4" json:"is_incomplete,omitempty"`
	// Shared is the revision through which the primary has the standby's writes, or the operator has discarded them.
	Shared kv.Revision `field:"5" json:"shared,omitempty"`
}

// AdapterStatus is the part of a Status that only an adapter sets.
type AdapterStatus struct {
	Preparation Preparation `field:"1" json:"preparation"`
	// SnapshotRevision is that of the snapshot from which the standby must be restored, or 0 until it has been saved.
	SnapshotRevision kv.Revision `field:"2" json:"snapshot_revision,omitempty"`
	Strays           StrayWrites `field:"3" json:"strays,omitzero"`
	// HoldsCompactions is true while the primary keeps its history for a standby, even one that cannot follow.
	HoldsCompactions bool `field:"5" json:"holds_compactions,omitempty"`
	// IsFrozen is true if the cluster refuses every write, so that Strays is final once it is complete.
	IsFrozen bool `field:"6" json:"is_frozen,omitempty"`
	// IsForeign is true if the cluster lacks the plan's migration id, and IsReverted if it has lost revisions.
	IsForeign  bool `field:"7" json:"is_foreign,omitempty"`
	IsReverted bool `field:"8" json:"is_reverted,omitempty"`
	// LacksUsableID is true unless a migration from this cluster may begin with the plan's migration id.
	LacksUsableID bool `field:"9" json:"lacks_usable_id,omitempty"`
	// ForeignGateway names a gateway that runs with another migration id than the plan's, or is empty.
	ForeignGateway string `field:"11" json:"foreign_gateway,omitempty"`
	// GatewayProblem says why the gateways could not serve from this cluster, or is empty.
	GatewayProblem string `field:"4" json:"gateway_problem,omitempty"`
	// LacksGatewayReports is true if no gateway answers. Status.PeerContactAge is then only the caller's own.
	LacksGatewayReports bool `field:"20" json:"lacks_gateway_reports,omitempty"`
	// TransientStall is for how long the gateways have waited for a bulk write's replay or for the target's reads,
	// while most members of both clusters run. etcd ends an election or an apply by itself. It is 0 otherwise.
	TransientStall time.Duration `field:"21" json:"transient_stall_ns,omitempty"`
	// LacksCounts is true until Status.KeyCount and Status.LeaseCount have been counted.
	LacksCounts bool `field:"30" json:"lacks_counts,omitempty"`
	// HasSpaceAlarm is true while etcd's NOSPACE alarm is active, whatever the database's size.
	HasSpaceAlarm bool `field:"22" json:"has_space_alarm,omitempty"`
	// Obstacle says what would delay this cluster, as a standby, from becoming the primary, or is empty.
	Obstacle string `field:"10" json:"obstacle,omitempty"`
	// BlocksTakeover is true if a forced rollback to this cluster cannot be applied while Obstacle lasts.
	BlocksTakeover bool `field:"23" json:"blocks_takeover,omitempty"`
}

// Finding is the result of one check of an inspection.
type Finding struct {
	Name    string
	Message string
	// Remedy is set if the check has failed.
	Remedy    string
	IsWarning bool
}
