package route

import (
	"time"

	"github.com/zorvanne/cutover/internal/flow/peak"
	"github.com/zorvanne/cutover/kv"
)

// SessionID identifies one connection attempt and its session. Zero means none.
type SessionID uint64

// Session is what the Router knows about one session.
type Session struct {
	ID SessionID
	// Cluster and Endpoint are indexes into the client's configuration, or higher for what it has discovered.
	Cluster, Endpoint int
	// Gateway is the connection that carries the session, or 0 if it is direct.
	Gateway GatewayID
	// hasOwnConnection is Action.HasOwnConnection of its dial.
	hasOwnConnection bool
	// Notice is the latest one received.
	Notice kv.Notice

	// isConnected is true once the host has accepted the connection.
	isConnected bool
	// open is true from the first Notice on.
	open bool
	// unresponsive is true from a missed heartbeat to the next message, and while isBlocked.
	unresponsive bool
	// isBlocked is the latest result of checkAcknowledgements.
	isBlocked bool
	// answered is true once a message has followed the latest Attach.
	answered bool
	// hasFallback is true if the node is Disconnected, and another was Serving after it reported that.
	hasFallback   bool
	caughtUp      bool
	noticePending bool
	// isProbed is true from a probe to the next message.
	isProbed bool
	report   kv.Report
	flow     kv.Flow
	// sendTimes holds the start of each request in progress, oldest first.
	sendTimes []time.Time
	sent      acknowledgement
	// delay estimates how late the node's messages arrive, and otherDelay those of other nodes. observedDelay is
	// getCorroboratedDelay at the last message.
	delay, otherDelay peak.Estimate
	observedDelay     time.Duration
	// latency is that of the last reply, or half of its previous value if that is more.
	latency time.Duration

	dialedAt         time.Time
	connectedAt      time.Time
	openedAt         time.Time
	receivedAt       time.Time
	servingChangedAt time.Time
	disconnectedAt   time.Time
	attachedAt       time.Time
	reportedAt       time.Time
	usedAt           time.Time
	probedAt         time.Time
	unresponsiveAt   time.Time
	// refreshedAt is when refreshNotices asked for a Notice that has not arrived, or zero.
	refreshedAt time.Time
	// dataAt, replyFragmentAt and transferDuration are those of HandleArrivals.
	dataAt, replyFragmentAt time.Time
	transferDuration        time.Duration
	// timedOutSentAt is the start of the first renewal that has timed out since the last one was answered, or zero.
	timedOutSentAt time.Time
	// oldestAnsweredAt is the time of the last reply to a request that had been the oldest in progress.
	oldestAnsweredAt time.Time
	// stalledUntil keeps requests from returning at once to a node that has stalled one.
	stalledUntil time.Time
}

// health orders sessions from worst to best.
type health int

const (
	// healthUnusable is a session that is being dialed, or whose cluster holds no data or is obsolete.
	healthUnusable health = iota
	// healthUnresponsive has missed a heartbeat.
	healthUnresponsive
	// healthSuspect has not answered a probe.
	healthSuspect
	// healthNotServing has been not Serving for longer than an election takes, has a fallback, or is asked to leave.
	healthNotServing
	// healthElecting has been not Serving for a shorter time.
	healthElecting
	healthServing
)

func (r *Router) getHealth(s *Session) health {
	switch {
	case s == nil || !s.open || (!s.Notice.Serving && s.Notice.Assignment.Epoch == 0) || r.isObsolete(s):
		return healthUnusable
	case s.unresponsive:
		return healthUnresponsive
	case r.isSuspect(s):
		return healthSuspect
	case s.Notice.Serving:
		return healthServing
	case s.hasFallback || s.flow.ShouldLeave || r.hasPassed(s.servingChangedAt.Add(r.electionTimeout)):
		return healthNotServing
	}
	return healthElecting
}

// hasFailed reports whether watches must leave s. An unanswered probe is not
// enough: it reroutes requests, which is cheap, but moves no watch.
func (r *Router) hasFailed(s *Session) bool {
	h := r.getHealth(s)
	return h != healthSuspect && h < healthElecting
}

// findBest returns the healthiest session of cluster, and its health.
// Among equals it prefers the active session, then that of a rebalance, then one on the path, then the oldest.
func (r *Router) findBest(cluster int) (*Session, health) {
	var best *Session
	bestHealth := healthUnusable
	for _, s := range r.sessions {
		if !s.open || (cluster != anyCluster && s.Cluster != cluster) {
			continue
		}
		winsTie := s == r.active || best != r.active && (s.ID == r.clusters[s.Cluster].rebalanceID ||
			best != nil && !r.gateways.isOnPath(best) && r.gateways.isOnPath(s))
		if h := r.getHealth(s); best == nil || h > bestHealth || (h == bestHealth && winsTie) {
			best, bestHealth = s, h
		}
	}
	return best, bestHealth
}

func (r *Router) findSession(id SessionID) *Session {
	// This saves most calls two cache misses.
	if r.active != nil && r.active.ID == id {
		return r.active
	}
	for _, s := range r.sessions {
		if s.ID == id {
			return s
		}
	}
	return nil
}

func (r *Router) isAttached(s *Session) bool { return s == r.active || s == r.candidate }
