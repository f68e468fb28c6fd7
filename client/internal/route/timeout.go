package route

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

// suspectTimeout is how long an idle session may be suspect before it counts as silent.
const suspectTimeout = 8 * time.Second

// adaptiveTimeout grows after each false detection, so that overloaded nodes do not exchange clients.
type adaptiveTimeout struct {
	base       time.Duration
	falseCount int
	falseAt    time.Time
}

// getDeadline returns the end of t if it starts now.
func (r *Router) getDeadline(t *adaptiveTimeout) time.Time {
	if t.falseCount > 0 && r.now.Sub(t.falseAt) > falseDetectionMemory {
		t.falseCount = 0
	}
	return r.now.Add(t.base + max(timeoutIncrement*time.Duration(t.falseCount), r.latency.getAllowance(r.now)))
}

// recordArrival takes a message that arrived at now, against a deadline.
func (t *adaptiveTimeout) recordArrival(now, deadline time.Time) {
	if lateness := now.Sub(deadline); lateness >= 0 && lateness < falseDetectionWindow {
		t.falseCount, t.falseAt = min(t.falseCount+1, maxFalseDetectionCount), now
	}
}

func (r *Router) detectSilence() {
	for _, s := range r.sessions {
		if !s.open || s.silent {
			continue
		}
		deadline := s.silenceDeadline
		if !r.isAttached(s) {
			deadline = deadline.Add(IdleInterval + kv.IdleHeartbeatInterval)
			// A move to the cluster of a suspect session waits until that is replaced, which must not take a heartbeat interval.
			if !s.probeDeadline.IsZero() && s.probeDeadline.Add(suspectTimeout).Before(deadline) {
				deadline = s.probeDeadline.Add(suspectTimeout)
			}
		}
		if r.hasPassed(deadline) {
			s.silent, s.silentAt = true, r.now
		}
	}
}
