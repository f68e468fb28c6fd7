package lease

import "time"

const (
	// Renewals are congested if, in one congestionWindow, at least minLateCount
	// and one in lateShareDivisor are late. One slow holder is not enough.
	congestionWindow = 500 * time.Millisecond
	minLateCount     = 8
	lateShareDivisor = 100
	// The clock then runs at 1/slowdownFactor of its rate. It does not stop, so a dead lease still ends.
	slowdownFactor = 8
	// No renewal is late by a slow clock, so a slowdown continues for as long again as its episode has lasted, within these bounds.
	minSlowdownDuration = 2 * congestionWindow
	maxSlowdownDuration = 10 * time.Second
	// An episode ends after episodeGap at the normal rate.
	episodeGap = 5 * time.Second
)

// RenewalCounts counts the renewals that a Table has applied for holders that renew every third
// of the TTL. One request counts once. The counts are not replicated, and start at 0 in a restored table.
type RenewalCounts struct {
	Total int64
	// Late counts those that found less than half the TTL remaining.
	Late int64
}

// Congestion slows the lease clock while renewals arrive late. Only a live holder can send a late
// renewal, so crashes, however many, never cause that; see journal/overload-leases.md.
type Congestion struct {
	windowStart       time.Time
	windowStartCounts RenewalCounts
	episodeStart      time.Time
	slowUntil         time.Time
}

// RecordCounts takes the table's counts at now. A node calls it in every role, before each tick.
func (c *Congestion) RecordCounts(counts RenewalCounts, now time.Time) {
	if now.Sub(c.windowStart) < congestionWindow {
		return
	}
	totalCount, lateCount := counts.Total-c.windowStartCounts.Total, counts.Late-c.windowStartCounts.Late
	if !c.windowStart.IsZero() && lateCount >= minLateCount && lateCount*lateShareDivisor >= totalCount {
		if now.Sub(c.slowUntil) > episodeGap {
			c.episodeStart = now
		}
		c.slowUntil = now.Add(min(max(now.Sub(c.episodeStart), minSlowdownDuration), maxSlowdownDuration))
	}
	c.windowStart, c.windowStartCounts = now, counts
}

// ScaleTick returns the tick to propose at now in place of tick.
func (c *Congestion) ScaleTick(tick Tick, now time.Time) Tick {
	if now.Before(c.slowUntil) {
		tick.Elapsed /= slowdownFactor
	}
	return tick
}
