package route

import "time"

// Nearly all messages reach a client that has nothing to decide, and only move the deadline at which its active session
// would count as silent. A Step reads the state of every session and cluster, none of which is in the CPU's cache. See
// journal/steady-clients.md.

// steadyState is what the last Step has left for SkipStep.
type steadyState struct {
	// endsAt is the earliest deadline of that Step other than silentAt. It is zero if SkipStep must fail.
	endsAt time.Time
	// silentAt is when the active session needs a look for lack of messages, or zero.
	silentAt time.Time
	// margin and probeDelay are those of the active session, from which the deadlines of its requests follow.
	margin, probeDelay time.Duration
}

// SkipStep returns the result of a Step that would have no action, or false if the driver must call Step. Since the
// last Step, the driver may have reported requests, replies, watches, the input lag and messages that hold no Notice
// and no Topology. It does not replace the Step after GetCheckDelay.
func (r *Router) SkipStep(now time.Time) (stepAt time.Time, isSkipped bool) {
	s := r.active
	if !now.Before(r.steady.endsAt) || len(s.sendTimes) == 0 && !s.sent.waitingSince.IsZero() || s.isLateAlone() {
		return time.Time{}, false
	}
	r.now, r.deadline = now, r.steady.endsAt
	margin, probeDelay := r.getMargin(s), s.getProbeDelay()
	if len(s.sendTimes) > 0 && (margin < r.steady.margin || probeDelay < r.steady.probeDelay) ||
		r.hasPassed(r.getSilenceDeadline(s)) {
		return time.Time{}, false
	}
	r.steady.margin, r.steady.probeDelay, r.activeServedAt = margin, probeDelay, now
	return r.deadline, true
}

// isSilent is hasPassed for getSilenceDeadline. It keeps the deadline of the active session apart from the others.
func (r *Router) isSilent(s *Session) bool {
	if s != r.active {
		return r.hasPassed(r.getSilenceDeadline(s))
	}
	otherDeadline := r.deadline
	r.deadline = time.Time{}
	isSilent := r.hasPassed(r.getSilenceDeadline(s))
	r.steady.silentAt, r.deadline = r.deadline, otherDeadline
	return isSilent
}

// recordSteadyState ends a Step.
func (r *Router) recordSteadyState() {
	if r.isSteady() {
		r.steady.endsAt = r.deadline
		r.steady.margin, r.steady.probeDelay = r.getMargin(r.active), r.active.getProbeDelay()
	}
	if !r.steady.silentAt.IsZero() {
		r.hasElapsed(r.steady.silentAt)
	}
}

// isSteady reports whether no decision awaits a message or another Step.
func (r *Router) isSteady() bool {
	active := r.active
	if len(r.actions) > 0 || r.candidate != nil || !r.gateways.isSteady() || len(r.sessions) > 2 ||
		r.getRequestHealth(active) != healthServing || !r.isAssigned(active.Cluster) {
		return false
	}
	for _, s := range r.sessions {
		if !s.open || s.unresponsive || s.isProbed || s.transferDuration > 0 || !s.sent.pingedAt.IsZero() ||
			!s.timedOutSentAt.IsZero() || r.clusters[s.Cluster].failureCount > 0 || !r.gateways.isOnPath(s) ||
			s != active && (s.Cluster == active.Cluster || len(s.sendTimes) > 0) {
			return false
		}
	}
	// No probe is scheduled for a request that has had one, but the next request may need one.
	return len(active.sendTimes) == 0 || active.probedAt.Before(active.sendTimes[0])
}

// isSteady reports whether the path changes only at a deadline, or with the state of a gateway.
func (g *gatewayRoute) isSteady() bool {
	if !g.isInUse {
		return len(g.connections) == 0
	}
	return len(g.connections) == 1 && g.current.isHealthy() && !g.current.state.IsSlow && !g.current.state.ShouldMove &&
		!g.search.isRunning() && g.standby.pending == nil
}
