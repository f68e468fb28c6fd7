package consensus

import "time"

const (
	// diskStallTimeout is the duration from which a log write is stalled.
	diskStallTimeout = time.Second
	// maxElectionBackoffShift limits the election timeout to 16 times its usual length.
	maxElectionBackoffShift = 4
)

// stallDetector compares this node's disk with a quorum's. It does no I/O.
type stallDetector struct {
	// stalledWrite is the start of the write in progress if that is stalled, and otherwise zero.
	stalledWrite time.Time
	// stallIndex is the last index of the log when stalledWrite became stalled.
	stallIndex uint64
	// isOutpaced means that a quorum has begun and finished writes since then. Disks of
	// equal latency finish in the order in which they began, so they never cause this.
	isOutpaced bool
}

func (d *stallDetector) isStalled() bool { return !d.stalledWrite.IsZero() }

// update takes the start of the write in progress, which is nil if the disk is idle.
func (d *stallDetector) update(now time.Time, writeStart *time.Time, lastIndex, commitIndex uint64) {
	switch {
	case writeStart == nil || now.Sub(*writeStart) <= diskStallTimeout:
		*d = stallDetector{}
	case !writeStart.Equal(d.stalledWrite):
		*d = stallDetector{stalledWrite: *writeStart, stallIndex: lastIndex}
	default:
		d.isOutpaced = commitIndex > d.stallIndex
	}
}

// getTickDivisor returns the factor by which the election timeout is extended in the electionCount-th election since
// the last commit. A vote takes a log write, so a quorum of disks slower than a fixed timeout would never elect one.
func getTickDivisor(electionCount int) uint64 {
	return 1 << min(max(electionCount-1, 0), maxElectionBackoffShift)
}

// GetLogWriteAge returns for how long the log write in progress has lasted, or 0 if there is none.
func (n *Node) GetLogWriteAge() time.Duration {
	if start := n.logWriteStart.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}
