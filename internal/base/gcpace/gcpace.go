// Package gcpace keeps garbage collection from delaying requests.
// journal/garbage-collection.md has the measurements.
package gcpace

import (
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	pollInterval = 50 * time.Millisecond
	// A collection starts when the garbage reaches a random share of the live heap in this
	// range, so that the nodes of a cluster, whose heaps are alike, collect at different times.
	minGarbageShare, maxGarbageShare = 0.4, 0.7
	// minHeapBytes is the live heap that a smaller one counts as.
	minHeapBytes = 192 << 20
	// Beyond largeHeapBytes, a heap is mostly keys and values, which cost a collection nothing. Only largeHeapShare of
	// that counts.
	largeHeapBytes, largeHeapShare = 1536 << 20, 0.2
	// A cycle's cost follows the goroutines and connections, not the bytes. So the next one also waits
	// for the same share of restInterval, unless the garbage reaches that share of burstBytes.
	restInterval, burstBytes = time.Minute, 1 << 30
	// Below idleBytesPerSecond of allocation and idleGoroutineCount, a cycle is short and has few requests to delay.
	// The wait then does not apply, and idleHeapBytes replaces minHeapBytes. See journal/fleet.md.
	idleBytesPerSecond, idleGoroutineCount, idleHeapBytes = 4 << 20, 1000, 16 << 20
	// From herdHandshakeCount handshakes in one pollInterval until herdDuration later, the garbage may reach its
	// highest limit. The clients of a failed server allocate a third of that, so most processes would otherwise collect
	// while they need all their CPU time. See journal/failover-at-peak.md.
	herdHandshakeCount, herdDuration = 16, 2 * time.Second
)

// assistCredit stops goroutines from having to assist the collector. In each cycle, a
// goroutine's first allocation costs it 64 KiB of marking unless the background workers
// have that much credit, and a node wakes 10,000 connection goroutines a second. Global
// variables are marked first and earn credit by their size, so this one supplies 24,000
// goroutines within milliseconds. It is never touched, and so takes no memory.
var assistCredit struct {
	pointer *byte
	_       [1536 << 20]byte
}

// Run starts the process's collections for the rest of its life. The runtime counts
// assistCredit as live, so its own trigger is far above this one and only a backstop.
// getHandshakeCount returns the process's total of TLS handshakes.
func Run(getHandshakeCount func() int64) {
	assistCredit.pointer = new(byte)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	share, collectedAt := drawShare(), time.Now()
	var herd herdDetector
	for now := range time.Tick(pollInterval) {
		metrics.Read(samples)
		liveBytes, allocatedBytes := float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())
		garbageBytes, elapsed := allocatedBytes-liveBytes, time.Since(collectedAt)
		limitBytes := herd.raiseLimit(now, getHandshakeCount(), liveBytes, getGarbageLimit(liveBytes, share, elapsed))
		if garbageBytes > limitBytes ||
			isIdleCollectionDue(liveBytes, garbageBytes, share, elapsed, runtime.NumGoroutine()) {
			collect()
			share, collectedAt = drawShare(), time.Now()
		}
	}
}

// getGarbageLimit returns the bytes of garbage that start a collection, elapsed after the previous one.
func getGarbageLimit(liveBytes, share float64, elapsed time.Duration) float64 {
	minBytes := float64(minHeapBytes)
	if elapsed.Seconds() < share*restInterval.Seconds() {
		minBytes = burstBytes
	}
	return share * max(minBytes, min(liveBytes, largeHeapBytes+largeHeapShare*(liveBytes-largeHeapBytes)))
}

// herdDetector follows the rate of handshakes.
type herdDetector struct {
	handshakeCount int64
	endsAt         time.Time
}

// raiseLimit is called in each pollInterval. It returns limitBytes, or the highest limit during a herd.
func (d *herdDetector) raiseLimit(now time.Time, handshakeCount int64, liveBytes, limitBytes float64) float64 {
	if handshakeCount-d.handshakeCount >= herdHandshakeCount {
		d.endsAt = now.Add(herdDuration)
	}
	d.handshakeCount = handshakeCount
	if now.Before(d.endsAt) {
		return getGarbageLimit(liveBytes, maxGarbageShare, 0)
	}
	return limitBytes
}

// isIdleCollectionDue reports whether garbageBytes, allocated in elapsed, start a collection before getGarbageLimit
// does.
func isIdleCollectionDue(liveBytes, garbageBytes, share float64, elapsed time.Duration, goroutineCount int) bool {
	return goroutineCount < idleGoroutineCount && garbageBytes < idleBytesPerSecond*elapsed.Seconds() &&
		garbageBytes > share*max(idleHeapBytes, liveBytes)
}

func drawShare() float64 { return minGarbageShare + rand.Float64()*(maxGarbageShare-minGarbageShare) }
