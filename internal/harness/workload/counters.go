package workload

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Progress counts what has completed since the previous Progress. It is for
// display: the report's figures come from the history.
type Progress struct {
	WriteCount, ReadCount, EventCount int64
	// MaxWriteLatency leaves out clients that an event targets.
	MaxWriteLatency time.Duration
	// MaxLateness is the longest that a request was sent after its scheduled time.
	MaxLateness time.Duration
}

// Add merges other into p.
func (p *Progress) Add(other Progress) {
	p.WriteCount += other.WriteCount
	p.ReadCount += other.ReadCount
	p.EventCount += other.EventCount
	p.MaxWriteLatency = max(p.MaxWriteLatency, other.MaxWriteLatency)
	p.MaxLateness = max(p.MaxLateness, other.MaxLateness)
}

type counters struct {
	writeCount, readCount, eventCount atomic.Int64
	maxWriteLatency, maxLateness      atomic.Int64
	// maxOverloadLateness covers the whole run, and includes the wait for the history's writer.
	maxOverloadLateness atomic.Int64
}

func raiseMaximum(maximum *atomic.Int64, value time.Duration) {
	for current := maximum.Load(); int64(value) > current && !maximum.CompareAndSwap(current, int64(value)); {
		current = maximum.Load()
	}
}

func (c *counters) takeProgress() Progress {
	return Progress{
		WriteCount: c.writeCount.Swap(0), ReadCount: c.readCount.Swap(0), EventCount: c.eventCount.Swap(0),
		MaxWriteLatency: time.Duration(c.maxWriteLatency.Swap(0)), MaxLateness: time.Duration(c.maxLateness.Swap(0)),
	}
}

const maxRecordedLateness = time.Hour

// NewLatenessHistogram returns an empty histogram of microseconds.
func NewLatenessHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxRecordedLateness.Microseconds(), 2)
}

// latenessRecorder measures how long after their scheduled times requests start.
type latenessRecorder struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
}

func (l *latenessRecorder) recordLateness(lateness time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.histogram.RecordValue(min(max(lateness, 0), maxRecordedLateness).Microseconds()) // The value is in range.
}

func (l *latenessRecorder) exportHistogram() *hdrhistogram.Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.histogram.Export()
}
