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
}

func newDelayTable(clusterSize int) delayTable {
	return delayTable{delays: make([]time.Duration, clusterSize+1)}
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
	median := connected[(len(connected)-1)/2]
	t.tenureTickCount++
	if t.outlierTickCount++; machineDelay <= 2*median+outlierMargin {
		t.outlierTickCount = 0
	}
	return connected[max(len(connected)-2, 0)]
}

func (t *delayTable) mustResign() bool {
	return t.outlierTickCount >= outlierTicks && t.tenureTickCount >= minTenureTicks
}
