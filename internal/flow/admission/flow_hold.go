package admission

import (
	"sync"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// holdDuration is how long a session keeps a time of its kv.Flow that is no longer needed.
const holdDuration = 2 * time.Second

// FlowHold keeps the times of one session's kv.Flow from following each sample of the load. In an overload they would
// change for most replies, and an update costs as much as a reply. See journal/overload-feedback.md.
// The zero value is ready to use, and is safe for concurrent use.
type FlowHold struct {
	mutex sync.Mutex
	// These are the last times at which the session's values were needed.
	delayNeededAt, intervalNeededAt time.Time
}

// HoldFlow returns next, which GetFlow has computed from previous, with the times of previous that may not fall yet.
func (h *FlowHold) HoldFlow(now time.Time, previous, next kv.Flow) kv.Flow {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	next.Delay = holdValue(now, &h.delayNeededAt, previous.Delay, next.Delay)
	next.HeartbeatInterval = holdValue(now, &h.intervalNeededAt, previous.HeartbeatInterval, next.HeartbeatInterval)
	return next
}

// IsUrgentChange reports whether next is worth an update of its own. The rest waits for the session's next one, which
// kv.ProgressInterval bounds. The node keeps to the heartbeat interval that it has last sent.
func IsUrgentChange(previous, next kv.Flow) bool {
	if previous.HeartbeatInterval < min(next.HeartbeatInterval, maxBaseInterval) {
		// Up to that length, the interval also postpones the client's probes.
		return true
	}
	next.HeartbeatInterval, next.Delay = previous.HeartbeatInterval, max(next.Delay, previous.Delay)
	return next != previous
}

func holdValue(now time.Time, neededAt *time.Time, previous, next time.Duration) time.Duration {
	if next >= previous {
		*neededAt = now
	} else if now.Sub(*neededAt) < holdDuration {
		return previous
	}
	return next
}
