package route

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// A client opens each new session on its path: the current gateway, or directly. When the path changes, each session
// that is off it is replaced, the active one only once its successor has caught up. See journal/client-gateways.md.
const (
	// probationTimeout is how long a new path has to provide a Serving session, while the previous one still does.
	probationTimeout = 2 * time.Second
	// When the gateways change, a client moves after minMoveDelay, plus a jitter that is bounded by maxMoveJitter.
	minMoveDelay  = time.Second
	maxMoveJitter = time.Minute
)

// GatewayID identifies one connection attempt to a gateway. Zero means none.
type GatewayID uint64

// GatewayState is what a gateway says about itself.
type GatewayState struct {
	// Topology is not nil, and lists the nodes to which the gateway carries sessions.
	Topology *kv.Topology
	// HeartbeatInterval is the longest idle time of the connection. Delay is how late its frames may be.
	HeartbeatInterval, Delay time.Duration
	// IsCutOff means that the gateway reaches no serving node, and ShouldLeave that it is shutting down.
	IsCutOff, ShouldLeave bool
	// IsSlow means that it asks some clients to use another gateway, and ShouldMove that this is one of them.
	IsSlow, ShouldMove bool
}

type gatewayConnection struct {
	id GatewayID
	// endpoint is an id of gatewayRoute.endpoints.
	endpoint int
	state    GatewayState
	// isConnected is true once the host has accepted the connection, and isOpen once state is set.
	isConnected, isOpen bool
	// isTrial is true until the connection first becomes current.
	isTrial, isUnresponsive, wasStandby bool
	dialedAt, arrivedAt                 time.Time
	// isAbandoned is true if another gateway has replaced it for being unresponsive or slow. A late answer does not
	// undo that.
	isAbandoned bool
	// answeredAt is when the first state arrived, or zero.
	answeredAt time.Time
}

// isLive accepts nil, as does isHealthy.
func (c *gatewayConnection) isLive() bool {
	return c != nil && c.isOpen && !c.isUnresponsive && !c.state.ShouldLeave
}

func (c *gatewayConnection) isHealthy() bool { return c.isLive() && !c.state.IsCutOff }

// gatewayRoute is the choice of a path. The zero value is direct.
type gatewayRoute struct {
	isDisabled bool
	endpoints  endpointSet
	// order holds ids of endpoints by preference. Those from currentCount on are no longer listed, and a last resort.
	// The first aliasCount are configured addresses that no topology has listed.
	order                    []int
	currentCount, aliasCount int
	connections              []*gatewayConnection
	// If isInUse, the path is current, and there is none while that is nil.
	// Otherwise it is direct, and current is kept only until that has provided a Serving session.
	isInUse    bool
	current    *gatewayConnection
	switchedAt time.Time
	// unservedAt is since when no session has been fit for requests, or zero.
	unservedAt time.Time
	search     gatewaySearch
	standby    standbyRoute
	// moveAt is when to try the gateway at moveIndex of the better ones, or zero.
	moveAt    time.Time
	moveIndex int
	// leaveAt is the earliest time of the next attempt to leave a slow gateway, after leaveCount attempts.
	leaveAt    time.Time
	leaveCount int
}

// updateOrder puts configured addresses first if none was ever listed, since those may be the only reachable ones.
func (g *gatewayRoute) updateOrder() {
	isAliased := !slices.ContainsFunc(g.endpoints.all, func(e endpoint) bool { return e.isConfigured && e.wasListed })
	g.order = g.endpoints.appendIDs(g.order[:0], func(e endpoint) bool { return isAliased && e.isConfigured })
	g.aliasCount = len(g.order)
	g.order = g.endpoints.appendIDs(g.order, func(e endpoint) bool {
		return e.isCurrent() && (!isAliased || !e.isConfigured)
	})
	g.currentCount = len(g.order)
	g.order = g.endpoints.appendIDs(g.order, func(e endpoint) bool { return !e.isCurrent() })
}

func (g *gatewayRoute) findConnection(id GatewayID) *gatewayConnection {
	for _, c := range g.connections {
		if c.id == id {
			return c
		}
	}
	return g.standby.findConnection(id)
}

func (g *gatewayRoute) hasPath() bool { return !g.isInUse || g.current != nil }

// getPath returns the Session.Gateway of a new session.
func (g *gatewayRoute) getPath() GatewayID {
	if g.isInUse && g.current != nil {
		return g.current.id
	}
	return 0
}

func (g *gatewayRoute) isOnPath(s *Session) bool { return g.hasPath() && s.Gateway == g.getPath() }

func (r *Router) listGateways(topology *kv.Topology) {
	g := &r.gateways
	if g.isDisabled || topology.IsNodesOnly {
		return
	}
	var addresses []string
	for _, gateway := range topology.Gateways {
		if gateway.IsDedicated {
			addresses = append(addresses, gateway.Address)
		}
	}
	if g.endpoints.setListed(addresses, r.random) {
		g.updateOrder()
		g.moveAt, g.moveIndex = r.now.Add(r.drawMoveDelay()), 0
	}
}

func (r *Router) drawMoveDelay() time.Duration {
	return minMoveDelay + r.drawJitter(r.getSpread(idleDialSpacing, maxMoveJitter))
}

// HandleGatewayConnect records that a host has accepted a DialGateway, whose handshakes are still to come.
func (r *Router) HandleGatewayConnect(id GatewayID) {
	if c := r.gateways.findConnection(id); c != nil {
		c.isConnected = true
	}
}

// HandleGatewayState records the state of a gateway. The first one opens the connection.
func (r *Router) HandleGatewayState(now time.Time, id GatewayID, state GatewayState) {
	c := r.gateways.findConnection(id)
	if c == nil {
		return
	}
	if state.Topology != c.state.Topology {
		r.HandleTopology(now, state.Topology)
	}
	state.HeartbeatInterval = min(state.HeartbeatInterval, kv.MaxHeartbeatInterval)
	c.state, c.arrivedAt, c.isConnected = state, now, true
	c.isOpen = c.isOpen || !c.wasStandby
	if c.answeredAt.IsZero() {
		c.answeredAt = now
		if g := &r.gateways; g.search.isRunning() && g.current != nil && g.current.endpoint != c.endpoint {
			g.search.hasAlternative = true
		}
	}
}

// HandleGatewayArrival records when the latest bytes arrived from a gateway.
func (r *Router) HandleGatewayArrival(id GatewayID, arrivedAt time.Time) {
	if c := r.gateways.findConnection(id); c != nil {
		c.arrivedAt = getLater(c.arrivedAt, arrivedAt)
	}
}

// HandleGatewayClose records that a DialGateway failed or its connection broke. It ends the connection's sessions,
// which says nothing of their nodes.
func (r *Router) HandleGatewayClose(now time.Time, id GatewayID) {
	g := &r.gateways
	c := g.findConnection(id)
	if c == nil {
		return
	}
	r.now = now
	if g.standby.removeConnection(c, now) {
		return
	}
	if !c.isOpen || now.Sub(c.dialedAt) < stableSessionAge {
		g.search.recordFailure(c.endpoint)
	}
	for _, s := range slices.Clone(r.sessions) {
		if s.Gateway == id {
			r.idleDialAt = now.Add(r.drawJitter(idleRedialJitter))
			r.removeSession(s)
		}
	}
	g.removeConnection(c)
}

func (g *gatewayRoute) removeConnection(c *gatewayConnection) {
	g.connections = slices.DeleteFunc(g.connections, func(other *gatewayConnection) bool { return other == c })
	if g.current == c {
		g.current = nil
	}
}

// maintainPath chooses the path, and dials and closes the connections to gateways.
func (r *Router) maintainPath() {
	g := &r.gateways
	if len(g.order) == 0 && len(g.connections) == 0 && !g.isInUse && g.standby == (standbyRoute{}) {
		return
	}
	r.detectUnresponsiveGateways()
	r.openActivatedStandby()
	r.adoptTrial()
	r.returnToActivePath()
	if r.needsOtherPath() {
		r.searchPath()
	} else {
		r.endSearch()
		r.leaveSlowGateway()
		r.rebalanceGateways()
	}
	r.closeSurplusGateways()
	r.maintainStandby()
}

// detectUnresponsiveGateways also marks the sessions of such a gateway, so that the watches wait for no second timeout
// on another of them. Its next message ends that.
func (r *Router) detectUnresponsiveGateways() {
	isDegraded := r.getHealth(r.active) < healthElecting
	for _, c := range r.gateways.connections {
		margin := max(r.getMargin(r.active), min(2*c.state.Delay, kv.MaxSilenceTimeout))
		c.isUnresponsive = c.isOpen && (slices.ContainsFunc(r.sessions, func(s *Session) bool {
			return s.Gateway == c.id && (s.isBlocked || r.isSuspect(s) || r.isDelayedBy(c, s))
		}) ||
			isDegraded && r.hasPassed(c.arrivedAt.Add(c.state.HeartbeatInterval+responseTimeout+margin)))
		for _, s := range r.sessions {
			if c.isUnresponsive && s.Gateway == c.id && s.open && !s.unresponsive {
				s.unresponsive, s.unresponsiveAt = true, r.now
			}
		}
	}
}

// adoptTrial takes a gateway that is slow or cut off only in place of one that has failed, because all of them may be.
func (r *Router) adoptTrial() {
	g := &r.gateways
	for _, c := range g.connections {
		if c.state.IsSlow && g.isInUse && !r.needsOtherPath() {
			continue
		}
		if c.isTrial && (c.isHealthy() || c.isLive() && g.isInUse && !g.current.isLive() && !g.unservedAt.IsZero()) {
			r.setPath(c)
			if g.search.isRunning() {
				g.search.dialedAt, g.search.hasFailed = r.now, false
				r.scheduleDirectPath()
			}
			return
		}
	}
}

// returnToActivePath undoes a change of the path that has not replaced a Serving active session.
func (r *Router) returnToActivePath() {
	g, active := &r.gateways, r.active
	if r.getHealth(active) != healthServing || g.isOnPath(active) {
		return
	}
	previous := g.findConnection(active.Gateway)
	if previous != nil && !previous.isHealthy() || slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return g.isOnPath(s) && r.getHealth(s) == healthServing &&
			(s.Cluster == active.Cluster || r.isAssigned(s.Cluster))
	}) {
		return
	}
	// A direct session is never better than a healthy gateway that has yet to be tried.
	hasRecovered := g.search.isRunning() && (previous != nil && !previous.isAbandoned || !g.current.isHealthy())
	if hasRecovered || !g.hasPath() || r.hasPassed(g.switchedAt.Add(probationTimeout+r.getMargin(active))) {
		r.setPath(previous)
	}
}

// setPath takes nil for the direct path. The failures on the previous path say nothing of the new one.
func (r *Router) setPath(c *gatewayConnection) {
	g := &r.gateways
	g.isInUse, g.switchedAt = c != nil, r.now
	if c != nil {
		if previous := g.current; previous != nil {
			previous.isAbandoned = previous.isUnresponsive || previous.state.ShouldMove
			if previous.isUnresponsive {
				// All of its clients get here within a second, and their requests need only the active sessions.
				r.idleDialAt = r.now.Add(r.drawJitter(idleRedialJitter))
			}
		}
		g.current, c.isTrial, c.isAbandoned = c, false, false
	}
	for _, s := range slices.Clone(r.sessions) {
		if !s.open {
			r.emitAction(Close, s)
			r.removeSession(s)
		}
	}
	for index := range r.clusters {
		cluster := &r.clusters[index]
		cluster.resetBackoff()
		cluster.next, cluster.unansweredAt, cluster.polledAt, cluster.totalDialCount = 0, time.Time{}, time.Time{}, 0
	}
	// The assigned cluster gets its fallbackDelay again, and the orders depend on the path.
	r.degradedAt, r.failedAt, r.appliedTopology = time.Time{}, time.Time{}, nil
}

// rebalanceGateways runs while the client is served, and tries the gateways that it prefers to its path, in turn.
func (r *Router) rebalanceGateways() {
	g := &r.gateways
	if r.getHealth(r.active) != healthServing || !g.isOnPath(r.active) || g.findPendingDial() != nil {
		return
	}
	better, isFinal := g.order[:g.currentCount], !g.isInUse
	if g.isInUse {
		position := slices.Index(better, g.current.endpoint)
		// A gateway that reaches only the other cluster would hold up a move or a retire.
		if _, assignedHealth := r.findBest(r.getAssignedCluster()); assignedHealth == healthUnusable {
			better = slices.DeleteFunc(slices.Clone(better), func(id int) bool { return id == g.current.endpoint })
		} else if position >= 0 {
			better, isFinal = better[:position], true
		}
	}
	if len(better) == 0 && isFinal {
		g.moveAt, g.moveIndex = time.Time{}, 0
		return
	}
	// Moving watches would add to an overload, unless it takes the client off a node.
	if g.moveAt.IsZero() || r.hasPassed(g.moveAt) && g.isInUse && r.active.flow.Delay > 0 {
		g.moveAt = r.now.Add(minRebalanceDelay + r.drawJitter(rebalanceDelayJitter))
	}
	if !r.hasPassed(g.moveAt) {
		return
	}
	g.moveAt = time.Time{}
	if len(better) == 0 {
		r.setPath(nil)
		return
	}
	g.moveIndex %= len(better)
	r.dialGateway(better[g.moveIndex])
	g.moveIndex++
	if g.moveIndex < len(better) && !g.isInUse {
		g.moveAt = r.now.Add(minMoveDelay)
	}
}

// findPendingDial returns the latest connection that is not open, or nil.
func (g *gatewayRoute) findPendingDial() *gatewayConnection {
	for _, c := range slices.Backward(g.connections) {
		if !c.isOpen {
			return c
		}
	}
	return nil
}

func (r *Router) dialGateway(endpoint int) {
	g := &r.gateways
	if ready := g.standby.ready; ready != nil && ready.endpoint == endpoint {
		r.activateStandby()
	} else {
		g.connections = append(g.connections, r.startGatewayDial(endpoint, false))
	}
}

func (r *Router) startGatewayDial(endpoint int, isStandby bool) *gatewayConnection {
	r.lastID++
	c := &gatewayConnection{id: GatewayID(r.lastID), endpoint: endpoint, isTrial: true, dialedAt: r.now}
	target := Target{Address: r.gateways.endpoints.getAddress(endpoint)}
	r.actions = append(r.actions, Action{Kind: DialGateway, Gateway: c.id, Target: target, IsStandby: isStandby})
	return c
}

func (r *Router) closeSurplusGateways() {
	for _, c := range slices.Backward(r.gateways.connections) {
		isUsed := c == r.gateways.current || slices.ContainsFunc(r.sessions, func(s *Session) bool {
			return s.Gateway == c.id
		})
		if c.isOpen && !isUsed && c.isTrial && c.state.IsSlow {
			r.cancelGatewayDial(c)
		} else if c.isOpen && !isUsed || !c.isOpen && r.hasPassed(c.dialedAt.Add(dialTimeout)) {
			r.closeGateway(c)
		}
	}
}

// closeGateway requires that c has no session.
func (r *Router) closeGateway(c *gatewayConnection) {
	r.actions = append(r.actions, Action{Kind: CloseGateway, Gateway: c.id})
	if !r.gateways.standby.removeConnection(c, r.now) {
		r.gateways.removeConnection(c)
	}
}

// needsSessionOnPath reports whether the best session of a cluster is off the path, and none on it is as healthy.
func (r *Router) needsSessionOnPath(index int) bool {
	if !slices.ContainsFunc(r.sessions, func(s *Session) bool { return !r.gateways.isOnPath(s) }) {
		return false
	}
	best, bestHealth := r.findBest(index)
	if best == nil || r.gateways.isOnPath(best) || best != r.active && !r.isAssigned(index) &&
		(!r.needsIdleSession(index) || best.unresponsive) {
		return false
	}
	return r.findSessionOnPath(index, bestHealth) == nil
}

func (r *Router) findSessionOnPath(index int, minHealth health) *Session {
	for _, s := range r.sessions {
		if s.Cluster == index && s.open && r.gateways.isOnPath(s) && r.getHealth(s) >= minHealth {
			return s
		}
	}
	return nil
}
