package etcdapi

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// minLargeResumptionCount is the number of watches from which a resumption is worth shortening and protecting.
	minLargeResumptionCount = 32
	// maxResumptionGap is the longest time between two creates of one resumption.
	maxResumptionGap = time.Second
	// A drained stream stays for serviceFactor times as long as its resumption took, so that a
	// client without another endpoint spends most of its time with all its watches attached.
	serviceFactor = 5
	// maxMovedWatchCount is the most watches that a client resumes well within the 10 s for which compacted history is kept.
	maxMovedWatchCount = 20_000
)

// resumption recognizes a client that continues the watches of an earlier stream. It does so one
// at a time, first thing on the new stream, each from a revision that precedes that stream.
type resumption struct {
	// head is the store's revision at the stream's first create.
	head        kv.Revision
	lowestStart kv.Revision
	watchCount  int
	// startedAt and continuedAt are the times of the first and the last create.
	startedAt, continuedAt time.Time
}

// continues reports whether a create from revision start, arriving now, belongs to a resumption that has begun.
func (r *resumption) continues(start kv.Revision, now time.Time) bool {
	return r.watchCount > 0 && start > 0 && start <= r.head+1 && now.Sub(r.continuedAt) < maxResumptionGap
}

// recordCreate counts a create from revision start. head is the store's revision. It reports whether
// an earlier watch of the resumption starts no later, so that a compaction since then must not refuse this one.
func (r *resumption) recordCreate(start, head kv.Revision, now time.Time) (isCovered bool) {
	switch {
	case r.startedAt.IsZero():
		if r.startedAt = now; start <= 0 || start > head+1 {
			return false
		}
		r.head, r.lowestStart = head, start
	case r.continues(start, now):
		isCovered, r.lowestStart = start >= r.lowestStart, min(r.lowestStart, start)
	default:
		return false
	}
	r.watchCount, r.continuedAt = r.watchCount+1, now
	return isCovered
}

func (r *resumption) isLarge() bool { return r.watchCount >= minLargeResumptionCount }

// isProtected reports whether the drain must leave the stream open at now.
func (r *resumption) isProtected(now time.Time) bool {
	return r.isLarge() && now.Sub(r.continuedAt) < max(maxResumptionGap, serviceFactor*r.continuedAt.Sub(r.startedAt))
}
