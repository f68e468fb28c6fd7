package consensus

import (
	"slices"
	"sync"
	"time"
)

// clockTable estimates the members' wall clocks, so that no single wrong one decides a clock-derived term or a revision
// bump. Every handshake, polls included, and a periodic keepalive supply the samples.
type clockTable struct {
	// readOwn returns this machine's wall clock.
	readOwn func() time.Time

	mutex   sync.Mutex
	samples map[nodeID]clockSample
}

// clockSample advances with this process's monotonic clock, so a step of its wall clock does not move it.
type clockSample struct {
	unixMicroseconds int64
	arrivalTime      time.Time
}

func newClockTable(readOwn func() time.Time) *clockTable {
	return &clockTable{readOwn: readOwn, samples: map[nodeID]clockSample{}}
}

// recordSample notes the clock that peer has just sent. A build of feature version 3 sends 0.
func (t *clockTable) recordSample(peer nodeID, unixMicroseconds int64) {
	if unixMicroseconds == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples[peer] = clockSample{unixMicroseconds: unixMicroseconds, arrivalTime: time.Now()}
}

// clearSamples follows a change of the members' ids, after which one clock would count twice.
func (t *clockTable) clearSamples() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clear(t.samples)
}

// getMedian returns the later of two middle clocks: an early one reuses revisions at the first restore already.
func (t *clockTable) getMedian() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clocks := []int64{t.readOwn().UnixMicro()}
	for _, sample := range t.samples {
		clocks = append(clocks, sample.unixMicroseconds+time.Since(sample.arrivalTime).Microseconds())
	}
	slices.Sort(clocks)
	return time.UnixMicro(clocks[len(clocks)/2])
}

// GetMedianTime returns the median of the wall clocks of the members that this process has heard from, and its own.
func (n *Node) GetMedianTime() time.Time { return n.clocks.getMedian() }

func (n *Node) getClockTerm() uint64 { return uint64(max(n.GetMedianTime().UnixMilli(), 0)) }
