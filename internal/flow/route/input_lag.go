package route

import "time"

// minRecheckDelay bounds the steps of a client that waits for its process to read its input.
const minRecheckDelay = 20 * time.Millisecond

// HandleInputLag records the result of socket.GetInputLag. It precedes each message, Step and SkipStep.
func (r *Router) HandleInputLag(lag time.Duration) { r.inputLag = lag }

// hasPassed reports whether the process has read its input up to deadline, and otherwise schedules a Step. The message
// that a deadline waits for may be in a socket buffer, and acting on the deadline would make the process later still.
func (r *Router) hasPassed(deadline time.Time) bool {
	readUntil := r.now.Add(-r.inputLag)
	if !readUntil.Before(deadline) {
		return true
	}
	// The lag can end at once, so the next look comes after half of it.
	delay := min(r.inputLag/2, deadline.Sub(readUntil), IdleTimeout)
	if !r.now.Before(deadline) {
		delay = max(delay, minRecheckDelay)
	}
	return r.hasElapsed(getLater(deadline, r.now).Add(delay))
}

// hasElapsed compares deadline with now. A deadline in the future schedules the next Step.
func (r *Router) hasElapsed(deadline time.Time) bool {
	if !r.now.Before(deadline) {
		return true
	}
	if r.deadline.IsZero() || deadline.Before(r.deadline) {
		r.deadline = deadline
	}
	return false
}
