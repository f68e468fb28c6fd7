package consensus

import "time"

const (
	// diskStallTimeout is the duration from which a log write is stalled.
	diskStallTimeout = time.Second
	// maxElectionBackoffShift limits the election timeout to 16 times its usual length.
	maxElectionBackoffShift = 4
)

// getTickDivisor returns the factor by which the election timeout is extended in the electionCount-th election since
// the last commit. A vote takes a log write, so a quorum of disks slower than a fixed timeout would never elect one.
func getTickDivisor(electionCount int) uint64 {
	return 1 << min(max(electionCount-1, 0), maxElectionBackoffShift)
}

// isLogWriteStalled reports whether a log write of the given age shows a fault of the disk. In an overload that the
// members share, a write also waits for the CPU, before and after each of its system calls.
func isLogWriteStalled(age, sharedSlowness time.Duration) bool {
	return age > diskStallTimeout+2*sharedSlowness
}

// GetLogWriteAge returns for how long the log write in progress has lasted, or 0 if there is none.
func (n *Node) GetLogWriteAge() time.Duration {
	if start := n.logWriteStart.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}
