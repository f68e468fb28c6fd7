package replication

import (
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// Watermark is the latest position that a party has seen a primary release. A copy that ends before it has lost
// acknowledged writes. See journal/observed-watermark.md.
type Watermark struct {
	Keyspace kv.KeyspaceID `json:"keyspace"`
	Epoch    Epoch         `json:"epoch"`
	Branch   BranchID      `json:"branch,omitempty"`
	// Position is zero if Epoch has replaced the history of the earlier watermark, and has not been observed since.
	Position Position `json:"position"`
}

// Raise returns the later of w and next, or w if their keyspaces differ.
func (w Watermark) Raise(next Watermark) Watermark {
	order := cmp.Or(cmp.Compare(next.Epoch, w.Epoch), cmp.Compare(next.Position.Revision, w.Position.Revision),
		cmp.Compare(next.Position.Sequence, w.Position.Sequence))
	if w.Keyspace == 0 || next.Keyspace == w.Keyspace && order > 0 {
		return next
	}
	return w
}

// RaiseTo returns w raised to what the primary that reported status has made visible.
func (w Watermark) RaiseTo(status *Status) Watermark {
	control := &status.Control
	branch := control.Lineage.GetCurrent()
	if !control.IsUsable() || status.Visible.Sequence <= branch.Base.Sequence {
		return w
	}
	return w.Raise(Watermark{
		Keyspace: control.Link.Keyspace, Epoch: control.Configuration.Epoch, Branch: branch.ID,
		Position: status.Visible,
	})
}

// IsMissedBy reports whether status, which is not of an epoch that has replaced the history of w, shows a copy that
// lacks w.
func (w Watermark) IsMissedBy(status *Status) bool {
	control, expected := &status.Control, w.Position
	if !control.HoldsCopy() || control.Link.Keyspace != w.Keyspace {
		return false
	}
	// A usable cluster's status may be older than the watermark, unless it has resumed unaided and bumped its revision
	// past it.
	if _, hasForked := w.FindFork(status); hasForked || control.IsUsable() {
		return hasForked
	}
	end := status.GetCopy().History.Position
	return end.Sequence < expected.Sequence || end.Revision < expected.Revision
}

// FindFork returns the position before w from which the cluster with status has bumped its revision past w, if it has.
// Later restarts may have added branches since.
func (w Watermark) FindFork(status *Status) (Position, bool) {
	history := status.GetCopy().History
	lineage := history.Lineage
	if status.Control.Configuration.Epoch != w.Epoch || history.Position.Revision <= w.Position.Revision {
		return Position{}, false
	}
	for index, branch := range slices.Backward(lineage) {
		if branch.Base.Revision <= w.Position.Revision {
			// If the lineage has dropped the next branch, that one may span w instead.
			spansWatermark := index == len(lineage)-1 || lineage[index+1].Parent == branch.ID
			return branch.Base, spansWatermark && branch.ID != w.Branch && branch.Base.Sequence < w.Position.Sequence
		}
	}
	return Position{}, false
}
