package route

import (
	"slices"
	"time"
)

// A client keeps a standby connection to the gateway that follows its current one in its order. The clients of a failed
// gateway would otherwise wait for the survivors to compute all their handshakes. See journal/standby-connections.md.

// maxStandbyDoublings bounds the backoff after gateways have accepted a standby dial and then refused it.
const maxStandbyDoublings = 5

// standbyRoute holds connections that are not in gatewayRoute.connections. Both may be nil.
type standbyRoute struct {
	// ready is open. pending is being dialed, and replaces ready once it is open.
	ready, pending *gatewayConnection
	// dialAt is the time of the next dial, or zero. dialCount counts the dials since ready last changed.
	dialAt    time.Time
	dialCount int
	// refusalCount counts the handshakes in a row that gave no standby connection.
	refusalCount int
	// wasRefused is true if the gateway of the latest dial has accepted it and then ended it before any timeout.
	wasRefused bool
}

func (s *standbyRoute) findConnection(id GatewayID) *gatewayConnection {
	for _, c := range [...]*gatewayConnection{s.ready, s.pending} {
		if c != nil && c.id == id {
			return c
		}
	}
	return nil
}

// removeConnection reports whether c was a standby connection.
func (s *standbyRoute) removeConnection(c *gatewayConnection, now time.Time) bool {
	switch c {
	case s.ready:
		s.ready, s.dialAt, s.dialCount = nil, time.Time{}, 0
	case s.pending:
		s.pending, s.wasRefused = nil, false
		if c.isConnected && !c.isOpen {
			s.refusalCount, s.wasRefused = s.refusalCount+1, now.Sub(c.dialedAt) < maxHandshakeDuration
		}
	default:
		return false
	}
	return true
}

// activateStandby makes the ready connection a pending dial, which the gateway's next state completes.
func (r *Router) activateStandby() {
	g := &r.gateways
	c := g.standby.ready
	g.standby.removeConnection(c, r.now)
	*c = gatewayConnection{
		id: c.id, endpoint: c.endpoint, state: c.state, isTrial: true, wasStandby: true, dialedAt: r.now,
	}
	g.connections = append(g.connections, c)
	r.actions = append(r.actions, Action{Kind: ActivateGateway, Gateway: c.id})
}

// openActivatedStandby completes that dial. If the answer was late, the gateways or this client are probably
// overloaded, so the current gateway may be twice as late: moving the watches would add to the load.
func (r *Router) openActivatedStandby() {
	g := &r.gateways
	for _, c := range g.connections {
		if !c.isOpen && !c.answeredAt.IsZero() && (!g.search.isRunning() || r.needsOtherPath()) {
			lateness := min(c.answeredAt.Sub(c.dialedAt)-normalDelay, responseTimeout)
			c.isOpen = g.current == nil || g.current.state.IsCutOff || lateness <= 0 ||
				r.hasPassed(c.dialedAt.Add(normalDelay+2*lateness))
		}
	}
}

// isAwaitingStandby reports whether the current gateway is cut off, and the search's first dial, which goes to the
// standby connection, is due or pending. Sessions through that gateway would only be refused.
func (g *gatewayRoute) isAwaitingStandby() bool {
	if !g.current.state.IsCutOff {
		return false
	}
	pending := g.findPendingDial()
	return g.search.dialCount == 0 && g.standby.ready != nil ||
		g.search.dialCount == 1 && pending != nil && pending.wasStandby
}

// cancelGatewayDial keeps a standby connection that was not needed. Its gateway treats it as one until the first
// session.
func (r *Router) cancelGatewayDial(c *gatewayConnection) {
	// One that has not answered a search in which the client has changed its gateway may have failed too.
	if g := &r.gateways; c.wasStandby && g.standby.ready == nil && g.switchedAt.Before(c.dialedAt) {
		g.removeConnection(c)
		c.wasStandby, g.standby.ready = false, c
		return
	}
	r.closeGateway(c)
}

// listStandbyEndpoints returns the endpoints of the current one's kind, since aliases and listed addresses name the
// same gateways.
func (g *gatewayRoute) listStandbyEndpoints() []int {
	if aliases := g.order[:g.aliasCount]; slices.Contains(aliases, g.current.endpoint) {
		return aliases
	}
	return g.order[g.aliasCount:g.currentCount]
}

// maintainStandby follows the choice of the path.
func (r *Router) maintainStandby() {
	g, s := &r.gateways, &r.gateways.standby
	if s.pending != nil && s.pending.isOpen {
		if s.ready != nil {
			r.closeGateway(s.ready)
		}
		*s = standbyRoute{ready: s.pending}
	} else if s.pending != nil && r.hasPassed(s.pending.dialedAt.Add(dialTimeout)) {
		r.closeGateway(s.pending)
	}
	if !g.isInUse && s.ready != nil {
		r.closeGateway(s.ready)
	}
	if !g.isInUse || g.current == nil || g.search.isRunning() || s.pending != nil {
		return
	}
	endpoints := g.listStandbyEndpoints()
	position := slices.Index(endpoints, g.current.endpoint)
	if position < 0 {
		return
	}
	// betterCount counts the endpoints that follow position, cyclically, and precede that of the ready connection.
	betterCount := len(endpoints) - 1
	if s.ready != nil {
		if index := slices.Index(endpoints, s.ready.endpoint); index < 0 || index == position {
			r.closeGateway(s.ready)
		} else {
			betterCount = (index - position - 1 + len(endpoints)) % len(endpoints)
		}
	}
	if betterCount == 0 || r.getHealth(r.active) != healthServing {
		s.dialAt = time.Time{}
		return
	}
	// A handshake would add to an overload.
	if s.dialAt.IsZero() || r.hasPassed(s.dialAt) &&
		(r.active.flow.Delay > 0 || g.current.state.IsSlow || r.inputLag > 0) {
		s.dialAt = r.now.Add(r.drawStandbyDelay(betterCount))
	}
	if r.hasPassed(s.dialAt) {
		s.pending = r.startGatewayDial(endpoints[(position+1+s.dialCount%betterCount)%len(endpoints)], true)
		s.dialAt = time.Time{}
		s.dialCount++
		r.hasPassed(r.now.Add(dialTimeout))
	}
}

// drawStandbyDelay is short only until a client without a standby connection has tried each of betterCount gateways, or
// one has refused it. The gateways carry equal loads, so the others are full too, and a refusal costs a handshake.
func (r *Router) drawStandbyDelay(betterCount int) time.Duration {
	s := &r.gateways.standby
	if s.ready == nil && s.dialCount < betterCount && !s.wasRefused {
		return r.drawMoveDelay()
	}
	return (minRebalanceDelay + r.drawJitter(rebalanceDelayJitter)) << min(s.refusalCount, maxStandbyDoublings)
}
