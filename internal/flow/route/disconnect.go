package route

import "time"

// recordDisconnection takes the Disconnected field of the Notice that s is about to adopt.
func (s *Session) recordDisconnection(now time.Time, isDisconnected bool) {
	if isDisconnected != s.Notice.Disconnected {
		s.disconnectedAt, s.hasFallback = now, false
	}
}

// detectFallback ends the election timeout of a Disconnected active session once another session is known to be
// Serving. An idle session's Notice may be seconds old, and in sync mode a cut link stops both clusters, so it is
// probed first.
func (r *Router) detectFallback() {
	active := r.active
	if active == nil || !active.Notice.Disconnected || active.hasFallback {
		return
	}
	for _, s := range r.sessions {
		switch {
		case s == active || !s.open || !s.Notice.Serving:
		case !s.receivedAt.Before(active.disconnectedAt):
			// The jitter spreads the attaches, and limits them if the cause was a long election on the other cluster.
			if r.getHealth(s) == healthServing &&
				r.hasPassed(active.disconnectedAt.Add(r.electionTimeout-minElectionTimeout)) {
				active.hasFallback = true
			}
		default:
			r.probeSession(s)
		}
	}
}

// isDialDeferred reports whether dials to the cluster of s wait until the watches that left s have been attached.
// The cluster's other nodes are probably Disconnected too.
func (r *Router) isDialDeferred(s *Session) bool {
	return s != nil && s.hasFallback && !r.hasPassed(s.disconnectedAt.Add(2*minReturnDelay+r.returnDelay))
}
