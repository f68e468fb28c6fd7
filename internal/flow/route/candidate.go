package route

import "time"

// mayFallBack reports whether the assigned cluster has had time to replace
// the active session, which has been degraded or failed since the given time.
func (r *Router) mayFallBack(since time.Time) bool {
	if since.IsZero() {
		return false
	}
	if r.active != nil && r.active.hasFallback {
		return true
	}
	assigned := r.getAssignedCluster()
	return (assigned != anyCluster && r.clusters[assigned].isRefusing()) || r.hasPassed(since.Add(fallbackDelay))
}

// findDestination returns the session that the watches should move to, or nil if they should stay.
func (r *Router) findDestination() *Session {
	assigned, assignedHealth := r.findBest(r.getAssignedCluster())
	if !r.hasFailed(r.active) {
		if assignedHealth == healthServing && !r.isAssigned(r.active.Cluster) &&
			(!r.fellBack || r.hasPassed(r.getReturnTime(assigned))) {
			return assigned
		}
		return r.findRebalanceDestination()
	}
	if assignedHealth == healthServing {
		return assigned
	}
	if !r.mayFallBack(r.failedAt) {
		return nil
	}
	best, bestHealth := r.findBest(anyCluster)
	if bestHealth == healthServing {
		return best
	}
	// A node that is not Serving is better only than a node that does not answer.
	switch {
	case r.getHealth(r.active) > healthUnresponsive:
		return nil
	case assignedHealth >= healthNotServing:
		return assigned
	case bestHealth >= healthNotServing:
		return best
	}
	return nil
}

// getReturnTime returns when a client that fell back may use s, which is Serving.
func (r *Router) getReturnTime(s *Session) time.Time {
	recoveredAt := s.servingChangedAt
	if failedAt := r.clusters[s.Cluster].failedAt; recoveredAt.Equal(s.openedAt) && failedAt.Before(recoveredAt) &&
		recoveredAt.Sub(failedAt) < minReturnDelay+returnDelayJitter {
		// The node recovered during the backoff, which has already spread the clients.
		recoveredAt = failedAt
	}
	return getLater(s.servingChangedAt.Add(minReturnDelay), recoveredAt.Add(r.returnDelay))
}

func (r *Router) chooseCandidate() {
	if c := r.candidate; c != nil {
		isUnneeded := !r.hasFailed(r.active) && !r.isAssigned(c.Cluster) &&
			(c.Cluster != r.active.Cluster || r.gateways.isOnPath(r.active))
		if !isUnneeded && !r.hasFailed(c) {
			return
		}
		// A candidate that was chosen while not Serving stays until there is a better one.
		if !isUnneeded && r.findDestination() == c {
			return
		}
		r.candidate = nil
		r.detachSession(c)
	}
	destination := r.findDestination()
	if destination == nil || !r.hasStarted && !r.compareClusters(destination) {
		return
	}
	r.candidate, r.hasStarted = destination, true
	destination.answered, destination.caughtUp, destination.attachedAt = false, false, r.now
	r.hasPassed(r.now.Add(IdleTimeout))
	r.emitAction(Attach, destination)
	if r.active != nil {
		r.emitAction(Probe, destination)
	}
}

// switchToCandidate completes a move once the candidate has answered and caught up.
func (r *Router) switchToCandidate() {
	c := r.candidate
	if c == nil {
		return
	}
	if r.active != nil {
		isReady := c.answered && (c.caughtUp || r.hasFailed(r.active))
		if !isReady && !r.hasPassed(c.attachedAt.Add(catchUpTimeout)) {
			return
		}
		r.detachSession(r.active)
	}
	r.active, r.candidate = c, nil
	r.fellBack = !r.isAssigned(c.Cluster)
}

func (r *Router) detachSession(s *Session) {
	s.usedAt = r.now
	r.emitAction(Detach, s)
}
