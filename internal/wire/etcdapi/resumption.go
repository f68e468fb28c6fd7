package etcdapi

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// minLargeResumptionCount is the number of watches from which a resumption is worth shortening.
	minLargeResumptionCount = 32
	// maxResumptionGap is the longest time from the answer to a create until the next create of one resumption.
	maxResumptionGap = time.Second
	// maxResumptionDelay is how long after a stream's first create a resumption may begin. Compacted history is kept as
	// long.
	maxResumptionDelay = 10 * time.Second
)

// resumption recognizes a client that continues the watches of an earlier stream. It does so one
// at a time, each from a revision that precedes the new stream. Only the new watches that were waiting come first.
type resumption struct {
	// head is the store's revision at the first create.
	head        kv.Revision
	lowestStart kv.Revision
	watchCount  int
	// isDelayed is true if new watches came first. Only a large resumption then differs from an application's own
	// watches.
	isDelayed bool
	// startedAt is the time of the first create, and continuedAt that of the last create or of its answer.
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
	case r.watchCount == 0:
		r.isDelayed = !r.startedAt.IsZero()
		if !r.isDelayed {
			r.startedAt = now
		}
		if start <= 0 || start > head+1 || now.Sub(r.startedAt) >= maxResumptionDelay {
			return false
		}
		r.head, r.lowestStart, r.startedAt = head, start, now
	case r.continues(start, now):
		isCovered, r.lowestStart = start >= r.lowestStart, min(r.lowestStart, start)
	default:
		return false
	}
	r.watchCount, r.continuedAt = r.watchCount+1, now
	return isCovered && (!r.isDelayed || r.isLarge())
}

// recordAnswer excludes the server's own delay from the gap, because the client waits for each answer.
func (r *resumption) recordAnswer(answeredAt time.Time) {
	if answeredAt.After(r.continuedAt) {
		r.continuedAt = answeredAt
	}
}

func (r *resumption) isLarge() bool { return r.watchCount >= minLargeResumptionCount }
