package headroom

import (
	"math"
	"time"
)

// A pass over a node's keys gets plannedPassThreads for each plannedDataBytes, so that it takes the same few seconds
// at any size. No reading can bound it on a standby, which has no writes but may share its cores with the primary.
// Its own late wake-ups do. See journal/longest-write-in-a-seed.md and journal/twelve-cores.md.
const (
	// writeWakeupCount is about the number of wake-ups that a write waits for.
	writeWakeupCount   = 8
	plannedPassThreads = 0.5
	maxPassThreadCount = 4
)

// Pass is work on all the keys of a node: indexing a seed, or hashing them for a verification.
type Pass struct {
	DataBytes int64
	// ProcessorCount is the number of the node's threads, of which the pass takes at most half.
	ProcessorCount int
}

// GetThreadCount returns the number of threads that share the pass.
func (p Pass) GetThreadCount() int { return int(math.Ceil(p.getFullRate())) }

// GetShare returns the fraction of the time for which each of those threads works, on a node with reading.
// lateness is by how much the thread's last pause took longer than planned.
func (p Pass) GetShare(reading Reading, lateness time.Duration) Share {
	reading.Latency = max(reading.Latency, writeWakeupCount*(lateness-limitSlack))
	rate := max(Share(p.getFullRate())*reading.WithSeedLimit().getUnboundedCopyShare(),
		plannedPassThreads*getMinCopyShare(p.DataBytes))
	return rate / Share(p.GetThreadCount())
}

// getFullRate returns a number of fully busy threads.
func (p Pass) getFullRate() float64 {
	maxThreadCount := min(max(p.ProcessorCount/2, 1), maxPassThreadCount)
	return min(plannedPassThreads*max(1, float64(p.DataBytes)/plannedDataBytes), float64(maxThreadCount))
}
