// Package compaction decides when a primary compacts by itself. It does no I/O and reads no clock.
// See journal/database-limit.md.
package compaction

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// DefaultMinHistory outlasts a move, a rollback and the resumption of a watch.
	DefaultMinHistory = 30 * time.Second
	// DefaultMaxHistory is far behind the compactions of a client that makes its own.
	DefaultMaxHistory = time.Hour
	// HoldDuration is how long one call of Hold protects its revision.
	HoldDuration = 30 * time.Second
	// pressureShare of the limit leaves room for the writes of MinHistory.
	pressureShare = 0.75
	// stepsPerWindow is how many compactions, at most, fall into the time that they keep.
	stepsPerWindow = 10
)

// Usage describes a database at one moment.
type Usage struct {
	// Revision is the visible revision, and Compaction the compaction revision.
	Revision, Compaction kv.Revision
	// Limit is the highest revision whose earlier history no standby needs.
	Limit               kv.Revision
	SizeBytes, MaxBytes int64
	// RetainedBytes is the size of the changes after Limit.
	RetainedBytes int64
	// StagedChunkCount is the standby's progress in its seed, which keeps Limit constant.
	StagedChunkCount uint64
	// HasAsyncEtcdLink means that a standby needs history, and that Limit does not show how much.
	HasAsyncEtcdLink bool
}

func (u Usage) isUnderPressure() bool {
	if u.HasAsyncEtcdLink {
		return u.SizeBytes > u.MaxBytes/100*replication.NearlyFullPercent
	}
	return float64(u.SizeBytes) >= pressureShare*float64(u.MaxBytes)
}

// Policy holds what one node has seen since it started, so a new leader keeps at least as much history as it promises.
type Policy struct {
	// History older than MaxHistory is compacted, unless that is 0. Under space pressure, all but MinHistory is.
	MinHistory, MaxHistory time.Duration

	recent, old revisionWindow
	// holds maps a revision to the end of its hold.
	holds map[kv.Revision]time.Time
	// limit is the latest Usage.Limit, and wasBehind is true if it was below that Usage.Revision.
	limit     kv.Revision
	wasBehind bool
	// progressAt is the first sample since which the standby is known to be behind without advancing.
	progressAt time.Time
	// maxStagedChunkCount is the highest Usage.StagedChunkCount at limit. A copy that fails and starts again is no
	// progress.
	maxStagedChunkCount uint64
}

// Hold keeps revision readable for HoldDuration from now.
func (p *Policy) Hold(now time.Time, revision kv.Revision) {
	if p.holds == nil {
		p.holds = map[kv.Revision]time.Time{}
	}
	p.holds[revision] = now.Add(HoldDuration)
}

// ChooseRevision records usage, and returns the revision to compact to, or 0.
func (p *Policy) ChooseRevision(now time.Time, usage Usage) kv.Revision {
	var revision kv.Revision
	recent := p.recent.advance(now, usage.Revision, p.MinHistory)
	if p.MaxHistory > 0 {
		revision = p.old.advance(now, usage.Revision, max(p.MinHistory, p.MaxHistory))
	}
	if usage.isUnderPressure() {
		revision = recent
	}
	// A limit that follows a lagging standby must not cause a compaction at each call.
	if usage.SizeBytes < usage.MaxBytes && revision > usage.Limit {
		revision = 0
	}
	revision = min(revision, usage.Limit)
	for held, end := range p.holds {
		if now.Before(end) {
			revision = min(revision, held)
		} else {
			delete(p.holds, held)
		}
	}
	// Revision 1 has no history before it.
	if revision <= max(1, usage.Compaction) {
		return 0
	}
	return revision
}

// IsBlockedByStandby records usage, and reports whether the history for a stalled standby would soon fill the database.
// Its link must then break, since a new seed costs less than refused writes.
func (p *Policy) IsBlockedByStandby(now time.Time, usage Usage) bool {
	// A standby that was current at the previous sample may have been behind for only a moment.
	isBehind := usage.Limit < usage.Revision
	if usage.Limit != p.limit || !isBehind || !p.wasBehind || usage.StagedChunkCount > p.maxStagedChunkCount {
		p.limit, p.maxStagedChunkCount, p.progressAt = usage.Limit, usage.StagedChunkCount, now
	}
	p.wasBehind = isBehind
	return now.Sub(p.progressAt) >= p.MinHistory && usage.isUnderPressure() &&
		usage.RetainedBytes >= usage.MaxBytes-usage.SizeBytes
}

// revisionWindow holds about stepsPerWindow samples, of which only the first may be older than the window.
type revisionWindow struct{ samples []sample }

type sample struct {
	time     time.Time
	revision kv.Revision
}

// advance records the current revision, and returns one that was current at least window ago, or 0.
func (w *revisionWindow) advance(now time.Time, revision kv.Revision, window time.Duration) kv.Revision {
	if len(w.samples) == 0 || now.Sub(w.samples[len(w.samples)-1].time) >= window/stepsPerWindow {
		w.samples = append(w.samples, sample{now, revision})
	}
	for len(w.samples) > 1 && now.Sub(w.samples[1].time) >= window {
		w.samples = w.samples[1:]
	}
	if now.Sub(w.samples[0].time) < window {
		return 0
	}
	return w.samples[0].revision
}
