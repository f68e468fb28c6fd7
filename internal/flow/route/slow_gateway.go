package route

import "slices"

// standbyLeaveCount is the number of attempts that go to the standby connection although its gateway is slow too.
const standbyLeaveCount = 3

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
	// If all gateways are slow, asking the standby again costs them far less than a handshake.
	if ready := g.standby.ready; ready != nil && (g.leaveCount < standbyLeaveCount || !ready.state.IsSlow) {
		endpoint = ready.endpoint
	}
	r.dialGateway(endpoint)
	g.leaveAt = r.now.Add(min(acceptedDialInterval<<min(g.leaveCount, maxStandbyDoublings), minRebalanceDelay))
	g.leaveCount++
}
