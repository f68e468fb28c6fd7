package route

import "slices"

// leaveSlowGateway tries another gateway if the current one asks for that, which it does only while it is slower than
// most. The other one may be slow too, and is then not adopted. See journal/slow-gateway.md.
func (r *Router) leaveSlowGateway() {
	g := &r.gateways
	if !g.isInUse || !g.current.state.ShouldMove {
		g.leaveCount = 0
		return
	}
	endpoints := g.listStandbyEndpoints()
	position := slices.Index(endpoints, g.current.endpoint)
	if position < 0 || len(endpoints) < 2 || g.findPendingDial() != nil || g.leaveCount > 0 && !r.hasPassed(g.leaveAt) {
		return
	}
	endpoint := endpoints[(position+1+g.leaveCount%(len(endpoints)-1))%len(endpoints)]
	if g.standby.ready != nil {
		endpoint = g.standby.ready.endpoint
	}
	r.dialGateway(endpoint)
	g.leaveAt = r.now.Add(min(acceptedDialInterval<<min(g.leaveCount, maxStandbyDoublings), minRebalanceDelay))
	g.leaveCount++
}
