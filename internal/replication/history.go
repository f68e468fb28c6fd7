package replication

import (
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// maxBranchCount bounds a Lineage. A copy that forked before its oldest branch shares no known position with it.
const maxBranchCount = 32

// BranchID identifies a branch. It is the Unix time of its start in microseconds, or 0 for a keyspace's first branch.
type BranchID uint64

// Branch is a run of changes. A cluster starts a new one whenever another continuation of
// its history may exist, so one sequence of one branch is the same change in every copy.
type Branch struct {
	ID     BranchID `field:"1" json:"id"`
	Parent BranchID `field:"2" json:"parent"`
	// Base is the position of the last change of Parent.
	Base Position `field:"3" json:"base"`
	// IsLossless is true if no change of another continuation of Base was released in sync mode.
	IsLossless bool `field:"4" json:"is_lossless,omitempty"`
}

// Lineage holds the latest branches of a history, oldest first. It is never modified in place.
type Lineage []Branch

// GetCurrent returns the branch that the next change belongs to.
func (l Lineage) GetCurrent() Branch {
	if len(l) == 0 {
		return Branch{}
	}
	return l[len(l)-1]
}

// With returns a copy of l that continues with branch.
func (l Lineage) With(branch Branch) Lineage {
	return append(slices.Clip(l[max(0, len(l)+1-maxBranchCount):]), branch)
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
}

// findEnd returns the last position of the branch named id in h.
func (h History) findEnd(id BranchID) (Position, bool) {
	if id == h.Lineage.GetCurrent().ID {
		return h.Position, true
	}
	child, found := h.Lineage.findChild(id)
	return child.Base, found
}

// findFork returns the last position that h and other share, or a zero one, and the branch with which other continues there.
func (h History) findFork(other History) (shared Position, continuation Branch) {
	id, end := h.Lineage.GetCurrent().ID, h.Position
	for index := len(h.Lineage) - 1; ; index-- {
		if otherEnd, found := other.findEnd(id); found {
			if otherEnd.Sequence > end.Sequence {
				return end, Branch{}
			}
			continuation, _ = other.Lineage.findChild(id)
			return otherEnd, continuation
		}
		if index < 0 {
			return Position{}, Branch{}
		}
		id, end = h.Lineage[index].Parent, h.Lineage[index].Base
	}
}

// Contains reports whether other is a prefix of h.
func (h History) Contains(other History) bool {
	shared, _ := other.findFork(h)
	return shared.Sequence >= other.Position.Sequence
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
	// History omits the jumps of an unproven cluster, which nobody has seen.
	History History
	// Released is the last position that is known to be released. Later ones were released only if the other cluster acknowledged them.
	Released Position
}

// Loss is a range of released changes that only one copy holds.
type Loss struct {
	// After is the last position that the primary also holds.
	After   Position `json:"after"`
	Through Position `json:"through"`
}

// GetRevisions returns the range of revisions in l. If its changes took none, as lease grants do not, both are the one that they follow.
func (l Loss) GetRevisions() (first, last kv.Revision) {
	return min(l.After.Revision+1, l.Through.Revision), l.Through.Revision
}

// FindLoss returns the changes of c that clients may have seen and that primary lacks, or false if there are none.
func (c Copy) FindLoss(primary History) (Loss, bool) {
	shared, continuation := c.History.findFork(primary)
	isContained := shared.Sequence >= c.History.Position.Sequence
	if isContained || continuation.IsLossless && shared.Sequence >= c.Released.Sequence {
		return Loss{}, false
	}
	return Loss{After: shared, Through: c.History.Position}, true
}
