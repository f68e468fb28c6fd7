package core

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// watermarkInterval separates two log entries of a running primary's watermark.
const watermarkInterval = time.Second

// Watermark is kept for each site.
type Watermark = replication.Watermark

// SiteWatermark is the log entry that raises the watermark of Site. It leaves the site's Version as it is.
type SiteWatermark struct {
	Site string `json:"site"`
	Watermark
}

func (s State) applyWatermark(entry SiteWatermark) State {
	site, found := s.Sites[entry.Site]
	if !found {
		return s
	}
	site.Watermark = site.Watermark.Raise(entry.Watermark)
	return s.storeSite(site)
}

// getWatermarkAfter returns the site's watermark once decision has been applied. An override accepts a loss,
// and a reconciled epoch may follow one that the log lacks.
func (s SiteState) getWatermarkAfter(decision Decision) Watermark {
	next := decision.Record
	// A record without an epoch has replaced another, as after a rename. The watermark holds while its epoch lasts.
	if epoch := next.Transition.To.Epoch; s.Record.Transition.To.Epoch == 0 &&
		(epoch == 0 || epoch == s.Watermark.Epoch && next.Keyspace == s.Watermark.Keyspace) {
		return s.Watermark
	}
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
	t.watermark = durable.Raise(t.observed)
	status := t.primary.latest
	if !t.needsReconciliation() && t.isExpectedPrimary(t.primary, status) && !t.lacksWatermark(status) {
		t.watermark = t.watermark.RaiseTo(status)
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
	return status.Control.Configuration.Epoch <= f.record.Transition.To.Epoch && f.watermark.IsMissedBy(status)
}
