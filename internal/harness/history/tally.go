package history

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxHistogramLatency is where histograms saturate; a percentile beyond it reports the maximum.
const maxHistogramLatency = 600 * second

// distribution summarizes latencies. Its maximum is exact, and its percentiles are rounded up.
type distribution struct {
	count   int64
	maximum microseconds
	// histogram is nil while count is 0.
	histogram *hdrhistogram.Histogram
}

// The significant digits of the histograms. The timeline has two for each second.
const (
	tallyDigits    = 3
	timelineDigits = 2
)

func (d *distribution) addLatency(latency microseconds, digits int) {
	if d.histogram == nil {
		d.histogram = hdrhistogram.New(1, int64(maxHistogramLatency), digits)
	}
	d.count++
	d.maximum = max(d.maximum, latency)
	// RecordValue fails only outside the histogram's range.
	_ = d.histogram.RecordValue(int64(min(latency, maxHistogramLatency)))
}

func (d *distribution) addDistribution(other *distribution) {
	if other.count == 0 {
		return
	}
	if d.histogram == nil {
		d.histogram = hdrhistogram.New(1, int64(maxHistogramLatency), int(other.histogram.SignificantFigures()))
	}
	d.count += other.count
	d.maximum = max(d.maximum, other.maximum)
	d.histogram.Merge(other.histogram)
}

// getRank returns the rank, from 1, of the latency that is the given quantile.
func (d *distribution) getRank(perMille int64) int64 { return (d.count*perMille + 999) / 1000 }

func (d *distribution) getQuantileMS(perMille int64) float64 {
	if d.count == 0 {
		return 0
	}
	latency := microseconds(d.histogram.ValueAtPercentile(100 * float64(d.getRank(perMille)) / float64(d.count)))
	if latency >= maxHistogramLatency {
		latency = math.MaxInt64
	}
	return min(latency, d.maximum).getMilliseconds()
}

// metric is a quantity that has a maximum in the limits.
type metric int

const (
	metricWrite metric = iota
	metricRead
	metricStaleness
	metricCount
)

// tally holds the measurements of one group or one step.
type tally struct {
	// latencies and maxStaleness leave out the fault windows; faultMaximum has only those.
	latencies    [metricStaleness]distribution
	maxStaleness microseconds
	faultMaximum [metricCount]microseconds
	counts       [metricCount]int64
	failedCounts [metricStaleness]int64
	// overP99LimitCount counts the write latencies above Limits.P99WriteLatencyMS.
	overP99LimitCount                   int64
	lostLeaseCount, compactedWatchCount int64
}

func (t *tally) addTally(other *tally) {
	for i := range t.latencies {
		t.latencies[i].addDistribution(&other.latencies[i])
		t.failedCounts[i] += other.failedCounts[i]
	}
	for i := range metricCount {
		t.faultMaximum[i] = max(t.faultMaximum[i], other.faultMaximum[i])
		t.counts[i] += other.counts[i]
	}
	t.maxStaleness = max(t.maxStaleness, other.maxStaleness)
	t.overP99LimitCount += other.overP99LimitCount
	t.lostLeaseCount += other.lostLeaseCount
	t.compactedWatchCount += other.compactedWatchCount
}

func (t *tally) getFigures() Figures {
	writes, reads, fault := &t.latencies[metricWrite], &t.latencies[metricRead], &t.faultMaximum
	return Figures{
		WriteCount:             t.counts[metricWrite],
		P50WriteLatencyMS:      writes.getQuantileMS(500),
		P99WriteLatencyMS:      writes.getQuantileMS(990),
		P999WriteLatencyMS:     writes.getQuantileMS(999),
		MaxWriteLatencyMS:      writes.maximum.getMilliseconds(),
		ReadCount:              t.counts[metricRead],
		P50ReadLatencyMS:       reads.getQuantileMS(500),
		P99ReadLatencyMS:       reads.getQuantileMS(990),
		MaxReadLatencyMS:       reads.maximum.getMilliseconds(),
		WatchEventCount:        t.counts[metricStaleness],
		MaxStalenessMS:         t.maxStaleness.getMilliseconds(),
		MaxFaultLatencyMS:      max(fault[metricWrite], fault[metricRead], fault[metricStaleness]).getMilliseconds(),
		MaxFaultWriteLatencyMS: fault[metricWrite].getMilliseconds(),
		MaxFaultReadLatencyMS:  fault[metricRead].getMilliseconds(),
		MaxFaultStalenessMS:    fault[metricStaleness].getMilliseconds(),
		FailedWriteCount:       t.failedCounts[metricWrite],
		FailedReadCount:        t.failedCounts[metricRead],
		LostLeaseCount:         t.lostLeaseCount,
		CompactedWatchCount:    t.compactedWatchCount,
	}
}

// secondTally is one second of the timeline, which all shards share.
type secondTally struct {
	completedCounts [metricStaleness]atomic.Int64

	mutex     sync.Mutex
	latencies [metricStaleness]distribution
}

func (t *secondTally) addLatency(kind metric, latency microseconds) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latencies[kind].addLatency(latency, timelineDigits)
}

func (t *secondTally) getSecond(offset int) Second {
	writes, reads := &t.latencies[metricWrite], &t.latencies[metricRead]
	return Second{
		OffsetS:    offset,
		WriteCount: writes.count, P99WriteLatencyMS: writes.getQuantileMS(990),
		MaxWriteLatencyMS: writes.maximum.getMilliseconds(),
		ReadCount:         reads.count, P99ReadLatencyMS: reads.getQuantileMS(990),
		MaxReadLatencyMS:    reads.maximum.getMilliseconds(),
		CompletedWriteCount: t.completedCounts[metricWrite].Load(),
		CompletedReadCount:  t.completedCounts[metricRead].Load(),
	}
}
