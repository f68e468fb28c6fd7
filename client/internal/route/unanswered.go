package route

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

// unansweredPingDelay leaves a ping at least pingTimeout until the stall timeout.
const unansweredPingDelay = minStallTimeout - pingTimeout

// A node's clock may be slower than the client's by this fraction.
const clockDriftDivisor = 1000

// unanswered is what a session has not answered although no request waits for it, so that no stall would reveal
// a connection that delivers nothing to the node. See journal/bug-one-way-connection-stalls-requests.md.
type unanswered struct {
	// requestAt is the start of the first request that has ended without a reply since the last reply or ping, or zero.
	requestAt time.Time
	// The attaches from firstWatchID through lastWatchID have had no answer since attachAt, unless that is zero.
	attachAt                  time.Time
	firstWatchID, lastWatchID kv.WatchID
	// pingDeadline is the earliest timeout of the ping that is unanswered, if either of those has caused it.
	pingDeadline time.Time
}

// HandleWatchAttach records that a session was sent a watch. watchID increases with each call.
func (r *Router) HandleWatchAttach(now time.Time, id SessionID, watchID kv.WatchID) {
	if s := r.findSession(id); s != nil {
		if s.unanswered.lastWatchID = watchID; s.unanswered.attachAt.IsZero() {
			s.unanswered.attachAt, s.unanswered.firstWatchID = now, watchID
		}
	}
}

// HandleWatchAnswer records that the session's last message has named watchID.
func (r *Router) HandleWatchAnswer(id SessionID, watchID kv.WatchID) {
	switch s := r.findSession(id); {
	case s == nil || s.unanswered.attachAt.IsZero():
	case watchID >= s.unanswered.lastWatchID:
		s.unanswered.attachAt = time.Time{}
	case watchID >= s.unanswered.firstWatchID:
		s.unanswered.attachAt, s.unanswered.firstWatchID = s.receivedAt, watchID+1
	}
}

// HandleSessionAge records the kv.Update.SessionAge of the session's last message. If the node sent it before it could
// answer a ping of pingIfUnanswered, that answer is behind a backlog, and its timeout starts again.
func (r *Router) HandleSessionAge(id SessionID, age time.Duration) {
	s := r.findSession(id)
	if s == nil {
		return
	}
	elapsed := age - s.nodeAge
	s.nodeAge, s.undelayedAge = age, min(s.undelayedAge+elapsed+elapsed/clockDriftDivisor, s.receivedAt.Sub(s.dialedAt))
	if !s.unanswered.pingDeadline.IsZero() && s.dialedAt.Add(s.undelayedAge).Before(s.pingedAt.Add(responseTimeout)) {
		s.unanswered.pingDeadline = r.getPingDeadline(r.getMargin(s))
	}
}

func (r *Router) getPingDeadline(margin time.Duration) time.Time {
	return r.now.Add(r.stallTimeout - unansweredPingDelay + 2*margin)
}

func (r *Router) pingIfUnanswered(s *Session, margin time.Duration) {
	for _, since := range [...]time.Time{s.unanswered.requestAt, s.unanswered.attachAt} {
		if !since.IsZero() && s.pingedAt.IsZero() && r.hasPassed(since.Add(unansweredPingDelay)) {
			s.unanswered = unanswered{pingDeadline: r.getPingDeadline(margin)}
			r.emitAction(Ping, s)
			return
		}
	}
}
