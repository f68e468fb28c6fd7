// Package pacing decides when the next round of a batched operation starts. See journal/raft-rounds.md.
package pacing

import "time"

const (
	// maxDepth bounds the rounds that a long round trip keeps in flight.
	maxDepth = 8
	// Each round moves the average duration by 1/averageDivisor.
	averageDivisor = 8
	// The shortest duration is that of the last minimumSampleCount to 2*minimumSampleCount rounds.
	minimumSampleCount = 2048
)

// Window decides when the next round of a batched operation may start. It does no I/O.
//
// Work that arrives during a round waits for the next, so batches grow with the load, and with any delay that a
// shortage of CPU adds. Rounds overlap only as far as their shortest recent duration, which has no queueing in it,
// calls for.
type Window struct {
	// Quantum is the part of the shortest duration for which one round is in flight, and the time between short rounds
	// under contention.
	Quantum time.Duration
	// MaxDelay bounds the time between two starts, so that a lost or stalled round does not hold up the others.
	MaxDelay time.Duration

	startTime time.Time
	// isContended means that work has had to wait since startTime.
	isContended bool
	average     time.Duration
	// minimums holds the shortest duration of the current and of the previous minimumSampleCount rounds.
	minimums    [2]time.Duration
	sampleCount int
}

// RequestStart is called while work waits, and again when a round ends. It returns how long after
// now the next round may start, unless one of inFlightCount ends sooner. At 0 the caller starts it.
func (w *Window) RequestStart(now time.Time, inFlightCount int) time.Duration {
	spacing := w.MaxDelay
	switch depth := min(min(w.minimums[0], w.minimums[1])/w.Quantum, maxDepth); {
	case inFlightCount == 0 && !w.isContended:
		spacing = 0
	case inFlightCount == 0:
		// Very short rounds would otherwise spend all the CPU and packets that they can get on tiny batches.
		spacing = w.Quantum
	case inFlightCount < int(depth):
		// Rounds that started together would also end together. The spacing is below
		// an even one, so that most rounds start when another ends, and share its messages.
		spacing = min(w.average/(depth+1), w.MaxDelay)
	}
	delay := max(spacing-now.Sub(w.startTime), 0)
	w.isContended = delay > 0
	if delay == 0 {
		w.startTime = now
	}
	return delay
}

// RecordDuration records that a round has succeeded.
func (w *Window) RecordDuration(duration time.Duration) {
	if w.sampleCount == 0 {
		w.average, w.minimums[0] = duration, duration
	}
	if w.sampleCount%minimumSampleCount == 0 {
		w.minimums = [2]time.Duration{duration, w.minimums[0]}
	}
	w.sampleCount++
	w.minimums[0] = min(w.minimums[0], duration)
	w.average += (duration - w.average) / averageDivisor
}
