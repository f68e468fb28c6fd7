package replication

import (
	"fmt"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// Epoch numbers configurations. A new primary cluster starts at epoch 1.
type Epoch uint64

// Mode says how the primary depends on the standby.
type Mode uint8

// The modes.
const (
	// ModeStandalone has no standby: before a migration and after it.
	ModeStandalone Mode = iota
	// ModeAsync acknowledges writes without waiting for the standby.
	ModeAsync
	// ModeSync exposes nothing until the standby holds it.
	ModeSync
)

// Configuration says which cluster assigns revisions in an epoch.
type Configuration struct {
	Epoch   Epoch          `field:"1" json:"epoch"`
	Primary kv.ClusterName `field:"2" json:"primary"`
	Mode    Mode           `field:"3" json:"mode"`
}

// TransitionKind names an epoch change.
type TransitionKind uint8

// The transitions. The current primary executes each, except ForcedRollback and Takeover,
// which the cluster that becomes primary executes.
const (
	// Attach starts a migration: standalone to async.
	Attach TransitionKind = iota + 1
	// Promote hands authority to the standby: async to sync.
	Promote
	// Rollback hands it back: sync to async.
	Rollback
	// ForcedRollback takes authority back without the other cluster, or cancels
	// a promote that has not been executed: anything to async.
	ForcedRollback
	// Detach stops waiting for the standby: sync to async.
	Detach
	// Reattach waits for it again: async to sync.
	Reattach
	// Retire drops the standby for good: async or sync to standalone. Executed by
	// the source, it cancels the migration.
	Retire
	// Takeover makes any copy the async or standalone primary. It may lack visible
	// changes, so it bumps its revision, and no seed erases what only the other cluster holds.
	Takeover
)

// Transition is an epoch change that the orchestrator has decided.
type Transition struct {
	Kind TransitionKind `field:"1" json:"kind"`
	// From is the epoch that the executing primary must be at. For ForcedRollback
	// it is the sync epoch being ended, which a standby must have applied.
	From Epoch         `field:"2" json:"from"`
	To   Configuration `field:"3" json:"to"`
	// Compared is the position at which the new primary held all of the other cluster's changes, if it was chosen for
	// that.
	Compared Position `field:"4" json:"compared,omitzero"`
	// LongestTTL is set on a Takeover that may lose visible changes. It is the operator's bound on the TTL of any
	// lease. From feature version 4 the cluster then revokes every lease, and delays locks by GetLockDelay.
	LongestTTL time.Duration `field:"48" json:"longest_ttl_ns,omitempty"`
}

// transitionRule gives the modes that a transition joins, and whether it changes the primary.
type transitionRule struct {
	fromAsync, fromSync, fromStandalone bool
	to                                  Mode
	handsOver, needsStandby             bool
}

var transitionRules = map[TransitionKind]transitionRule{
	Attach:   {fromStandalone: true, to: ModeAsync},
	Promote:  {fromAsync: true, to: ModeSync, handsOver: true, needsStandby: true},
	Rollback: {fromSync: true, to: ModeAsync, handsOver: true, needsStandby: true},
	Detach:   {fromSync: true, to: ModeAsync},
	Reattach: {fromAsync: true, to: ModeSync, needsStandby: true},
	Retire:   {fromAsync: true, fromSync: true, to: ModeStandalone},
}

// CheckTransition returns nil if the cluster named self may execute transition now.
// The caller treats a transition to an epoch that it has already reached as a no-op.
func (c *Control) CheckTransition(self kv.ClusterName, transition Transition) error {
	current, next := c.Configuration, transition.To
	refuse := func(format string, arguments ...any) error {
		return kv.NewError(kv.CodeRefused, "%s to epoch %d refused by %s at epoch %d: %s",
			transition.Kind, next.Epoch, self, current.Epoch, fmt.Sprintf(format, arguments...))
	}
	isTakeover := transition.Kind == Takeover
	switch {
	case !c.HoldsCopy() || c.Phase != PhaseReady && !isTakeover:
		return refuse("the cluster is %s", c.Phase)
	case next.Epoch <= current.Epoch:
		return refuse("the epoch must increase")
	case next.Epoch <= c.LaterEpoch:
		return refuse("the site has reached epoch %d", c.LaterEpoch)
	case isTakeover && (next.Primary != self || next.Mode == ModeSync):
		return refuse("the new configuration must be (%s, async) or (%s, standalone)", self, self)
	case isTakeover:
		return nil
	case c.IsUnverified():
		return refuse("the cluster has restarted, and its disks may be old")
	}
	if transition.Kind == ForcedRollback {
		if next.Primary != self || next.Mode != ModeAsync {
			return refuse("the new configuration must be (%s, async)", self)
		}
		if current.Primary != self && (current.Mode != ModeSync || current.Epoch < transition.From) {
			return refuse("it has not applied sync epoch %d, so it may lack acknowledged writes", transition.From)
		}
		return nil
	}
	rule, known := transitionRules[transition.Kind]
	expectedPrimary := self
	if rule.handsOver {
		expectedPrimary = c.Link.GetPeer(self).Name
	}
	allowedFrom := map[Mode]bool{
		ModeStandalone: rule.fromStandalone, ModeAsync: rule.fromAsync, ModeSync: rule.fromSync,
	}
	switch {
	case !known:
		return refuse("unknown transition")
	case current.Primary != self || current.Epoch != transition.From:
		return refuse("it is not the primary of epoch %d", transition.From)
	case !allowedFrom[current.Mode]:
		return refuse("the mode is %s", current.Mode)
	case rule.needsStandby && c.Link.State != LinkFollowing:
		return refuse("the link is %s", c.Link.State)
	case next.Mode != rule.to || next.Primary != expectedPrimary:
		return refuse("the new configuration must be (%s, %s)", expectedPrimary, rule.to)
	}
	return nil
}
