package route

import (
	"slices"
	"time"
)

// A client that is not on its preferred node of a cluster tries that node again after each
// minRebalanceDelay, plus jitter. Otherwise each fault would leave more clients on the surviving nodes.
const (
	minRebalanceDelay    = 10 * time.Second
	rebalanceDelayJitter = 20 * time.Second
)

// rebalanceCluster dials the preferred node, which is the first of the client's permutation, or any other if the active
// one asks the client to leave. findBest and findDestination adopt that session if it opens as Serving; otherwise it is
// surplus.
func (r *Router) rebalanceCluster(index int) {
	if !r.canDial(index) {
		return
	}
	c := &r.clusters[index]
	best, bestHealth := r.findBest(index)
	if !r.hasSession(index) && r.getDemand(index) == demandNone {
		c.next = 0 // The first dial to a cluster that is not in use goes to the preferred node.
	}
	if s := r.findSession(c.rebalanceID); s != nil && s.flow.ShouldLeave && !r.isAttached(s) {
		r.closeSession(s)
		best, bestHealth = r.findBest(index)
	} else if s == best {
		c.rebalanceID = 0
	}
	if bestHealth == healthServing && best == r.active && best.flow.ShouldLeave {
		if r.candidate == nil && r.hasPassed(r.getNextDialTime(index, demandBackground)) && r.reserveSlot(index) {
			if endpoint, found := r.chooseEndpoint(index); found {
				c.rebalanceID = r.dialEndpoint(index, endpoint)
			}
			r.recordDial(index, demandBackground)
		}
		return
	}
	hasPreferred := slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return s.Cluster == index && s.Endpoint == c.order[0]
	})
	if hasPreferred || bestHealth < healthServing || !r.needsIdleSession(index) && !r.isAssigned(index) {
		c.rebalanceAt = time.Time{}
		return
	}
	// Moving watches would add to an overload.
	if c.rebalanceAt.IsZero() ||
		r.hasPassed(c.rebalanceAt) && (best.flow.Delay > 0 || best.delay.Get(r.now) > responseTimeout) {
		c.rebalanceAt = r.now.Add(minRebalanceDelay + r.drawJitter(rebalanceDelayJitter))
	}
	if r.hasPassed(c.rebalanceAt) && r.reserveSlot(index) {
		c.rebalanceID, c.rebalanceAt = r.dialEndpoint(index, c.order[0]), time.Time{}
	}
}

// findRebalanceDestination returns the session of a rebalance or of a new path on the active session's cluster,
// if it is ready for the watches.
func (r *Router) findRebalanceDestination() *Session {
	if !r.gateways.isOnPath(r.active) {
		return r.findSessionOnPath(r.active.Cluster, healthServing)
	}
	s := r.findSession(r.clusters[r.active.Cluster].rebalanceID)
	if s == r.active || !r.isAssigned(r.active.Cluster) || r.getHealth(s) < healthServing || s.flow.ShouldLeave {
		return nil
	}
	return s
}
