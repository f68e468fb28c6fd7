package route

import "time"

const (
	// lateStepThreshold is the timer delay that shows that this process was paused or is short of CPU.
	lateStepThreshold = 100 * time.Millisecond
	// A late step defers the deadlines by its lateness, within these bounds.
	minDeferral = 200 * time.Millisecond
	maxDeferral = 2 * time.Second
	// maxDeferralChain bounds consecutive deferrals, so that a process that is always late still leaves a failed node.
	maxDeferralChain = 8 * time.Second
)

// deferral postpones the deadlines that pass while this process is late. The messages that they
// wait for may be in its socket buffers, and acting on the deadlines would make it later still.
type deferral struct {
	// The deadlines from start to end count as end.
	start, end time.Time
	// noticedAt is the time of the chain's first late step.
	noticedAt time.Time
}

// recordStep takes a Step at now that was due at dueAt, or at no time if that is zero.
func (d *deferral) recordStep(now, dueAt time.Time) {
	lateness := now.Sub(dueAt)
	if dueAt.IsZero() || lateness <= lateStepThreshold {
		return
	}
	if dueAt.After(d.end) {
		d.start, d.noticedAt = dueAt, now
	}
	if now.Sub(d.noticedAt) < maxDeferralChain {
		d.end = now.Add(min(max(lateness, minDeferral), maxDeferral))
	}
}

func (d *deferral) adjustDeadline(deadline time.Time) time.Time {
	if !deadline.Before(d.start) && deadline.Before(d.end) {
		return d.end
	}
	return deadline
}
