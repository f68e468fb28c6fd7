package history

import (
	"maps"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

const (
	// A primary that may have lost history bumps its revision to its Unix time in microseconds, and by at least
	// minBumpLength.
	minBumpLength       = 1 << 16
	maxServerClockError = 24 * 3600 * second
	// maxBumpDelay is the longest time from the end of a fault to a revision bump that it causes without a step.
	maxBumpDelay = 60 * second
)

// revisionSpan is a range of revisions without a gap. Clients saw both of its ends.
type revisionSpan struct {
	first, last kv.Revision
	// offset is the index of first in site.revisions. The element before it stands for the whole gap.
	offset int
}

// spanTable holds the span of the seen revisions in each aligned block of minBumpLength revisions.
type spanTable map[kv.Revision]*revisionSpan

func (t spanTable) addSpan(added revisionSpan) {
	if span := t[added.first/minBumpLength]; span != nil {
		span.first, span.last = min(span.first, added.first), max(span.last, added.last)
	} else {
		t[added.first/minBumpLength] = new(added)
	}
}

func (p *sitePart) addSeenRevision(revision kv.Revision) {
	if p.seenSpans == nil {
		p.seenSpans = spanTable{}
	}
	p.seenSpans.addSpan(revisionSpan{first: revision, last: revision})
}

// findSpans divides the revisions from s.start to highest into spans, which hold at most
// maxCount revisions besides their first ones, and sets s.head to the end of the last.
func (s *site) findSpans(highest kv.Revision, maxCount int) {
	seen := spanTable{}
	for _, source := range s.shards {
		for _, span := range source.parts[s.index].seenSpans {
			seen.addSpan(*span)
		}
	}
	s.spans = []revisionSpan{{first: s.start, last: s.start}}
	remainingCount := kv.Revision(maxCount)
	for _, block := range slices.Sorted(maps.Keys(seen)) {
		next, current := *seen[block], &s.spans[len(s.spans)-1]
		if next.first > highest {
			break
		}
		if next.first > current.last && next.first-current.last >= minBumpLength && remainingCount > 0 &&
			s.isBumpTarget(next.first) {
			s.spans = append(s.spans, revisionSpan{
				first: next.first, last: next.first, offset: current.offset + int(current.last-current.first) + 2,
			})
			current = &s.spans[len(s.spans)-1]
		}
		addedCount := min(max(current.last, min(next.last, highest))-current.last, remainingCount)
		current.last, remainingCount = current.last+addedCount, remainingCount-addedCount
	}
	s.head = s.spans[len(s.spans)-1].last
}

// isBumpTarget reports whether a revision bump during the load can have led to revision.
func (s *site) isBumpTarget(revision kv.Revision) bool {
	return s.load.start-maxServerClockError <= microseconds(revision) &&
		microseconds(revision) <= s.load.end+maxServerClockError
}

// hasBumpCause reports whether a fault explains a revision bump to revision, which is also the time of that revision
// bump. An overload does not: load alone must cause no restart and no forced rollback.
func (s *site) hasBumpCause(revision kv.Revision) bool {
	bumpTime := microseconds(revision)
	isInRollback := slices.ContainsFunc(s.Steps, func(step Step) bool {
		return step.Action == "rollback" && convertTime(step.Start) <= bumpTime &&
			bumpTime <= convertTime(step.End)+recoveryTime
	})
	return s.HasUnknownFaults || slices.ContainsFunc(s.Events, func(event Event) bool {
		return event.hitsSite(s.index) && !event.IsOverload && convertTime(event.Start) <= bumpTime+s.clockError &&
			(bumpTime <= convertTime(event.End)+maxBumpDelay || isInRollback)
	})
}

// findRevisionIndex returns the index in s.revisions of a revision from s.start to s.head+1,
// and reports whether a span holds the revision.
func (s *site) findRevisionIndex(revision kv.Revision) (index int, found bool) {
	spanIndex := len(s.spans) - 1
	for spanIndex > 0 && s.spans[spanIndex].first > revision {
		spanIndex--
	}
	span := &s.spans[spanIndex]
	return span.offset + int(min(revision, span.last+1)-span.first), span.first <= revision && revision <= span.last
}

// explainGap accounts for the revisions between two spans. Unless the watches of all keyspaces
// crossed the gap, writes of unknown outcome and lease expiries may have taken some of them.
func (e *explainer) explainGap(before, after revisionSpan) {
	if !e.hasBumpCause(after.first) {
		e.addViolation(RuleUnexplainedRevision, subject{revision: after.first},
			"the revision is bumped from %d to %d, but no fault precedes that time", before.last, after.first)
	}
	if !e.isSeenInFull(before.last+1) || !e.isSeenInFull(after.first-1) {
		e.markUnresolved(before.last + 1)
	}
}

// isBumpEnd reports whether the first revision of span, which follows a gap, has neither a write nor an event.
func (e *explainer) isBumpEnd(span revisionSpan) bool {
	return e.getObservedState(span.first).writer == nil && len(e.seen[span.first]) == 0
}
