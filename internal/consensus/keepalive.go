package consensus

import (
	"context"
	"time"
)

const (
	// keepaliveInterval is the period of the check for idle links. It exceeds the interval of heartbeats.
	keepaliveInterval = 75 * time.Millisecond
	// Links that no failure detector observes are checked once in unobservedCheckDivisor checks.
	unobservedCheckDivisor = 3
	// The control links carry the wall clock once in clockCheckDivisor checks, so that the peers learn of a step.
	clockCheckDivisor = 12
	// A loop that has not ticked during maxLateCheckCount checks is blocked, not late, and keepalives no longer stand in for it.
	maxLateCheckCount = int64(3 * time.Second / keepaliveInterval)
)

// sendKeepalives shows the peers that this process runs, although its loop may be late, and schedules itself until ctx ends.
//
// Go has no priorities: in a saturated process the loop can wait for a second behind thousands of runnable goroutines.
// A timer's goroutine runs next on its processor, so each check gets a new one, which no preemption of an earlier one delays.
func (t *transport) sendKeepalives(ctx context.Context, checkCount int) {
	if ctx.Err() != nil {
		return
	}
	time.AfterFunc(keepaliveInterval, func() { t.sendKeepalives(ctx, checkCount+1) })
	if t.node.lateCheckCount.Add(1) > maxLateCheckCount {
		return
	}
	current := t.node.leadership.Load()
	for key, link := range t.getLinks() {
		var term uint64
		if key.purpose == purposeControl && (current.leader == t.node.getMembers().self || current.leader == key.peer) {
			term = current.term
		}
		var clock int64
		if key.purpose == purposeControl && checkCount%clockCheckDivisor == 0 {
			clock = t.node.clocks.readOwn().UnixMicro()
		}
		if clock != 0 || (term != 0 || checkCount%unobservedCheckDivisor == 0) && !link.hasSent.Swap(false) {
			link.enqueue(envelope{Keepalive: &keepalive{Term: term, Clock: clock}})
			link.flush()
			link.hasSent.Store(false)
		}
	}
}
