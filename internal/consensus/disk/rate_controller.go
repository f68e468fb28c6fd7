package disk

import "time"

// The parameters of rateController; journal/disk-pacing.md has the measurements. Rates are in bytes per second.
const (
	controlInterval = 100 * time.Millisecond
	// The tolerances are how much longer than on an idle device an operation may take.
	// A chunk write makes more requests than a log sync, and each one waits in the queue.
	logSyncTolerance    = 7 * time.Millisecond
	chunkWriteTolerance = 10 * time.Millisecond
	// Each interval lowers the rate by a gain times the fraction of operations that exceeded the tolerance.
	logSyncGain    = 2
	chunkWriteGain = 0.5
	maxDecrease    = 0.5

	initialRate = 32 << 20
	// minimumRate, plus the rate of the log, guarantees that checkpoints outrun the log.
	minimumRate  = 4 << 20
	rateIncrease = 2 << 20

	// baselinePeriod is how long the lowest latency is remembered, at least.
	baselinePeriod = time.Minute
	// The latency of a larger log append or a smaller chunk says more about its size than about the queue.
	sampleSizeThresholdBytes = 256 << 10
	nominalChunkBytes        = 1 << 20
)

// rateController sets the rate of one process's background I/O by additive increase and
// multiplicative decrease. All processes on a device see the same queueing delay, so they
// converge on equal shares without communicating. Times are offsets from any fixed origin.
type rateController struct {
	rate float64
	// nextStart is when the previous reservation has been paid for.
	nextStart time.Duration

	intervalStart time.Duration
	// limited is true if the rate delayed an operation in this interval.
	limited  bool
	logBytes int

	logSyncs, chunkWrites latencyTracker
}

// latencyTracker counts the operations of an interval that met a queue.
type latencyTracker struct {
	tolerance   time.Duration
	periodStart time.Duration
	// The baseline is the lower of the minimums of this period and the previous one.
	minimum, previousMinimum time.Duration
	sampleCount, slowCount   int
}

func newRateController() rateController {
	return rateController{
		rate: initialRate, logSyncs: newLatencyTracker(logSyncTolerance),
		chunkWrites: newLatencyTracker(chunkWriteTolerance),
	}
}

func newLatencyTracker(tolerance time.Duration) latencyTracker {
	return latencyTracker{tolerance: tolerance, minimum: time.Hour, previousMinimum: time.Hour}
}

func (t *latencyTracker) addSample(now, latency time.Duration) {
	if now-t.periodStart >= baselinePeriod {
		t.periodStart, t.previousMinimum, t.minimum = now, t.minimum, latency
	}
	t.minimum = min(t.minimum, latency)
	t.sampleCount++
	if latency > min(t.minimum, t.previousMinimum)+t.tolerance {
		t.slowCount++
	}
}

// finishInterval returns the fraction of the interval's samples that were slow.
func (t *latencyTracker) finishInterval() float64 {
	fraction := float64(t.slowCount) / float64(max(t.sampleCount, 1))
	t.sampleCount, t.slowCount = 0, 0
	return fraction
}

// reserveBytes returns how long an operation of byteCount must wait before it starts.
func (c *rateController) reserveBytes(now time.Duration, byteCount int) time.Duration {
	c.adjustRate(now)
	start := max(now, c.nextStart)
	c.limited = c.limited || start > now
	// One large operation delays the next by a bounded time, because the rate may have risen by then.
	c.nextStart = start + min(time.Second, time.Duration(float64(byteCount)/c.rate*float64(time.Second)))
	return start - now
}

func (c *rateController) observeLogSync(now, latency time.Duration, byteCount int) {
	c.logBytes += byteCount
	if byteCount <= sampleSizeThresholdBytes {
		c.logSyncs.addSample(now, latency)
	}
	c.adjustRate(now)
}

// observeChunkWrite matters most on a node that is being seeded: its own log is idle, but other processes' logs are
// not.
func (c *rateController) observeChunkWrite(now, latency time.Duration, byteCount int) {
	if byteCount > sampleSizeThresholdBytes {
		scale := min(1, nominalChunkBytes/float64(byteCount))
		c.chunkWrites.addSample(now, time.Duration(float64(latency)*scale))
	}
	c.adjustRate(now)
}

func (c *rateController) adjustRate(now time.Duration) {
	elapsed := now - c.intervalStart
	if elapsed < controlInterval {
		return
	}
	if c.limited || c.nextStart > now || c.rate < initialRate {
		c.rate += rateIncrease
	}
	c.rate *= 1 - min(maxDecrease,
		max(logSyncGain*c.logSyncs.finishInterval(), chunkWriteGain*c.chunkWrites.finishInterval()))
	c.rate = max(c.rate, minimumRate+float64(c.logBytes)/elapsed.Seconds())
	c.intervalStart, c.limited, c.logBytes = now, false, 0
}
