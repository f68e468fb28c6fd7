package replication

import (
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

const (
	// recentBranchCount is the number of latest branches that a Lineage always holds.
	recentBranchCount = 32
	// maxBranchCount bounds a Lineage. A copy on a branch that it has dropped counts as a fork.
	maxBranchCount = 4 * recentBranchCount
)

// BranchID identifies a branch. It is the Unix time of its start in microseconds, or 0 for a keyspace's first branch.
type BranchID uint64

// Branch is a run of changes. A cluster starts a new one whenever another continuation of
// its history may exist, so one sequence of one branch is the same change in every copy.
// The exception is a backup's uncommitted log entries, which extend the old branch; see Comparison.
type Branch struct {
	ID     BranchID `field:"1" json:"id"`
	Parent BranchID `field:"2" json:"parent"`
	// Base is the position of the last change of Parent.
	Base Position `field:"3" json:"base"`
	// IsLossless is true if no change of another continuation of Base was visible in sync mode.
	IsLossless bool `field:"4" json:"is_lossless,omitempty"`
	// BaseDigest is the digest at Base, if HasBaseDigest. These two and FirstUncertain are set from feature version 3
	// on.
	BaseDigest    Digest `field:"5" json:"base_digest,omitempty"`
	HasBaseDigest bool   `field:"6" json:"has_base_digest,omitempty"`
	// FirstUncertain is that of the Gap with which the branch begins.
	FirstUncertain kv.Revision `field:"7" json:"first_uncertain,omitempty"`
}

// Lineage holds branches of a history, oldest first, and may omit any but the latest. It is never modified in place.
type Lineage []Branch

// GetCurrent returns the branch that the next change belongs to.
func (l Lineage) GetCurrent() Branch {
	if len(l) == 0 {
		return Branch{}
	}
	return l[len(l)-1]
}

// With returns a copy of l that continues with branch. A full lineage keeps its oldest
// branches, because an absent standby is on the one that it last acknowledged, or shortly after it.
func (l Lineage) With(branch Branch) Lineage {
	if len(l) < maxBranchCount {
		return append(slices.Clip(l), branch)
	}
	index := len(l) - recentBranchCount
	return slices.Concat(l[:index], l[index+1:], Lineage{branch})
}

// TrimBefore returns l without the branches that began before sequence, except the recent ones.
func (l Lineage) TrimBefore(sequence Sequence) Lineage {
	for len(l) > recentBranchCount && l[0].Base.Sequence < sequence {
		l = l[1:]
	}
	return l
}

// WithRecentLineage returns a copy of c with only the branches on which all replicas agree. A checkpoint of
// feature version 2 lacks the others, so no command's result may depend on them.
func (c *Control) WithRecentLineage() *Control {
	recent := *c
	recent.Lineage = c.Lineage[max(0, len(c.Lineage)-recentBranchCount):]
	return &recent
}

// Includes reports whether l holds the branch named id.
func (l Lineage) Includes(id BranchID) bool {
	return slices.ContainsFunc(l, func(branch Branch) bool { return branch.ID == id })
}

// findChild returns the branch that ends the one named parent.
func (l Lineage) findChild(parent BranchID) (Branch, bool) {
	if index := slices.IndexFunc(l, func(branch Branch) bool { return branch.Parent == parent }); index >= 0 {
		return l[index], true
	}
	return Branch{}, false
}

// History identifies all changes of one copy of a keyspace.
type History struct {
	Lineage  Lineage  `field:"1"`
	Position Position `field:"2"`
	// Digest is the digest at Position.
	Digest Digest `field:"3"`
	// Comparison is that of the cluster's Control.
	Comparison Comparison `field:"4"`
	// DroppedBranch, unless 0, is the branch that holds or follows Position. Lineage has dropped it.
	DroppedBranch BranchID `field:"5"`
}

func (h History) getBranchID() BranchID { return cmp.Or(h.DroppedBranch, h.Lineage.GetCurrent().ID) }

// findEnd returns the last position of the branch named id in h.
func (h History) findEnd(id BranchID) (Position, bool) {
	if id == h.getBranchID() {
		return h.Position, true
	}
	child, found := h.Lineage.findChild(id)
	return child.Base, found
}

// findFork returns the last position that h and other share according to their lineages, or a zero one.
// continuation is the branch with which other leaves the branch of that position.
func (h History) findFork(other History) (shared Position, continuation Branch) {
	id, end := h.getBranchID(), h.Position
	for index := len(h.Lineage) - 1; ; index-- {
		if otherEnd, found := other.findEnd(id); found {
			continuation, _ = other.Lineage.findChild(id)
			if otherEnd.Sequence > end.Sequence {
				return end, continuation
			}
			return otherEnd, continuation
		}
		if index < 0 {
			return Position{}, Branch{}
		}
		id, end = h.Lineage[index].Parent, h.Lineage[index].Base
	}
}

// Contains reports whether other is a prefix of h, as far as the lineages and the known digests show.
func (h History) Contains(other History) bool {
	shared, continuation := other.findFork(h)
	return shared.Sequence >= other.Position.Sequence && h.matchEnd(other, continuation) != MatchDifferent
}

// CanShareStream reports whether h can be a prefix, or a continuation, of a history that is at position of branch.
// It does not know that history's earlier branches, so it misses a fork there.
func (h History) CanShareStream(branch Branch, position Position) bool {
	if end, found := h.findEnd(branch.ID); found {
		return branch.ID == h.Lineage.GetCurrent().ID || position.Sequence <= end.Sequence
	}
	return h.Position.Sequence <= branch.Base.Sequence
}

// Copy describes what erasing a cluster would discard.
type Copy struct {
	// History omits the revision bumps of an unverified cluster, which nobody has seen.
	History History
	// Visible is the last position that is known to be visible. Later ones were visible only if the other cluster
	// acknowledged them.
	Visible Position
}

// Loss is a range of visible changes that only one copy holds.
type Loss struct {
	// After is the last revision that the primary is known to hold too.
	After   kv.Revision `json:"after"`
	Through Position    `json:"through"`
}

// GetRevisions returns the range of revisions in l. If its changes took none, as lease grants do not, both are the one
// that they follow.
func (l Loss) GetRevisions() (first, last kv.Revision) {
	return min(l.After+1, l.Through.Revision), l.Through.Revision
}

// FindLoss returns the changes of c that clients may have seen and that primary is not known to hold, or false if there
// are none.
func (c Copy) FindLoss(primary History) (Loss, bool) {
	loss, found := c.FindLossByLineage(primary)
	if shared, continuation := c.History.findFork(primary); found ||
		!continuation.IsLossless && primary.matchEnd(c.History, continuation) != MatchEqual {
		return Loss{
			After: primary.limitToCertain(c.History, shared.Revision, continuation), Through: c.History.Position,
		}, true
	}
	return loss, false
}

// FindLossByLineage is FindLoss without the comparison of contents.
func (c Copy) FindLossByLineage(primary History) (Loss, bool) {
	shared, continuation := c.History.findFork(primary)
	isContained := shared.Sequence >= c.History.Position.Sequence
	if isContained || continuation.IsLossless && continuation.Base == shared && shared.Sequence >= c.Visible.Sequence {
		return Loss{}, false
	}
	return Loss{After: shared.Revision, Through: c.History.Position}, true
}
