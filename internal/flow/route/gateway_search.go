package route

import (
	"slices"
	"time"
)

const (
	// A client that has no usable session looks for another path after unservedTimeout, which outlasts an election, or
	// once its gateway has left a session unanswered for openTimeout. A gateway refuses an unresponsive node before
	// that.
	unservedTimeout = 1500 * time.Millisecond
	openTimeout     = 700 * time.Millisecond
	// acceptedDialInterval follows a dial that a gateway's host has accepted.
	acceptedDialInterval = time.Second
	// maxCutOffJitter spreads the first dials of the clients of gateways that are cut off, which all of them may be.
	maxCutOffJitter = 300 * time.Millisecond
	// A client turns to the nodes at once if every gateway has failed. Otherwise the gateways get what the write bound
	// allows: directTimeout less the time that the failure took to detect, and at least directDelay. The clients of one
	// node then take directSpacing each, which is about the CPU time of that node's handshake.
	directTimeout = 1500 * time.Millisecond
	directDelay   = 400 * time.Millisecond
	// cutOffDelay is the time that a gateway takes to detect unresponsive nodes.
	cutOffDelay     = 400 * time.Millisecond
	directSpacing   = 250 * time.Microsecond
	maxDirectSpread = 16 * time.Second
	// maxDirectDoublings bounds the backoff between two returns to the nodes while a gateway is live.
	maxDirectDoublings = 6
	// drainedDirectDelay replaces directTimeout while the client is served, by a gateway that is shutting down.
	drainedDirectDelay = 3 * time.Second
	// assumedSessionCount is the kv.Notice.SessionCount of a node that has not given one.
	assumedSessionCount = 8000
	maxPendingGateways  = MaxSessionsPerCluster
)

// gatewaySearch lasts from the failure of a path until another provides a session.
type gatewaySearch struct {
	startedAt time.Time
	// followsIdleTime is true if the current gateway was unresponsive at startedAt.
	followsIdleTime bool
	// dialedAt is the time of the latest dial, or for the first that at which it is due. jitter is in [0, 1).
	dialedAt time.Time
	jitter   float64
	// next indexes gatewayRoute.order.
	next, dialCount int
	// failed holds the endpoints whose latest dial has failed, and hasFailed is true if one has since the latest dial.
	failed    []int
	hasFailed bool
	// directAt is when to turn to the nodes, which the search has done directCount times.
	directAt    time.Time
	directCount int
	// heldUntil delays both the next dial and directAt.
	heldUntil time.Time
	// sharedDialCount counts the dials of gatewayRoute.listSharedEndpoints, and sharedDialedAt is the time of the last.
	sharedDialCount int
	sharedDialedAt  time.Time
	// hasAlternative is true once a gateway has answered at another address than that of the current one.
	hasAlternative bool
}

func (s *gatewaySearch) isRunning() bool { return !s.startedAt.IsZero() }

func (s *gatewaySearch) recordFailure(endpoint int) {
	s.hasFailed = true
	if !slices.Contains(s.failed, endpoint) {
		s.failed = append(s.failed, endpoint)
	}
}

// HandleDialBacklog records that the pending dial id may be waiting for this process, which has many clients.
// Further dials would only lengthen that queue.
func (r *Router) HandleDialBacklog(now time.Time, id GatewayID) {
	if c := r.gateways.findConnection(id); c != nil && c.isConnected {
		r.gateways.search.heldUntil = now.Add(connectTimeout)
	}
}

// getSpread returns the positive time over which the clients of one node act, at one for each spacing.
func (r *Router) getSpread(spacing, limit time.Duration) time.Duration {
	count := r.sessionCount
	if count <= 0 {
		count = assumedSessionCount
	}
	return spacing * time.Duration(min(count, int64(limit/spacing)))
}

func (r *Router) needsOtherPath() bool {
	g := &r.gateways
	if _, bestHealth := r.findBest(anyCluster); bestHealth >= healthElecting {
		g.unservedAt = time.Time{}
	} else if g.unservedAt.IsZero() {
		g.unservedAt = r.now
	}
	if g.isInUse && !g.current.isHealthy() {
		return true
	}
	if g.unservedAt.IsZero() {
		// The nodes may be unreachable, so the search lasts until the watches have left a draining gateway.
		return g.current != nil && g.current.state.ShouldLeave && r.active != nil && r.active.Gateway == g.current.id
	}
	// The watches must be attached again anyway, and a slow gateway may be why they lost their session.
	if g.isInUse && g.current.state.IsSlow && r.active == nil {
		return true
	}
	margin := r.getMargin(r.active)
	return g.search.isRunning() || r.hasPassed(g.unservedAt.Add(unservedTimeout+margin)) ||
		slices.ContainsFunc(r.sessions, func(s *Session) bool {
			return s.Gateway != 0 && !s.open && r.hasPassed(s.dialedAt.Add(openTimeout+margin))
		})
}

func (r *Router) searchPath() {
	g, search := &r.gateways, &r.gateways.search
	if !search.isRunning() {
		search.startedAt, search.dialedAt, search.followsIdleTime = r.now, r.now, g.current != nil &&
			g.current.isUnresponsive
		if g.current.isLive() && g.standby.ready == nil {
			search.dialedAt = r.now.Add(r.drawJitter(r.getSpread(directSpacing, maxCutOffJitter)))
		}
		r.scheduleDirectPath()
	}
	if g.findPendingDial() != nil && !r.hasPassed(search.heldUntil) {
		return
	}
	if r.hasPassed(r.getNextGatewayDialTime()) {
		r.dialNextGateway()
		r.hasPassed(r.getNextGatewayDialTime())
	}
	r.redialSharedAddress()
	switch {
	case g.isInUse && len(r.clusters) > 0 && (g.haveAllFailed() || r.hasPassed(search.directAt)):
		r.setPath(nil)
		r.hasPassed(r.now.Add(directDelay))
	case !g.isInUse && g.current.isLive() && r.hasDirectPathFailed():
		// The nodes are probably down. When they recover, they must not get every client's connection.
		r.setPath(g.current)
		search.directCount++
		r.scheduleDirectPath()
	}
}

func (r *Router) scheduleDirectPath() {
	g := &r.gateways
	delay := directTimeout
	switch c := g.current; {
	case c == nil:
	case c.isUnresponsive:
		delay -= min(max(r.now.Sub(c.arrivedAt), pingDelay), IdleTimeout)
	case c.state.ShouldLeave:
		delay = drainedDirectDelay
	case c.state.IsCutOff && len(g.order) > 1:
		delay -= cutOffDelay
	case c.state.IsCutOff:
		delay = directDelay
	}
	delay = max(delay, directDelay<<min(g.search.directCount, maxDirectDoublings))
	g.search.directAt = r.now.Add(delay + r.drawJitter(r.getSpread(directSpacing, maxDirectSpread)))
	r.hasPassed(g.search.directAt)
}

// hasDirectPathFailed allows more time for a handshake that a node has begun.
func (r *Router) hasDirectPathFailed() bool {
	timeout := directDelay
	if slices.ContainsFunc(r.sessions, func(s *Session) bool { return !s.open && s.isConnected }) {
		timeout = maxHandshakeDuration
	}
	return r.hasPassed(r.gateways.switchedAt.Add(timeout))
}

// haveAllFailed reports whether every gateway has refused a dial, is unresponsive or is shutting down.
func (g *gatewayRoute) haveAllFailed() bool {
	if g.current.isLive() {
		return false
	}
	for _, endpoint := range g.order {
		if !slices.Contains(g.search.failed, endpoint) && (g.current == nil || g.current.endpoint != endpoint) {
			return false
		}
	}
	return true
}

func (r *Router) getNextGatewayDialTime() time.Time {
	g, search := &r.gateways, &r.gateways.search
	if search.dialCount == 0 {
		return search.dialedAt
	}
	var delay time.Duration
	doublings := min(search.dialCount-1, 16)
	switch pending := g.findPendingDial(); {
	case search.hasFailed && search.dialCount < len(g.order):
		return search.dialedAt
	case pending != nil && pending.wasStandby && pending.answeredAt.IsZero():
		delay = minDialInterval
	case pending != nil && !pending.isConnected && search.dialCount <= lostDialCount:
		delay = connectTimeout
	case pending != nil && pending.isConnected:
		// The gateway is probably busy with the other clients of the one that failed, and so is the next.
		delay = min(acceptedDialInterval<<max(len(g.listPendingDials())-1, 0), maxPendingBackoff)
	case g.current.isLive():
		// If the nodes are down, every client of the site gets here, and each dial costs a gateway a handshake.
		delay = min(minDialInterval<<doublings, maxBackgroundBackoff)
		if g.current.isHealthy() {
			delay = max(delay, unservedTimeout)
		}
		if search.dialCount > 1 {
			delay += r.getSpread(directSpacing, maxDirectSpread)
		}
	default:
		delay = min(minRedialDelay<<max(doublings+1-len(g.order), 0), maxUrgentBackoff)
	}
	return search.dialedAt.Add(time.Duration((0.75 + search.jitter/2) * float64(delay)))
}

func (g *gatewayRoute) listPendingDials() []*gatewayConnection {
	return slices.DeleteFunc(slices.Clone(g.connections), func(c *gatewayConnection) bool { return c.isOpen })
}

// dialIfUnconnected gives a gateway with an unresponsive connection another once the others have had one,
// because the fault may be that of the network.
func (r *Router) dialIfUnconnected(endpoint int) (hasDialed bool) {
	g, search := &r.gateways, &r.gateways.search
	if slices.ContainsFunc(g.connections, func(c *gatewayConnection) bool {
		return c.endpoint == endpoint && (!c.isUnresponsive || search.dialCount < len(g.order)-1)
	}) {
		return false
	}
	r.dialInSearch(endpoint)
	return true
}

// dialInSearch makes room by closing the oldest pending dial, if possible one that no host has accepted.
func (r *Router) dialInSearch(endpoint int) {
	g, search := &r.gateways, &r.gateways.search
	if pending := g.listPendingDials(); len(pending) >= maxPendingGateways {
		index := slices.IndexFunc(pending, func(c *gatewayConnection) bool {
			return !c.isConnected && r.now.Sub(c.dialedAt) >= connectTimeout
		})
		r.closeGateway(pending[max(index, 0)])
	}
	search.failed = slices.DeleteFunc(search.failed, func(other int) bool { return other == endpoint })
	if slices.Contains(g.listSharedEndpoints(), endpoint) {
		search.sharedDialCount, search.sharedDialedAt = search.sharedDialCount+1, r.now
	}
	r.dialGateway(endpoint)
}

// listSharedEndpoints returns the addresses that may lead to several gateways: the aliases, or the only listed one.
func (g *gatewayRoute) listSharedEndpoints() []int {
	if g.aliasCount == 0 && g.currentCount == 1 {
		return g.order[:1]
	}
	return g.order[:g.aliasCount]
}

// redialSharedAddress ignores the connections of that address, because a load balancer may give the next to another
// gateway. It has its own backoff, so that no number of unreachable listed gateways delays it.
func (r *Router) redialSharedAddress() {
	g, search := &r.gateways, &r.gateways.search
	shared := g.listSharedEndpoints()
	if len(shared) == 0 || search.dialCount == 0 ||
		g.current.isLive() && (search.hasAlternative || !slices.Contains(shared, g.current.endpoint)) {
		return
	}
	if r.hasPassed(r.getNextSharedDialTime()) {
		r.dialInSearch(shared[search.sharedDialCount%len(shared)])
		r.hasPassed(r.getNextSharedDialTime())
	}
}

// getNextSharedDialTime backs off once a load balancer's health check has had time to omit the failed gateway.
func (r *Router) getNextSharedDialTime() time.Time {
	g, search := &r.gateways, &r.gateways.search
	delay := acceptedDialInterval << min(max(search.sharedDialCount-3, 0), 16)
	switch {
	case search.sharedDialCount == 0:
		return time.Time{}
	case g.current.isLive():
		delay = min(delay, maxBackgroundBackoff) + r.getSpread(directSpacing, maxDirectSpread)
	case slices.ContainsFunc(g.connections, func(c *gatewayConnection) bool { return c.isConnected && !c.isOpen }):
		delay = min(delay, maxPendingBackoff)
	default:
		delay = maxUrgentBackoff
	}
	return search.sharedDialedAt.Add(time.Duration((0.75 + search.jitter/2) * float64(delay)))
}

func (r *Router) dialNextGateway() {
	g, search := &r.gateways, &r.gateways.search
	if ready := g.standby.ready; ready != nil {
		search.next = max(slices.Index(g.order, ready.endpoint), 0)
	}
	for range g.order {
		search.next++
		if r.dialIfUnconnected(g.order[(search.next-1)%len(g.order)]) {
			break
		}
	}
	search.dialCount++
	search.dialedAt, search.jitter, search.hasFailed = r.now, r.random.Float64(), false
}

// endSearch keeps a pending dial if the client is served directly, or by the gateway that was unresponsive.
func (r *Router) endSearch() {
	g := &r.gateways
	if !g.isInUse && g.unservedAt.IsZero() {
		g.current = nil
	}
	if g.search.isRunning() {
		g.moveAt, g.moveIndex = time.Time{}, 0
		// A gateway that answers late, again and again, would otherwise end each handshake with the next one.
		hasKeptGateway := g.switchedAt.Before(g.search.startedAt)
		for _, c := range g.listPendingDials() {
			if g.isInUse && (c.wasStandby || !c.isConnected || !hasKeptGateway || !g.search.followsIdleTime) {
				r.cancelGatewayDial(c)
			}
		}
	}
	g.search = gatewaySearch{}
}
