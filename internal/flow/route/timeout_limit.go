package route

import "time"

// A node's credit follows its own admission queue. A request can also wait in a gateway, in a socket or in the other
// cluster, and then only its timeout shows the backlog. See journal/bugs/bug-timeouts-bypass-credit.md.
const (
	// minTimeoutLimit keeps one blocked call from holding up the others.
	minTimeoutLimit = 2
	// minBacklogLatency is the shortest wait that shows a backlog. A shorter timeout may be under one round trip, also
	// because the call has waited for this limit.
	minBacklogLatency = time.Second
	// A timeout lowers the limit by timeoutPenalty. A reply raises it by 1, or by slowReplyGain if it took over
	// 1/promptDivisor of both its timeout and minBacklogLatency. So the limit grows while under 1 call in 17 times out.
	timeoutPenalty = 4
	slowReplyGain  = 0.25
	promptDivisor  = 4
	// timeoutLimitDuration is for how long the limit applies after the last timeout.
	timeoutLimitDuration = 10 * time.Second
)

// TimeoutLimit bounds the calls of one kind that a client has in progress after some have timed out on a node. The zero
// value sets no bound.
type TimeoutLimit struct {
	limit  float64
	endsAt time.Time
}

// RecordTimeout records that a request has timed out, latency after it was sent. activeCount calls are in progress,
// including it.
func (l *TimeoutLimit) RecordTimeout(now time.Time, latency time.Duration, activeCount int) {
	if latency < minBacklogLatency {
		return
	}
	l.limit = max(float64(l.LimitCredit(now, activeCount)-timeoutPenalty), minTimeoutLimit)
	l.endsAt = now.Add(timeoutLimitDuration)
}

// RecordReply records a reply after latency, to a request that was sent with timeout, which is 0 for none.
func (l *TimeoutLimit) RecordReply(latency, timeout time.Duration) {
	if timeout == 0 || latency <= max(timeout, minBacklogLatency)/promptDivisor {
		l.limit++
	} else {
		l.limit += slowReplyGain
	}
}

// LimitCredit returns credit, or the limit if that is lower.
func (l *TimeoutLimit) LimitCredit(now time.Time, credit int) int {
	if now.Before(l.endsAt) {
		return min(credit, int(l.limit))
	}
	return credit
}
