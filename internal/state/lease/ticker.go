package lease

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// Tick advances the lease clock by Elapsed, if it still reads From.
type Tick struct {
	From     replication.LeaseTime `field:"1"`
	Elapsed  time.Duration         `field:"2"`
	Deferral Deferral              `field:"3"`
}

// Ticker decides the ticks that a leader proposes. Any number of tickers may
// run at once, on any node of either cluster: the clock still never gains on real time.
type Ticker struct {
	// origin is the seed of the copy that reading belongs to. A forced rollback
	// discards ticks, so an equal reading of another copy may have been reached later.
	origin replication.SeedID
	// Invariant: the tick that brought the clock to reading was proposed no later than readingTime.
	reading     replication.LeaseTime
	readingTime time.Time
}

// GetTick returns the tick to propose at now, given a clock value that was read before now
// from the copy of origin. It returns false for a value that it has not yet timed. A node
// calls it in every role, so that it has timed the value when it becomes the primary's leader.
func (t *Ticker) GetTick(origin replication.SeedID, clock replication.LeaseTime, now time.Time) (Tick, bool) {
	if t.readingTime.IsZero() || origin != t.origin || clock != t.reading {
		t.origin, t.reading, t.readingTime = origin, clock, now
		return Tick{}, false
	}
	return Tick{From: clock, Elapsed: min(now.Sub(t.readingTime), MaxTick)}, true
}

// RecordApplied notes that tick, which GetTick returned at proposedAt, advanced the clock.
func (t *Ticker) RecordApplied(tick Tick, proposedAt time.Time) {
	t.reading, t.readingTime = tick.From+replication.LeaseTime(tick.Elapsed), proposedAt
}
