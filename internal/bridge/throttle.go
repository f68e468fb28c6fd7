package bridge

import (
	"time"

	"github.com/zorvanne/cutover/internal/cluster"
)

// After each chunk of a seed, a bridge pauses for as long as the primary's
// slowest recent write exceeded unthrottledWriteLatency. maxThrottleDelay keeps a copy above about 25 MB/s.
const (
	unthrottledWriteLatency = 10 * time.Millisecond
	maxThrottleDelay        = 30 * time.Millisecond
)

// A seed or a backlog also pauses for the part of that write beyond overloadedWriteLatency, up to maxOverloadDelay.
// The primary is then overloaded or recovering from a fault; see journal/overload.md.
const (
	overloadedWriteLatency = 200 * time.Millisecond
	maxOverloadDelay       = 500 * time.Millisecond
	// maxTotalOverloadDelay bounds those pauses for one copy, so that it ends even if the primary is always slow.
	maxTotalOverloadDelay = 20 * time.Second
)

// A backlog is throttled from its first batch to its last, whatever the write latency:
// a burst is over before a status reports it (journal/checkpoints.md).
const (
	// backlogBatchInterval separates two batches of up to 1 MiB. That is about 88,000 changes
	// of the planned sizes a second, which a standby's node can apply; see journal/mirror-throughput.md.
	backlogBatchInterval = 14 * time.Millisecond
	// It grows by the part of the primary's slowest recent write beyond backlogWriteLatency, up to maxBacklogBatchInterval.
	backlogWriteLatency     = 75 * time.Millisecond
	maxBacklogBatchInterval = 30 * time.Millisecond
	// minThrottledLag is above the lag at which a standby stops serving, so no client waits for a throttled mirror.
	minThrottledLag = 600 * time.Millisecond
	// catchUpSlack covers the time until the reported lag reflects the first batches.
	catchUpSlack = time.Second
)

// getWriteLatency returns the slowest recent write on any node of primary.
func getWriteLatency(primary cluster.View) (latency time.Duration) {
	for _, status := range primary.GetFresh() {
		latency = max(latency, status.WriteLatency)
	}
	return latency
}

func getSeedDelay(writeLatency time.Duration) time.Duration {
	return min(max(writeLatency-unthrottledWriteLatency, 0), maxThrottleDelay)
}

// overloadBudget holds the pauses that one copy has made for an overloaded primary.
type overloadBudget struct{ spent time.Duration }

func (b *overloadBudget) takeDelay(writeLatency time.Duration) time.Duration {
	delay := min(max(writeLatency-overloadedWriteLatency, 0), maxOverloadDelay, maxTotalOverloadDelay-b.spent)
	b.spent += delay
	return delay
}

// catchUp decides when the mirror of a backlog may be throttled.
type catchUp struct {
	// deadline is when the lag reaches zero if, after catchUpSlack, it shrinks by a second each second.
	deadline time.Time
	overload overloadBudget
	// resumedAt is the end of the previous pause. The time to read a batch counts toward the interval.
	resumedAt time.Time
}

// getDelay returns the pause after a batch.
func (c *catchUp) getDelay(now time.Time, lag, writeLatency time.Duration) (delay time.Duration) {
	if c.mayThrottle(now, lag) {
		interval := min(backlogBatchInterval+max(writeLatency-backlogWriteLatency, 0), maxBacklogBatchInterval)
		delay = max(c.resumedAt.Add(interval).Sub(now), 0)
	}
	if lag < minThrottledLag {
		return 0
	}
	// The lag grows during that pause, and the schedule must allow for it.
	overloadDelay := c.overload.takeDelay(writeLatency)
	c.deadline = c.deadline.Add(2 * overloadDelay)
	c.resumedAt = now.Add(delay + overloadDelay)
	return delay + overloadDelay
}

// mayThrottle is true while the lag is ahead of that schedule, so a throttled
// mirror always catches up, whatever the write rate.
func (c *catchUp) mayThrottle(now time.Time, lag time.Duration) bool {
	if lag < minThrottledLag {
		*c = catchUp{}
		return false
	}
	if c.deadline.IsZero() {
		c.deadline = now.Add(lag + catchUpSlack)
	}
	return now.Add(lag).Before(c.deadline)
}
