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

// rebalanceCluster dials the preferred node, which is the first of the client's permutation.
// findBest and findDestination adopt that session if it opens as Serving; otherwise it is surplus.
func (r *Router) rebalanceCluster(index int) {
	c := &r.clusters[index]
	best, bestHealth := r.findBest(index)
	if r.getDemand(index) == demandNone && !slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.Cluster == index }) {
		c.next = 0 // The first dial to a cluster that is not in use goes to the preferred node.
	}
	if best != nil && best.ID == c.rebalanceID {
		c.rebalanceID = 0
	}
	hasPreferred := slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.Cluster == index && s.Endpoint == c.order[0] })
	// Moving watches would add to an overload.
	isOverloaded := best != nil && best.flow.Delay > 0 || r.getMargin(best) > SilenceTimeout
	if hasPreferred || isOverloaded || bestHealth < healthServing || !r.linked && !r.isAssigned(index) {
		c.rebalanceAt = time.Time{}
		return
	}
	if c.rebalanceAt.IsZero() {
		c.rebalanceAt = r.now.Add(minRebalanceDelay + r.drawJitter(rebalanceDelayJitter))
	}
	if r.hasPassed(c.rebalanceAt) && r.reserveSlot(index) {
		c.rebalanceID, c.rebalanceAt = r.dialEndpoint(index, c.order[0]), time.Time{}
	}
}

// findRebalanceDestination returns the session on the preferred node of the active session's cluster, if it is ready for the watches.
func (r *Router) findRebalanceDestination() *Session {
	s := r.findSession(r.clusters[r.active.Cluster].rebalanceID)
	if s == r.active || !r.isAssigned(r.active.Cluster) || r.getHealth(s) < healthServing {
		return nil
	}
	return s
}
