package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// watermarkInterval separates two log entries of a running primary's watermark.
const watermarkInterval = time.Second

// Watermark is the latest position that the orchestrator has seen a primary release. A copy that ends before it has
// lost acknowledged writes. See journal/observed-watermark.md.
type Watermark struct {
	Keyspace kv.KeyspaceID        `json:"keyspace"`
	Epoch    replication.Epoch    `json:"epoch"`
	Branch   replication.BranchID `json:"branch,omitempty"`
	// Position is zero if Epoch has replaced the history of the earlier watermark, and has not been observed since.
	Position replication.Position `json:"position"`
}

// SiteWatermark is the log entry that raises the watermark of Site. It leaves the site's Version as it is.
type SiteWatermark struct {
	Site string `json:"site"`
	Watermark
}

// raise returns the later of w and next, or w if their keyspaces differ.
func (w Watermark) raise(next Watermark) Watermark {
	order := cmp.Or(cmp.Compare(next.Epoch, w.Epoch), cmp.Compare(next.Position.Revision, w.Position.Revision),
		cmp.Compare(next.Position.Sequence, w.Position.Sequence))
	if w.Keyspace == 0 || next.Keyspace == w.Keyspace && order > 0 {
		return next
	}
	return w
}

func (s State) applyWatermark(entry SiteWatermark) State {
	site, found := s.Sites[entry.Site]
	if !found {
		return s
	}
	site.Watermark = site.Watermark.raise(entry.Watermark)
	return s.storeSite(site)
}

// getWatermarkAfter returns the site's watermark once decision has been applied. An override accepts a loss,
// and a reconciled epoch may follow one that the log lacks.
func (s SiteState) getWatermarkAfter(decision Decision) Watermark {
	next := decision.Record
	mayLoseHistory := decision.Kind == DecisionReconcile || next.Transition.LongestTTL > 0
	if mayLoseHistory && next.Transition != s.Record.Transition || next.Keyspace != s.Watermark.Keyspace {
		return Watermark{Keyspace: next.Keyspace, Epoch: next.Transition.To.Epoch}
	}
	return s.Watermark
}

// advanceWatermark sets t.watermark, and proposes it to the log. That is urgent once the primary has stopped.
func (t *tick) advanceWatermark() {
	durable := t.durable.Watermark
	if t.observed.Epoch > t.record.Transition.To.Epoch {
		t.observed = Watermark{} // The site's record has been replaced.
	}
	t.watermark = durable.raise(t.observed)
	status := t.primary.latest
	branch := status.Control.Lineage.GetCurrent()
	isReleasing := !t.needsReconciliation() && t.isExpectedPrimary(t.primary, status) && status.Control.IsUsable()
	if isReleasing && status.Visible.Sequence > branch.Base.Sequence && !t.lacksWatermark(status) {
		t.watermark = t.watermark.raise(Watermark{
			Keyspace: status.Control.Link.Keyspace, Epoch: status.Control.Configuration.Epoch,
			Branch: branch.ID, Position: status.Visible,
		})
	}
	t.observed = t.watermark
	interval := watermarkInterval
	if t.checkPrimary() != nil {
		interval = reproposeInterval
	}
	if t.watermark != durable && t.now.Sub(t.watermarkProposedAt) >= interval {
		t.watermarkProposedAt = t.now
		t.output.Watermark = &SiteWatermark{Site: t.durable.Site.Name, Watermark: t.watermark}
	}
}

// lacksWatermark reports whether status proves that its cluster has lost changes that a primary has made visible.
func (f *observedSite) lacksWatermark(status *replication.Status) bool {
	control, expected := &status.Control, f.watermark.Position
	if !control.HoldsCopy() || control.Link.Keyspace != f.watermark.Keyspace ||
		control.Configuration.Epoch > f.record.Transition.To.Epoch {
		return false
	}
	// A usable cluster's status may be older than the watermark, unless it has resumed unaided and bumped its revision
	// past it.
	if _, hasForked := f.watermark.findFork(status); hasForked || control.IsUsable() {
		return hasForked
	}
	end := status.GetCopy().History.Position
	return end.Sequence < expected.Sequence || end.Revision < expected.Revision
}

// findFork returns the position before w from which the cluster with status has bumped its revision past w, if it has.
// Later restarts may have added branches since.
func (w Watermark) findFork(status *replication.Status) (replication.Position, bool) {
	history := status.GetCopy().History
	lineage := history.Lineage
	if status.Control.Configuration.Epoch != w.Epoch || history.Position.Revision <= w.Position.Revision {
		return replication.Position{}, false
	}
	for index, branch := range slices.Backward(lineage) {
		if branch.Base.Revision <= w.Position.Revision {
			// If the lineage has dropped the next branch, that one may span w instead.
			spansWatermark := index == len(lineage)-1 || lineage[index+1].Parent == branch.ID
			return branch.Base, spansWatermark && branch.ID != w.Branch && branch.Base.Sequence < w.Position.Sequence
		}
	}
	return replication.Position{}, false
}
