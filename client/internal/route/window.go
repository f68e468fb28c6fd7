package route

import "time"

// A reply within normalLatency raises the limit by fastIncrement, and one within MaxFaultWait by slowIncrement.
const (
	fastIncrement = 4
	slowIncrement = 0.25
)

// spareSlotCount is how far a new limit exceeds the active requests.
const spareSlotCount = 4

// Window is a congestion window for a client's requests. It keeps the backlog of an overload in the
// client, out of the network and server queues that renewals share; see journal/overload-leases.md.
// The zero value has no limit, and gets one only when a request has waited for longer than any one fault explains.
type Window struct {
	activeCount int
	// limit is 0 while there is none.
	limit     float64
	reducedAt time.Time
}

// TryAcquire counts one more active request, if the limit allows it.
func (w *Window) TryAcquire() bool {
	if w.limit != 0 && w.activeCount >= int(w.limit) {
		return false
	}
	w.activeCount++
	return true
}

// Release records the end of an active request. The last one removes the limit, unless others wait for the window.
func (w *Window) Release(hasBacklog bool) {
	if w.activeCount--; w.activeCount == 0 && !hasBacklog {
		w.limit = 0
	}
}

// HandleWait records that an active request has had no reply for elapsed.
func (w *Window) HandleWait(elapsed time.Duration) {
	if w.limit == 0 && elapsed > MaxFaultWait {
		// If only this request is slow, the replies in the spare slots raise the limit.
		w.limit = float64(w.activeCount + spareSlotCount)
	}
}

// HandleReply records the reply to a request that became active at startedAt.
// hasBacklog says whether other requests wait for the window.
func (w *Window) HandleReply(now, startedAt time.Time, hasBacklog bool) {
	switch latency := now.Sub(startedAt); {
	case w.limit == 0:
	case latency > MaxFaultWait:
		// The requests that were active at a reduction do not show its effect.
		if !startedAt.Before(w.reducedAt) {
			w.limit, w.reducedAt = max(w.limit/2, 1), now
		}
	case !hasBacklog:
		w.limit = 0
	case latency <= normalLatency:
		w.limit += fastIncrement
	default:
		w.limit += slowIncrement
	}
}
