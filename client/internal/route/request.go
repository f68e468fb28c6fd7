package route

import (
	"slices"
	"time"
)

const (
	// HedgeDelay precedes a request's first call of AcquireHedge.
	HedgeDelay = 250 * time.Millisecond
	// The time between two such calls.
	minHedgeInterval = 100 * time.Millisecond
	maxHedgeInterval = 8 * time.Second
	// MaxFaultWait is the longest that one faulty process may delay a request.
	MaxFaultWait = 2 * time.Second
	// minProbeInterval separates two probes of a session. In between, its heartbeats show that it is alive.
	minProbeInterval = time.Second
	// spareDelay is how long a request waits on a node that answers probes
	// before the client dials a second node for it. It exceeds an election.
	spareDelay = time.Second
	// healthyHedgeDelay precedes a hedge against a healthy session. An election delays every
	// client's requests for less, and copies of them all would double its backlog.
	healthyHedgeDelay = 700 * time.Millisecond
	// Such a hedge costs hedgeCost unless it wins, and each request
	// repays 1. So useless hedges add at most a tenth to the load, until unbudgetedHedgeDelay.
	unbudgetedHedgeDelay = 4 * time.Second
	hedgeCost            = 10
	maxHedgeDebt         = 5 * hedgeCost
	// maxRenewalAllowance lets a renewal reach a second node before its timeout, which is at least MaxFaultWait.
	maxRenewalAllowance = 500 * time.Millisecond
)

// AcquireSession returns the best session for a request that is not in busy, or 0.
// It uses avoided only if no other is as healthy. Pair it with ReleaseSession.
func (r *Router) AcquireSession(now time.Time, busy []SessionID, avoided SessionID) SessionID {
	r.now = now
	best, _ := r.findBestForRequest(busy, avoided)
	if best == nil {
		return 0
	}
	r.hedgeDebt = max(r.hedgeDebt-1, 0)
	best.requestCount++
	return best.ID
}

// AcquireHedge returns a session for another copy of a request that has been unanswered for elapsed
// on the sessions in busy, or 0 if a copy would not help yet, and the time until the next call.
// The driver must call Step next, which may probe those sessions or dial.
func (r *Router) AcquireHedge(now time.Time, busy []SessionID, elapsed time.Duration) (SessionID, time.Duration) {
	return r.acquireHedge(now, busy, elapsed, r.latency.getAllowance(now), unbudgetedHedgeDelay)
}

// AcquireRenewalHedge is AcquireHedge for a renewal, whose deadline does not grow with the latency.
func (r *Router) AcquireRenewalHedge(now time.Time, busy []SessionID, elapsed time.Duration) (SessionID, time.Duration) {
	return r.acquireHedge(now, busy, elapsed, min(r.latency.getAllowance(now), maxRenewalAllowance), spareDelay)
}

func (r *Router) acquireHedge(now time.Time, busy []SessionID, elapsed, allowance, unbudgetedDelay time.Duration) (SessionID, time.Duration) {
	r.now = now
	hasRecovered := r.hasOnlyActiveRecovered(busy, now.Add(-elapsed))
	interval := getHedgeInterval(elapsed)
	if !hasRecovered {
		interval += allowance / 2
	}
	if now.Before(r.deferral.end) {
		return 0, max(interval, r.deferral.end.Sub(now))
	}
	if len(busy) < 2 && elapsed >= spareDelay+allowance {
		r.spareUntil = now.Add(spareDelay)
	}
	busyHealth := r.probeSessions(busy, elapsed)
	best, bestHealth := r.findBestForRequest(busy, 0)
	isAffordable := r.hedgeDebt+hedgeCost <= maxHedgeDebt && elapsed >= healthyHedgeDelay+allowance || elapsed >= unbudgetedDelay+allowance
	switch {
	case len(busy) > 0 && bestHealth > busyHealth && bestHealth >= healthNotServing:
	case len(busy) > 0 && bestHealth == healthServing && (isAffordable || hasRecovered):
		r.hedgeDebt = min(r.hedgeDebt+hedgeCost, maxHedgeDebt)
	default:
		return 0, interval
	}
	best.requestCount++
	return best.ID, max(interval, HedgeDelay)
}

// hasOnlyActiveRecovered reports whether, after startedAt, the active session has become Serving and no session in busy
// has received a message. The request may then be on the paused node that caused the outage. Its hedge must not
// wait for the allowance, which the replies that the same outage delayed have just raised, nor for the budget, which
// admits only 5 requests of a backlog in a round trip. The result is false while the active session is in busy,
// so a request has at most one such copy in flight; see journal/fault-matrix.md.
func (r *Router) hasOnlyActiveRecovered(busy []SessionID, startedAt time.Time) bool {
	if r.getHealth(r.active) != healthServing || !r.active.servingChangedAt.After(startedAt) {
		return false
	}
	return !slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return s.receivedAt.After(startedAt) && slices.Contains(busy, s.ID)
	})
}

// getHedgeInterval checks a request often only while it can still meet MaxFaultWait, so that a backlog is cheap to hold.
func getHedgeInterval(elapsed time.Duration) time.Duration {
	if elapsed < MaxFaultWait {
		return max(elapsed/8, minHedgeInterval)
	}
	return min(elapsed/2, maxHedgeInterval)
}

// probeSessions probes the quiet sessions that a request has waited on for elapsed, and returns the best health of them all.
func (r *Router) probeSessions(busy []SessionID, elapsed time.Duration) health {
	busyHealth := healthUnusable
	for _, id := range busy {
		s := r.findSession(id)
		if s == nil {
			continue
		}
		busyHealth = max(busyHealth, r.getHealth(s))
		if s.probeDeadline.IsZero() && r.now.Sub(s.receivedAt) >= probeTimeout && r.now.Sub(s.probedAt) >= max(minProbeInterval, elapsed/2) {
			s.probedAt, s.probeDeadline = r.now, r.getDeadline(&r.probeTimeout)
			r.emitAction(Probe, s)
		}
	}
	return busyHealth
}

// HandleHedgeWin records that a hedge was answered before the request's first copy.
func (r *Router) HandleHedgeWin() { r.hedgeDebt = max(r.hedgeDebt-hedgeCost, 0) }

// ReleaseSession records that a request has ended on a session.
func (r *Router) ReleaseSession(now time.Time, id SessionID) {
	if s := r.findSession(id); s != nil {
		s.requestCount--
		s.usedAt = now
	}
}

func (r *Router) findBestForRequest(busy []SessionID, avoided SessionID) (*Session, health) {
	var best *Session
	bestHealth, bestPreference := healthUnusable, 0
	for _, s := range r.sessions {
		h := r.getHealth(s)
		if h == healthUnusable || slices.Contains(busy, s.ID) {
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
