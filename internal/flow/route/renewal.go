package route

import (
	"slices"
	"time"
)

// A renewal that follows a timeout goes to another node, without the other requests. Their stall timeout grows with
// queues in which a renewal does not wait, and can exceed any TTL. See journal/bugs/bug-overload-loses-live-lease.md.

// renewalFallbackDuration is how long renewals stay on that node. It exceeds backoffMemory, so the next timeout finds
// no dial backoff.
const renewalFallbackDuration = 2 * backoffMemory

type renewalRoute struct {
	// Renewals use fallbackID until fallbackEndsAt.
	fallbackID     SessionID
	fallbackEndsAt time.Time
	// repeatedID is the session that got a renewal after a timeout because there was no other, or 0.
	repeatedID SessionID
}

// AcquireRenewalSession is AcquireSession for a renewal.
func (r *Router) AcquireRenewalSession(now time.Time, avoided SessionID) SessionID {
	r.now = now
	best, _ := r.findBestForRequest(avoided)
	if best == nil {
		return 0
	}
	if s := r.findSession(r.renewalRoute.fallbackID); r.canTakeRenewal(s, avoided) &&
		now.Before(r.renewalRoute.fallbackEndsAt) {
		best = s
	} else if best.timedOutSentAt.IsZero() {
		r.renewalRoute.fallbackID = 0
	} else if s := r.findRenewalFallback(avoided); s != nil {
		best, r.renewalRoute.fallbackID, r.renewalRoute.fallbackEndsAt = s, s.ID, now.Add(renewalFallbackDuration)
	} else {
		r.renewalRoute = renewalRoute{repeatedID: best.ID}
	}
	return best.beginRequest(now)
}

// canTakeRenewal accepts a nil s.
func (r *Router) canTakeRenewal(s *Session, avoided SessionID) bool {
	return r.getRequestHealth(s) == healthServing && s.timedOutSentAt.IsZero() && s.ID != avoided &&
		(s.hasOwnConnection || !r.isRenewalBehindTransfer(s.Gateway))
}

// isRenewalBehindTransfer reports whether a renewal has timed out during a transfer on the connection to a gateway. The
// buffers of the path then delay each of its sessions. After any other timeout, a handshake would add to an overload.
func (r *Router) isRenewalBehindTransfer(id GatewayID) bool {
	return id != 0 && slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return s.Gateway == id && !s.timedOutSentAt.IsZero() &&
			(s.transferDuration > 0 || s.replyFragmentAt.After(s.timedOutSentAt))
	})
}

func (r *Router) findRenewalFallback(avoided SessionID) *Session {
	for _, s := range r.sessions {
		if r.canTakeRenewal(s, avoided) {
			return s
		}
	}
	return nil
}

// needsRenewalFallback reports whether a renewal has timed out on s, and no session can take the next.
func (r *Router) needsRenewalFallback(s *Session) bool {
	return !s.timedOutSentAt.IsZero() && r.findRenewalFallback(0) == nil
}

// rerouteRenewals moves a repeated renewal as soon as another session can take it.
func (r *Router) rerouteRenewals() {
	s := r.findSession(r.renewalRoute.repeatedID)
	if s == nil || s.timedOutSentAt.IsZero() {
		r.renewalRoute.repeatedID = 0
	} else if fallback := r.findRenewalFallback(0); fallback != nil {
		// After a dial of over secondaryRetention, this Step would otherwise close fallback.
		r.renewalRoute.repeatedID, fallback.usedAt = 0, r.now
		r.emitAction(RerouteRenewals, s)
	}
}
