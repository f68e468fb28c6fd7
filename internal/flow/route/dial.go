package route

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// maxPendingBackoff replaces maxUrgentBackoff while a dial is unanswered: in an overload, a
	// dial that replaces it would start at the back of the same queues.
	maxPendingBackoff = 4 * time.Second
	dialTimeout       = MaxSessionsPerCluster * maxPendingBackoff
	// minDialInterval separates two dials if the first is pending or led to an unsuitable node.
	minDialInterval = 400 * time.Millisecond
	// connectTimeout replaces it, for the first lostDialCount dials, if no host has accepted the connection.
	// The kernel would repeat a lost SYN only after 1 s, and no node is working on that dial.
	connectTimeout = 200 * time.Millisecond
	lostDialCount  = 4
	// secondDialDelay replaces it after the first unsuitable node. The other cluster may answer meanwhile.
	secondDialDelay = 20 * time.Millisecond
	// minRedialDelay follows a failed dial, once a majority of the endpoints has failed.
	minRedialDelay       = 200 * time.Millisecond
	maxUrgentBackoff     = time.Second
	maxBackgroundBackoff = 8 * time.Second
	// maxReturnBackoff replaces it while the assigned cluster refuses dials. With its jitter it stays within
	// returnDelayJitter.
	maxReturnBackoff = returnDelayJitter * 4 / 5
	// urgentDialCount is how many dials look urgently for a Serving node in a cluster that answers.
	urgentDialCount = 2
	// backoffMemory is the time without a dial after which the dial interval is reset.
	backoffMemory = 2 * maxBackgroundBackoff
	// stableSessionAge is the age at which a session resets its cluster's failure count.
	stableSessionAge = time.Second
	// secondaryRetention is how long a session stays open after its last use.
	secondaryRetention = 5 * time.Second
)

// demand is how much the client needs another session on a cluster.
type demand int

const (
	demandNone demand = iota
	// demandBackground means that the client is being served meanwhile.
	demandBackground
	demandUrgent
)

// cluster is the dialing state of one cluster.
type cluster struct {
	listing
	// name is empty until a node of the cluster sends a Notice, or a topology lists it.
	name kv.ClusterName
	// epoch is the kv.Notice.ClusterEpoch of its latest Notice with data. isStandalone is true if that had an
	// assignment and no link.
	epoch        uint64
	isStandalone bool
	// isCompared is true once a Notice has shown the cluster's data, or that it has none.
	isCompared bool
	// polledAt is when a starting client stopped relying on its first dial for that, or zero.
	polledAt       time.Time
	totalDialCount int
	// order is this client's random permutation of the endpoints' ids, so that the
	// clients of a failed node spread over all the others.
	order []int
	next  int
	// dialCount and failureCount count recent dials that did not fail, and consecutive ones that did.
	dialCount, failureCount int
	// changedAt is the time of the latest dial or failure, and hasFailed tells which.
	changedAt time.Time
	hasFailed bool
	// failedAt is the time of the latest failure.
	failedAt time.Time
	// jitter scales the current backoff; it is in [0.75, 1.25).
	jitter float64
	// margin is added to it.
	margin time.Duration
	// rebalanceAt is when to dial the preferred node, or zero. rebalanceID is the session of that dial until it is
	// adopted.
	rebalanceAt time.Time
	rebalanceID SessionID
}

func (c *cluster) resetBackoff() {
	c.dialCount, c.failureCount, c.changedAt = 0, 0, time.Time{}
}

// isRefusing reports whether so many endpoints have failed in a row that the cluster has no quorum.
func (c *cluster) isRefusing() bool { return c.hasFailed && c.failureCount > len(c.order)/2 }

func (r *Router) getNextDialTime(index int, level demand) time.Time {
	c, limit := &r.clusters[index], maxBackgroundBackoff
	if level == demandUrgent {
		limit = maxUrgentBackoff
		if r.hasPendingDial(index) {
			limit = maxPendingBackoff
		}
	} else if c.hasFailed && r.isAssigned(index) {
		limit = maxReturnBackoff
	}
	base, doublings := minDialInterval, c.dialCount-1
	if c.dialCount == 1 && level == demandUrgent && !r.hasPendingDial(index) {
		base = secondDialDelay
	}
	if level == demandUrgent && c.dialCount <= lostDialCount && r.isLatestDialUnaccepted(index) {
		base, doublings = connectTimeout, 0
	}
	if c.hasFailed && level == demandUrgent {
		base, doublings = minRedialDelay, c.failureCount-len(c.order)/2-1
	} else if c.hasFailed {
		// When a whole cluster fails, all clients get here at once, while the other cluster serves a backlog.
		base, doublings = minRedialDelay, c.failureCount+1
	}
	if doublings < 0 {
		return time.Time{}
	}
	return c.changedAt.Add(time.Duration(c.jitter*float64(min(base<<min(doublings, 16), limit))) + c.margin)
}

func (r *Router) hasPendingDial(index int) bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.Cluster == index && !s.open })
}

// hasAcceptedDial reports whether a host of a cluster has accepted a dial that is still in its handshake.
func (r *Router) hasAcceptedDial(index int) bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return s.Cluster == index && !s.open && s.isConnected
	})
}

func (r *Router) isLatestDialUnaccepted(index int) bool {
	for _, s := range slices.Backward(r.sessions) {
		if s.Cluster == index {
			return !s.open && !s.isConnected
		}
	}
	return false
}

func (r *Router) recordChange(c *cluster, hasFailed bool) {
	c.changedAt, c.hasFailed, c.jitter = r.now, hasFailed, 0.75+r.random.Float64()/2
	c.margin = r.getMargin(r.active)
}

func (r *Router) recordFailure(index int) {
	c := &r.clusters[index]
	c.failureCount++
	c.failedAt = r.now
	c.dialCount = max(c.dialCount-1, 0)
	r.recordChange(c, true)
}

func (r *Router) canDial(index int) bool {
	g := &r.gateways
	return (!g.isInUse || g.current != nil && !g.current.isUnresponsive && !g.isAwaitingStandby()) &&
		!r.clusters[index].isExcluded
}

func (r *Router) getDemand(index int) demand {
	if !r.canDial(index) {
		return demandNone
	}
	level := r.getFailoverDemand(index)
	if level == demandNone && r.needsSessionOnPath(index) {
		return demandBackground
	}
	return level
}

func (r *Router) getFailoverDemand(index int) demand {
	best, bestHealth := r.findBest(index)
	if r.isAwaitingNotice(best) || r.isAwaitingNotice(r.active) {
		return demandNone
	}
	_, overallHealth := r.findBest(anyCluster)
	if r.isAssigned(index) {
		switch {
		case overallHealth == healthServing && r.isDialDeferred(best):
			return demandNone
		case best != nil && r.isStalled(best) && r.countUsable() < 2:
			return demandUrgent
		case bestHealth == healthElecting && overallHealth == healthElecting && r.hasOutlastedElection(best):
			return demandUrgent
		case bestHealth == healthServing && r.needsRenewalFallback(best):
			return demandBackground
		case bestHealth >= healthElecting:
			return demandNone
		case overallHealth < healthElecting || r.hasFailed(r.active):
			return demandUrgent
		case r.hasFailed(best):
			return demandBackground
		}
		return demandNone
	}
	switch {
	case r.isUnusableFallback(best) && r.hasAcceptedDial(r.getAssignedCluster()) &&
		!r.hasPassed(r.degradedAt.Add(acceptedDialInterval)):
		// Its cluster's other nodes probably say the same, and each handshake delays the one that is needed.
		return demandNone
	case bestHealth < healthElecting && overallHealth < healthServing && r.mayFallBack(r.degradedAt):
		return demandUrgent
	case r.needsIdleSession(index) && best == nil && r.getHealth(r.active) < healthServing:
		// The idle session is not open yet, and this cluster may be the only one that can answer.
		return demandUrgent
	case r.needsIdleSession(index) && (best == nil || best.unresponsive) && r.hasPassed(r.idleDialAt):
		return demandBackground
	}
	return demandNone
}

// hasOutlastedElection reports whether a request has waited on s for as long as an election takes, and no other node
// of its cluster has answered a dial. An isolated node says late that it is not Serving, and the two waits must not add
// up.
func (r *Router) hasOutlastedElection(s *Session) bool {
	if len(s.sendTimes) == 0 || s.Notice.Disconnected ||
		slices.ContainsFunc(r.sessions, func(other *Session) bool {
			return other != s && other.Cluster == s.Cluster && other.open
		}) {
		return false
	}
	return r.hasPassed(s.sendTimes[0].Add(maxElectionWait))
}

func (r *Router) countUsable() int {
	count := 0
	for _, s := range r.sessions {
		if r.getHealth(s) >= healthElecting {
			count++
		}
	}
	return count
}

// maintainCluster closes the surplus sessions of a cluster and dials if it has too few.
func (r *Router) maintainCluster(index int) {
	level := r.getDemand(index)
	r.closeSurplus(index, level)
	c := &r.clusters[index]
	if best, bestHealth := r.findBest(index); best != nil && !best.unresponsive && !best.Notice.Serving &&
		bestHealth < healthElecting && c.dialCount > urgentDialCount {
		// The whole cluster is probably not Serving, and the open session will announce its recovery.
		level = min(level, demandBackground)
	}
	if level == demandNone || !r.hasPassed(r.getNextDialTime(index, level)) || !r.reserveSlot(index) {
		return
	}
	endpoint, found := r.chooseEndpoint(index)
	if !found {
		endpoint, found = c.chooseSharedEndpoint()
	}
	if !found {
		return
	}
	r.dialEndpoint(index, endpoint)
	r.recordDial(index, level)
}

// recordDial starts the backoff that follows a dial.
func (r *Router) recordDial(index int, level demand) {
	c := &r.clusters[index]
	if r.now.Sub(c.changedAt) > backoffMemory {
		c.dialCount = 0
	}
	if c.isRefusing() {
		// The nodes of a cluster that was down recover together, so one that answers is worth waiting for.
		c.dialCount = max(c.dialCount, urgentDialCount+1)
	}
	c.dialCount++
	r.recordChange(c, false)
	r.hasPassed(r.getNextDialTime(index, level))
}

func (r *Router) dialEndpoint(index, endpoint int) SessionID {
	r.lastID++
	c := &r.clusters[index]
	c.totalDialCount++
	if c.unansweredAt.IsZero() {
		c.unansweredAt = r.now
	}
	s := &Session{
		ID: r.lastID, Cluster: index, Endpoint: endpoint, Gateway: r.gateways.getPath(), dialedAt: r.now, usedAt: r.now,
	}
	s.hasOwnConnection = r.isRenewalBehindTransfer(s.Gateway)
	s.initializeDetector()
	for _, other := range r.sessions {
		if other.Cluster != index || other.Endpoint != endpoint {
			s.otherDelay.RecordSample(r.now, other.delay.Get(r.now))
		}
	}
	r.sessions = append(r.sessions, s)
	r.emitAction(Dial, s)
	dial := &r.actions[len(r.actions)-1]
	dial.Target, dial.HasOwnConnection = c.getTarget(endpoint), s.hasOwnConnection
	return s.ID
}

func (r *Router) closeSurplus(index int, level demand) {
	// A cluster without data is a target that awaits its seed. Keeping the session of
	// the client's first dial saves a second handshake then; see journal/tls.md.
	retained, retainedHealth := r.findBest(index)
	isAwaitingSeed := retainedHealth == healthUnusable && retained != nil && r.gateways.isOnPath(retained) &&
		!r.clusters[index].isDormant
	if !r.isAssigned(index) && !r.needsIdleSession(index) && r.degradedAt.IsZero() && !isAwaitingSeed {
		retained = nil
	}
	mayBeEmpty := r.clusters[index].name == "" || !r.hasStarted && !r.clusters[index].isCompared
	for i := len(r.sessions) - 1; i >= 0; i-- {
		s := r.sessions[i]
		if s.Cluster != index || r.isAttached(s) {
			continue
		}
		var isSurplus bool
		switch {
		case !s.open:
			isSurplus = level == demandNone && !mayBeEmpty && s.ID != r.clusters[index].rebalanceID ||
				r.hasPassed(s.dialedAt.Add(dialTimeout))
		case s.unresponsive:
			isSurplus = r.hasPassed(s.unresponsiveAt.Add(unresponsiveRetention))
		default:
			isSurplus = s != retained && len(s.sendTimes) == 0 && r.hasPassed(s.usedAt.Add(secondaryRetention))
		}
		if isSurplus {
			r.closeSession(s)
		}
	}
}

// reserveSlot reports whether the cluster may have another session, and closes an unhealthy one if that is necessary.
func (r *Router) reserveSlot(index int) bool {
	count := 0
	var evicted *Session
	for _, s := range r.sessions {
		if s.Cluster != index {
			continue
		}
		count++
		if evicted == nil && !r.isAttached(s) && r.hasFailed(s) {
			evicted = s
		}
	}
	if count < MaxSessionsPerCluster {
		return true
	}
	if evicted != nil {
		r.closeSession(evicted)
	}
	return evicted != nil
}

// chooseEndpoint returns the next endpoint that has no live session on the path.
func (r *Router) chooseEndpoint(index int) (endpoint int, found bool) {
	c := &r.clusters[index]
	for range c.order {
		endpoint, c.next = c.order[c.next], (c.next+1)%len(c.order)
		if !slices.ContainsFunc(r.sessions, func(s *Session) bool {
			return s.Cluster == index && s.Endpoint == endpoint && !s.unresponsive && r.gateways.isOnPath(s)
		}) {
			return endpoint, true
		}
	}
	return 0, false
}

// chooseSharedEndpoint returns an address that no topology has listed. It may be that of a load balancer, which gives
// the next connection to another node.
func (c *cluster) chooseSharedEndpoint() (id int, found bool) {
	shared := c.endpoints.appendIDs(nil, func(e endpoint) bool {
		return !e.wasListed && slices.Contains(c.order, e.id)
	})
	if len(shared) == 0 {
		return 0, false
	}
	return shared[c.totalDialCount%len(shared)], true
}

func (r *Router) closeSession(s *Session) {
	if !s.open && s.isConnected {
		r.recordDelay(s, r.now.Sub(s.dialedAt)/2)
	}
	r.emitAction(Close, s)
	r.removeSession(s)
}
