// Package bootclock measures time that includes a suspend of the machine, which Go's monotonic clock omits.
package bootclock

import "time"

// Reading is one moment on both clocks.
type Reading struct {
	// Time is the result of time.Now.
	Time time.Time
	// Suspended is the total time for which the machine had been suspended by then.
	Suspended time.Duration
}

// Now returns the current Reading.
func Now() Reading {
	// A pause between the reads then moves the Reading only to another moment within the call.
	suspended := getSuspendedTime()
	return Reading{Time: time.Now(), Suspended: suspended}
}

// Sub returns the time from earlier to r.
func (r Reading) Sub(earlier Reading) time.Duration {
	return r.Time.Sub(earlier.Time) + max(r.Suspended-earlier.Suspended, 0)
}
