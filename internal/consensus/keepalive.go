package consensus

import (
	"context"
	"time"
)

const (
	// keepaliveInterval is the period of the keepalives on a control link. It exceeds the interval of heartbeats.
	keepaliveInterval = 75 * time.Millisecond
	// A data link gets one in dataKeepaliveDivisor of them.
	dataKeepaliveDivisor = 2
	// A loop that has not ticked during maxLateCheckCount checks is blocked, not late, and keepalives no longer stand
	// in for it.
	maxLateCheckCount = int64(3 * time.Second / keepaliveInterval)
)

// padding fills a jumbo frame.
var padding [9000]byte

// sendKeepalives shows the peers that this process runs, although its loop may be late, and schedules itself until ctx
// ends.
//
// Go has no priorities: in a saturated process the loop can wait for a second behind thousands of runnable goroutines.
// A timer's goroutine runs next on its processor, so each check gets a new one, which no preemption of an earlier one
// delays.
func (t *transport) sendKeepalives(ctx context.Context, checkCount int) {
	if ctx.Err() != nil {
		return
	}
	time.AfterFunc(keepaliveInterval, func() { t.sendKeepalives(ctx, checkCount+1) })
	if t.node.lateCheckCount.Add(1) > maxLateCheckCount {
		return
	}
	current, links := t.node.leadership.Load(), t.getLinks()
	for key, link := range links {
		sent := new(keepalive)
		hasLeader := current.leader == t.node.getMembers().self || current.leader == key.peer
		switch {
		case key.purpose == purposeData && checkCount%dataKeepaliveDivisor != 0:
			continue
		case key.purpose == purposeControl:
			sent.Clock, sent.Report = t.node.clocks.readOwn().UnixMicro(), link.report.Load()
			sent.DataBytes = links[linkKey{key.peer, purposeData}].getWrittenBytes()
			if hasLeader {
				sent.Term = current.term
			}
		case hasLeader:
			sent.Padding = padding[:min(link.getDelivery().MaxSegmentBytes, len(padding))]
		}
		link.enqueue(envelope{Keepalive: sent})
		link.flush()
	}
}
