package route

import "time"

// A node spreads a changed Notice over seconds, unless its clients have to act on it. A Notice of one cluster can
// therefore contradict an earlier one of the other. The client then probes the earlier one's session, which makes its
// node send the change at once, and dials only if none comes. See journal/stale-notices.md.

// refreshNotices probes each session that the client needs, and cannot use by a Notice that may be out of date.
func (r *Router) refreshNotices() {
	for _, s := range r.sessions {
		if !r.needsNewNotice(s) {
			s.refreshedAt = time.Time{}
		} else if s.refreshedAt.IsZero() {
			s.refreshedAt = r.now
			r.emitAction(Probe, s)
		}
	}
}

func (r *Router) needsNewNotice(s *Session) bool {
	switch {
	case r.isUnusableFallback(s):
		// A seed may have ended.
		return true
	case !s.open || s.unresponsive || r.active == nil:
		return false
	case s == r.active:
		// A seed has reached the other cluster.
		return r.isBehindOtherCluster(s)
	}
	// A move follows the end of a seed.
	return !s.Notice.Serving && s.Notice.Assignment.Epoch < r.assignment.Epoch && r.isAssigned(s.Cluster) &&
		!r.isAssigned(r.active.Cluster)
}

// isUnusableFallback reports whether the client would fall back to s, which may be nil, if its node held data.
func (r *Router) isUnusableFallback(s *Session) bool {
	return s != nil && !r.degradedAt.IsZero() && s != r.active && s.open && !s.unresponsive && !s.Notice.Serving &&
		s.Notice.Assignment.Epoch == 0 && !r.isAssigned(s.Cluster) && r.mayFallBack(r.degradedAt)
}

// isAwaitingNotice reports whether the answer to refreshNotices may still come on s, which may be nil.
// It postpones dials only. No request uses s meanwhile that would not otherwise.
func (r *Router) isAwaitingNotice(s *Session) bool {
	return s != nil && !s.refreshedAt.IsZero() && !r.hasPassed(s.refreshedAt.Add(responseTimeout+r.getMargin(s)))
}
