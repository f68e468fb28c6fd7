// Package pacing sets the interval of the loops that batch a process's work. The interval grows
// while CPU is scarce, because larger batches cost less. See journal/overload.md.
package pacing

import (
	"sync/atomic"
	"time"
)

const (
	// timerResolution is the lateness that the runtime's timers have on an idle machine.
	timerResolution = time.Millisecond
	// maxFactor bounds the growth of an interval, so that a write's ten or so steps stay well within a hedging delay.
	maxFactor = 6
	// Each sleep moves the average by 1/smoothingDivisor. maxSample keeps one stall from dominating it.
	smoothingDivisor = 64
	maxSample        = 20 * time.Millisecond
	// normalDelay is the average scheduling delay of a machine that is busy but not saturated.
	normalDelay = 500 * time.Microsecond
	// Each delayPerFactor beyond it adds the base interval once more.
	delayPerFactor = 250 * time.Microsecond
)

// averageDelay is how long the process's paced loops have recently waited for a CPU.
// Concurrent updates may overwrite each other, which loses only a sample.
var averageDelay atomic.Int64

// Sleep sleeps for duration, and records how late it woke. It returns the time.
func Sleep(duration time.Duration) time.Time {
	deadline := time.Now().Add(duration)
	time.Sleep(duration)
	now := time.Now()
	RecordLateness(now.Sub(deadline))
	return now
}

// RecordLateness records that a goroutine which waited for a timer ran that long after it was due.
func RecordLateness(lateness time.Duration) {
	averageDelay.Store(int64(addSample(time.Duration(averageDelay.Load()), lateness)))
}

// ScaleInterval returns base on an idle machine, and up to maxFactor times that on a saturated one.
func ScaleInterval(base time.Duration) time.Duration {
	return scaleInterval(base, time.Duration(averageDelay.Load()))
}

func addSample(average, lateness time.Duration) time.Duration {
	return average + (min(max(lateness-timerResolution, 0), maxSample)-average)/smoothingDivisor
}

func scaleInterval(base, delay time.Duration) time.Duration {
	return min(base+base*max(delay-normalDelay, 0)/delayPerFactor, maxFactor*base)
}
