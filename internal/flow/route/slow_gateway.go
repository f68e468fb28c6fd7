package route

import "slices"

// standbyLeaveCount is the number of attempts that go to the standby connection although its gateway is slow too.
const standbyLeaveCount = 3

// isDelayedBy reports whether c, the gateway of s, counts as failed because it is slower than most and has left a ping
// unanswered, or a request after asking this client to move. No margin applies, and other frames restart no timeout:
// those of a congested gateway keep arriving, later and later.
func (r *Router) isDelayedBy(c *gatewayConnection, s *Session) bool {
	return c.state.IsSlow && (!s.sent.pingedAt.IsZero() && r.hasPassed(s.sent.pingedAt.Add(responseTimeout)) ||
		c.state.ShouldMove && len(s.sendTimes) > 0 && r.hasPassed(s.sendTimes[0].Add(responseTimeout)))
}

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
