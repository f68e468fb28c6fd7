package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// microseconds is a duration, or a time since the Unix epoch.
type microseconds int64

const (
	millisecond microseconds = 1000
	second                   = 1000 * millisecond
	// maxTime bounds recorded times and durations, so that sums cannot overflow.
	maxTime microseconds = 1 << 56
	// never is the time of something that did not happen, and an infinite latency.
	never microseconds = 1 << 60

	// recoveryTime extends fault windows and client exclusions past the end of their event.
	recoveryTime = 5 * second
	// restartTime is how long after its event a fault still counts as simultaneous with another.
	restartTime = 2 * second
	// sameMachineClockError covers the error in the clock origins of two Writers.
	sameMachineClockError microseconds = 50
)

func convertTime(t time.Time) microseconds { return microseconds(t.UnixMicro()) }

func (m microseconds) getSeconds() float64 { return float64(m) / float64(second) }

func (m microseconds) getMilliseconds() float64 {
	if m >= never {
		return InfiniteMS
	}
	return float64(m) / float64(millisecond)
}

// interval is a closed interval of times or revisions.
type interval[T cmp.Ordered] struct{ start, end T }

func (i interval[T]) overlaps(other interval[T]) bool {
	return i.start <= other.end && other.start <= i.end
}

// intervalSet holds disjoint intervals in order.
type intervalSet[T cmp.Ordered] []interval[T]

func mergeIntervals[T cmp.Ordered](intervals []interval[T]) intervalSet[T] {
	slices.SortFunc(intervals, func(a, b interval[T]) int { return cmp.Compare(a.start, b.start) })
	var merged intervalSet[T]
	for _, next := range intervals {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else if next.start <= next.end {
			merged = append(merged, next)
		}
	}
	return merged
}

// findOverlaps returns what at least two of intervals cover.
func findOverlaps[T cmp.Ordered](intervals []interval[T]) intervalSet[T] {
	var overlaps []interval[T]
	for index, a := range intervals {
		for _, b := range intervals[:index] {
			if a.overlaps(b) {
				overlaps = append(overlaps, interval[T]{max(a.start, b.start), min(a.end, b.end)})
			}
		}
	}
	return mergeIntervals(overlaps)
}

func (s intervalSet[T]) overlaps(other interval[T]) bool {
	index := sort.Search(len(s), func(i int) bool { return s[i].end >= other.start })
	return index < len(s) && s[index].overlaps(other)
}

type period = interval[microseconds]
