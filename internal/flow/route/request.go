package route

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// A request is on one session at a time. It has no timer: Step moves all requests of a session when another is
// healthier.

// GetCheckDelay returns the time from the only request of a session until the driver must call Step.
func (r *Router) GetCheckDelay(id SessionID) time.Duration {
	s := r.findSession(id)
	return min(s.getProbeDelay(), pingDelay+r.getMargin(s))
}

// AcquireSession returns the session for a request, or 0 if there is none. It
// returns avoided only if no other is as healthy. Pair it with ReleaseSession.
func (r *Router) AcquireSession(now time.Time, avoided SessionID) SessionID {
	r.now = now
	best, _ := r.findBestForRequest(avoided)
	if best == nil {
		return 0
	}
	return best.beginRequest(now)
}

func (s *Session) beginRequest(now time.Time) SessionID {
	s.sendTimes = append(s.sendTimes, now)
	s.sent.recordSend(now)
	return s.ID
}

// ReleaseSession records the end of a request that acquired a session at acquiredAt.
func (r *Router) ReleaseSession(now time.Time, id SessionID, acquiredAt time.Time) {
	s := r.findSession(id)
	if s == nil {
		return
	}
	s.usedAt = now
	if index := slices.IndexFunc(s.sendTimes, acquiredAt.Equal); index >= 0 {
		s.sendTimes = slices.Delete(s.sendTimes, index, index+1)
	}
}

// HandleReply records that a session answered a request that was sent at sentAt.
func (r *Router) HandleReply(now time.Time, id SessionID, sentAt time.Time) {
	if s := r.findSession(id); s != nil {
		s.latency = max(now.Sub(sentAt), s.latency/2)
		if now.Sub(sentAt) < normalDelay {
			s.delay.Halve()
		}
		// Requests that start together may arrive in any order.
		if len(s.sendTimes) == 0 || sentAt.Sub(s.getOldestSendTime()) < normalDelay {
			s.oldestAnsweredAt = now
			if now.Sub(sentAt) < minStallTimeout/2 {
				r.stallDoublings = 0
			}
		}
		r.HandleMessage(now, id)
		s.stalledUntil = time.Time{}
		s.sent.recordAnswer(now, sentAt)
		// The node takes a request as it does a periodic report.
		s.reportedAt = getLater(s.reportedAt, sentAt)
	}
}

// HandleRenewalTimeout records that a renewal that was sent at sentAt has timed out. Its wait counts toward the stall
// timeout until ClearRenewalTimeouts.
func (r *Router) HandleRenewalTimeout(id SessionID, sentAt time.Time) {
	if s := r.findSession(id); s != nil && s.timedOutSentAt.IsZero() {
		s.timedOutSentAt = sentAt
	}
}

// ClearRenewalTimeouts records that no renewal is being repeated.
func (r *Router) ClearRenewalTimeouts() {
	for _, s := range r.sessions {
		s.timedOutSentAt = time.Time{}
	}
}

// GetCredit returns kv.Flow.GetCredit of the session that gets the next request, and its ID. Without one it returns 0
// for both.
func (r *Router) GetCredit(now time.Time, isWrite bool) (credit int, id SessionID) {
	r.now = now
	if best, _ := r.findBestForRequest(0); best != nil {
		return int(min(best.flow.GetCredit(isWrite), kv.MaxCredit)), best.ID
	}
	return 0, 0
}

// getRequestHealth is getHealth, but ranks a session below one that is Serving if it has stalled a request, or the
// client has left it for being slow.
func (r *Router) getRequestHealth(s *Session) health {
	h := r.getHealth(s)
	if h == healthServing && (r.isStalled(s) || !r.hasPassed(s.stalledUntil) || s != r.active && r.isLeft(s)) {
		return healthElecting
	}
	return h
}

func (r *Router) isLeft(s *Session) bool {
	gateway := r.gateways.findConnection(s.Gateway)
	return s.flow.ShouldLeave || gateway != nil && gateway.isAbandoned
}

// isConfirmed reports whether s may take requests in place of the active session. An idle
// session's last message may be older than the fault, whose cause may be that session's node.
func (r *Router) isConfirmed(s *Session) bool {
	return r.active == nil || s == r.active || !s.receivedAt.Before(r.activeServedAt)
}

func (r *Router) findBestForRequest(avoided SessionID) (*Session, health) {
	if r.getRequestHealth(r.active) == healthServing {
		r.activeServedAt = r.now
		if r.active.ID != avoided {
			return r.active, healthServing
		}
	}
	var best *Session
	bestHealth, bestPreference := healthUnusable, 0
	for _, s := range r.sessions {
		h := r.getRequestHealth(s)
		if h == healthUnusable || avoided == 0 && !r.isConfirmed(s) && r.getHealth(r.active) != healthUnusable {
			continue
		}
		preference := 1
		switch {
		case s.ID == avoided:
			preference = 0
		case s == r.active:
			preference = 3
		case r.isAssigned(s.Cluster):
			preference = 2
		}
		if h > bestHealth || (h == bestHealth && preference > bestPreference) {
			best, bestHealth, bestPreference = s, h, preference
		}
	}
	return best, bestHealth
}

// rerouteRequests moves the requests of each session that is less healthy than another.
func (r *Router) rerouteRequests() {
	best, bestHealth := r.findBestForRequest(0)
	for _, s := range r.sessions {
		if len(s.sendTimes) == 0 {
			continue
		}
		switch h := r.getRequestHealth(s); {
		case h == healthServing:
		case bestHealth > h && bestHealth >= healthNotServing && best != s:
			if r.isStalled(s) {
				s.stalledUntil, r.stallDoublings = r.now.Add(r.stallTimeout), min(r.stallDoublings+1, maxStallDoublings)
			}
			s.sendTimes, s.timedOutSentAt = s.sendTimes[:0], time.Time{}
			r.emitAction(Reroute, s)
		default:
			r.probeAlternatives()
		}
	}
}

// probeAlternatives confirms the sessions that were Serving at their last message.
func (r *Router) probeAlternatives() {
	for _, s := range r.sessions {
		if !r.isConfirmed(s) && r.getHealth(s) == healthServing {
			r.probeSession(s)
		}
	}
}
