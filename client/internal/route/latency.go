package route

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// normalLatency is the response time that the base timeouts allow for.
	normalLatency = 50 * time.Millisecond
	// A response time adds allowanceFactor times its excess to the timeouts, up to maxAllowance.
	allowanceFactor = 2
	maxAllowance    = kv.MaxSilenceTimeout - SilenceTimeout
	// A normal response, or latencyMemory without any, ends that: the delay was an outage, and the next fault is as urgent as ever.
	latencyMemory = 2500 * time.Millisecond
)

// latencyEstimate is how long the nodes that do answer have recently taken. If they are slow,
// another slow node has probably not failed, and leaving it would only add load; see journal/overload.md.
type latencyEstimate struct {
	latency   time.Duration
	expiresAt time.Time
}

func (e *latencyEstimate) getLatency(now time.Time) time.Duration {
	if now.Before(e.expiresAt) {
		return e.latency
	}
	return 0
}

func (e *latencyEstimate) recordSample(now time.Time, sample time.Duration) {
	if sample > normalLatency {
		sample = max(sample, e.getLatency(now)/2)
	}
	e.latency, e.expiresAt = min(sample, maxAllowance), now.Add(latencyMemory)
}

// HandleBacklog follows HandleReply with the longest current wait for a Window, which
// hides that wait from the latency of the replies. After a normal reply it has no effect.
func (r *Router) HandleBacklog(age time.Duration) {
	if e := &r.latency; e.latency > normalLatency {
		e.latency = min(max(e.latency, age), maxAllowance)
	}
}

// getAllowance returns what to add to a timeout that starts at now.
func (e *latencyEstimate) getAllowance(now time.Time) time.Duration {
	return min(allowanceFactor*max(e.getLatency(now)-normalLatency, 0), maxAllowance)
}
