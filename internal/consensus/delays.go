package consensus

import (
	"slices"
	"time"
)

const (
	// A leader is an outlier while its delay exceeds twice the median by outlierMargin. It resigns after outlierTicks of that.
	outlierMargin = 100 * time.Millisecond
	outlierTicks  = int(time.Second / tickInterval)
	// A leader stays for minTenureTicks, which bounds the handovers if leading is what delays a node.
	minTenureTicks = int(10 * time.Second / tickInterval)
	// A leader also resigns once its loop has been paused for maxPauseExcess longer than it has run. One pause counts as at most maxCountedPause.
	maxPauseExcess  = 2 * time.Second
	maxCountedPause = maxPauseExcess / 3
)

// SetDelay reports how much this node delays its clients' work, and how much its machine delays Raft's. The members share the first
// value as State.SharedSlowness. A leader hands over if the second is far above the median of the first.
func (n *Node) SetDelay(delay, machineDelay time.Duration) {
	n.delay.Store(int64(delay))
	n.machineDelay.Store(int64(machineDelay))
}

// delayTable is a leader's record of the members' delays. It does no I/O.
type delayTable struct {
	// delays is indexed by nodeID.
	delays           []time.Duration
	tenureTickCount  int
	outlierTickCount int
	// median is that of the connected members' delays at the last tick.
	median time.Duration
	// pauseExcess is by how much the loop's recent pauses exceed the time between them.
	pauseExcess time.Duration
}

func newDelayTable(tableSize int) delayTable {
	return delayTable{delays: make([]time.Duration, tableSize+1)}
}

// tick returns the second highest of the connected members' delays.
func (t *delayTable) tick(self nodeID, ownDelay, machineDelay time.Duration, isConnected func(nodeID) bool) time.Duration {
	t.delays[self] = ownDelay
	var connected []time.Duration
	for id := nodeID(1); int(id) < len(t.delays); id++ {
		if isConnected(id) {
			connected = append(connected, t.delays[id])
		}
	}
	slices.Sort(connected)
	t.median = connected[(len(connected)-1)/2]
	t.tenureTickCount++
	if t.outlierTickCount++; !t.isOutlier(machineDelay) {
		t.outlierTickCount = 0
	}
	return connected[max(len(connected)-2, 0)]
}

func (t *delayTable) isOutlier(delay time.Duration) bool { return delay > 2*t.median+outlierMargin }

// recordStep takes the interval between two steps of the loop. A process that rarely runs has too few ticks and samples to measure its delay by them.
func (t *delayTable) recordStep(interval time.Duration) {
	if !t.isOutlier(interval) {
		t.pauseExcess = max(t.pauseExcess-interval, 0)
		return
	}
	t.pauseExcess = min(t.pauseExcess, maxPauseExcess) + min(interval, maxCountedPause)
	t.tenureTickCount += int(interval/tickInterval) - 1
}

func (t *delayTable) mustResign() bool {
	return (t.outlierTickCount >= outlierTicks || t.pauseExcess >= maxPauseExcess) && t.tenureTickCount >= minTenureTicks
}
