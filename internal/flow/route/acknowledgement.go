package route

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

// Heartbeats show only that a node's messages arrive. Whatever the client sends therefore awaits an acknowledgement:
// an answer to it or to anything later, or else to a ping, which waits in no queue of the node.
// See journal/session-acknowledgements.md.
const (
	// pingDelay leaves a quiet session time to answer its probe first.
	pingDelay = maxProbeDelay + responseTimeout
	// pingTimeout allows for two retransmissions. The session then counts as unresponsive.
	pingTimeout = time.Second
	// A node's clock may be slower than the client's by this fraction.
	clockDriftDivisor = 1000
)

type acknowledgement struct {
	// waitingSince is the oldest unacknowledged send, or the latest progress after it. It is zero without such a send.
	waitingSince time.Time
	lastSentAt   time.Time
	// pingedAt is zero unless a ping is unacknowledged.
	pingedAt time.Time
	// watchID is that of the latest attach, which was sent at attachedAt, or 0 once it is answered.
	watchID    kv.WatchID
	attachedAt time.Time
	// nodeAge is the latest kv.Update.SessionAge. Without a backlog, that update would have arrived undelayedAge after
	// the dial.
	nodeAge, undelayedAge time.Duration
}

func (a *acknowledgement) recordSend(now time.Time) {
	a.lastSentAt = now
	if a.waitingSince.IsZero() {
		a.waitingSince = now
	}
}

// recordProgress takes the arrival of something that an acknowledgement may be queued behind.
func (a *acknowledgement) recordProgress(at time.Time) {
	if !a.waitingSince.IsZero() {
		a.waitingSince = getLater(a.waitingSince, at)
	}
}

// recordAnswer takes the arrival of an answer to what was sent at sentAt.
func (a *acknowledgement) recordAnswer(at, sentAt time.Time) {
	a.recordProgress(at)
	if !sentAt.Before(a.lastSentAt) {
		a.waitingSince, a.pingedAt = time.Time{}, time.Time{}
	} else if !sentAt.Before(a.pingedAt) {
		a.pingedAt = time.Time{}
	}
}

// HandlePong records when a session last answered a ping.
func (r *Router) HandlePong(id SessionID, at time.Time) {
	if s := r.findSession(id); s != nil && !s.sent.pingedAt.IsZero() && !at.Before(s.sent.pingedAt) {
		s.sent.recordAnswer(at, s.sent.pingedAt)
	}
}

// HandleWatchAttach records that a session was sent a watch. watchID increases with each call.
func (r *Router) HandleWatchAttach(now time.Time, id SessionID, watchID kv.WatchID) {
	if s := r.findSession(id); s != nil {
		s.sent.recordSend(now)
		s.sent.watchID, s.sent.attachedAt = watchID, now
	}
}

// HandleWatchAnswer records that the session's last message has named watchID.
func (r *Router) HandleWatchAnswer(id SessionID, watchID kv.WatchID) {
	if s := r.findSession(id); s != nil && s.sent.watchID != 0 && watchID >= s.sent.watchID {
		s.sent.watchID = 0
		s.sent.recordAnswer(s.receivedAt, s.sent.attachedAt)
	}
}

// HandleSessionAge records the kv.Update.SessionAge of the session's last message. If the node sent that before it
// could answer the ping, the answer is behind a backlog.
func (r *Router) HandleSessionAge(id SessionID, age time.Duration) {
	s := r.findSession(id)
	if s == nil {
		return
	}
	a, elapsed := &s.sent, age-s.sent.nodeAge
	a.nodeAge, a.undelayedAge = age, min(a.undelayedAge+elapsed+elapsed/clockDriftDivisor, s.receivedAt.Sub(s.dialedAt))
	if s.dialedAt.Add(a.undelayedAge).Before(a.pingedAt.Add(responseTimeout)) {
		a.recordProgress(s.receivedAt)
	}
}

func (r *Router) pingSession(s *Session) {
	if s.sent.pingedAt.IsZero() {
		s.sent.pingedAt = r.now
		r.emitAction(Ping, s)
	}
}

// checkAcknowledgements pings s if necessary, and reports whether it has failed.
func (r *Router) checkAcknowledgements(s *Session, margin time.Duration) (hasFailed bool) {
	a := &s.sent
	// A node that is not Serving has said why it answers nothing.
	if a.pingedAt.IsZero() && !a.waitingSince.IsZero() && s.Notice.Serving &&
		r.hasPassed(getLater(a.waitingSince, s.servingChangedAt).Add(pingDelay+margin)) {
		r.pingSession(s)
	}
	return !a.pingedAt.IsZero() && r.hasPassed(getLater(a.pingedAt, a.waitingSince).Add(pingTimeout+margin))
}
