// Package peak estimates the recent maximum of a delay.
package peak

import (
	"math"
	"time"
)

// Estimate follows higher samples at a bounded rate, and decays exponentially.
type Estimate struct {
	// HalfLife is the time in which the estimate halves without a higher sample.
	HalfLife time.Duration
	// MaxGrowth bounds what one sample adds to twice the estimate. One outage then has little effect, and a lasting
	// delay is learned in a few samples.
	MaxGrowth time.Duration

	value     time.Duration
	sampledAt time.Time
}

// Get returns the estimate at now.
func (e *Estimate) Get(now time.Time) time.Duration {
	if e.value == 0 {
		return 0
	}
	return time.Duration(float64(e.value) * math.Exp2(-float64(max(now.Sub(e.sampledAt), 0))/float64(e.HalfLife)))
}

// RecordSample raises the estimate toward sample.
func (e *Estimate) RecordSample(now time.Time, sample time.Duration) {
	if current := e.Get(now); sample > current {
		e.value, e.sampledAt = min(sample, 2*current+e.MaxGrowth), now
	}
}

// Halve takes evidence that the delay has ended.
func (e *Estimate) Halve() { e.value /= 2 }
