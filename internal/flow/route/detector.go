package route

import (
	"time"

	"github.com/zorvanne/cutover/internal/flow/peak"
	"github.com/zorvanne/cutover/kv"
)

// The failure detector judges a session by its messages, never by the latency of its requests: a node
// that sends heartbeats is running, and says itself if it is busy or cannot serve. See journal/failure-detector.md.
const (
	// responseTimeout is how late a heartbeat or the answer to a probe may be. It allows for one retransmission.
	responseTimeout = 300 * time.Millisecond
	// normalDelay is the part of a message's delay that responseTimeout allows for besides.
	normalDelay = 50 * time.Millisecond
	// IdleTimeout is how long an attached session of an idle node may go without a message.
	IdleTimeout = kv.ActiveHeartbeatInterval + responseTimeout
	// A request on a quiet session is followed by a probe, so that it need not wait for a heartbeat. That takes
	// minProbeDelay plus twice the session's recent latency, up to maxProbeDelay: a slow session would probe for every
	// request.
	minProbeDelay = 2 * normalDelay
	maxProbeDelay = 300 * time.Millisecond
	// A node that has lengthened its heartbeat interval gets probes later by half as much, up to maxProbeExtension. It
	// has many sessions or was late, and one slow moment would bring it a probe from each. Only lateness reaches the
	// limit. See journal/failover-at-peak.md.
	maxProbeExtension = 400 * time.Millisecond
	// suspectTimeout is how long an idle session may leave a probe unanswered before it counts as unresponsive.
	suspectTimeout = 8 * time.Second
	// unresponsiveRetention is how long an unresponsive session may still prove to have been slow. A later message ends
	// an outage.
	unresponsiveRetention = 1500 * time.Millisecond
	// minStallTimeout, plus up to as much jitter, is how long a Serving node may hold a request. It is a
	// last resort against a defect: a node that cannot answer stops being Serving long before that.
	minStallTimeout = 3 * time.Second
	// Each stall doubles that timeout, up to maxStallDoublings times, until a reply is prompt. If the cause is a queue
	// that all nodes share, each copy of a request lengthens it. See journal/bugs/bug-write-burst-collapses.md.
	maxStallDoublings = 3
)

func (s *Session) initializeDetector() {
	s.flow = kv.Flow{Credit: kv.MaxCredit, HeartbeatInterval: kv.ActiveHeartbeatInterval}
	// A client has only about one sample a second, so its memory is long.
	s.delay = peak.Estimate{HalfLife: 16 * time.Second, MaxGrowth: 400 * time.Millisecond}
	// Sampling another node may need a new connection, so otherDelay has a long half-life. It decays faster while this
	// node's delay is normal.
	s.otherDelay = peak.Estimate{HalfLife: 2 * time.Minute, MaxGrowth: s.delay.MaxGrowth}
}

// getMargin returns what to add to every timeout of s, which may be nil: twice the delay that the node announces or the
// client sees on several nodes. It also grows with an incomplete message, because a link that is congested enough to
// prolong one stalls for whole retransmission timeouts.
func (r *Router) getMargin(s *Session) time.Duration {
	if s == nil {
		return 0
	}
	return min(2*max(s.flow.Delay, s.observedDelay)+2*s.transferDuration,
		kv.MaxSilenceTimeout-kv.MaxHeartbeatInterval-responseTimeout)
}

// HandleFlow records a session's Flow.
func (r *Router) HandleFlow(id SessionID, flow kv.Flow) {
	if s := r.findSession(id); s != nil {
		flow.Credit, flow.HeartbeatInterval = min(max(flow.Credit, 1), kv.MaxCredit),
			min(flow.HeartbeatInterval, kv.MaxHeartbeatInterval)
		if s != r.active || flow.ShouldLeave != s.flow.ShouldLeave {
			r.steady.endsAt = time.Time{}
		}
		s.flow = flow
	}
}

// HandleMessage records that a session received an Update or a reply. The input lag is no part of its delay: every
// deadline allows for that already, and a comparison with other nodes would add messages to the process's backlog.
func (r *Router) HandleMessage(now time.Time, id SessionID) {
	s := r.findSession(id)
	if s == nil {
		return
	}
	r.now = now
	switch {
	case !s.open:
		// A dial takes at least two round trips. It is one sample, although HandleNotice repeats this call.
		if s.receivedAt.IsZero() {
			s.latency = now.Sub(s.dialedAt) / 2
			r.recordDelay(s, s.latency)
		}
	case s.unresponsive && now.Sub(s.unresponsiveAt) >= unresponsiveRetention:
	case s.isProbed:
		r.recordDelay(s, now.Sub(s.probedAt)-r.inputLag)
	case r.isAttached(s) && s.Gateway == 0:
		// A gateway's heartbeats are not messages of a session.
		// A message before the heartbeat is due says nothing of its own delay. None was due while the session was idle.
		if lateness := now.Sub(getLater(s.receivedAt, s.attachedAt)) -
			s.flow.HeartbeatInterval; lateness > -normalDelay/2 {
			r.recordDelay(s, lateness-r.inputLag)
		}
	}
	if s.delay.Get(now) < normalDelay {
		s.otherDelay.Halve()
	}
	// The margin is constant between two messages, so a deadline does not move.
	s.observedDelay = s.getCorroboratedDelay(now)
	s.receivedAt, s.unresponsive, s.isProbed, s.answered = now, s.isBlocked, false, true
	if now.Sub(s.dialedAt) > stableSessionAge {
		r.clusters[s.Cluster].failureCount = 0
	}
}

// HandleArrivals records when a session last received a part of any message, and of an incomplete reply. A large
// message delays the heartbeats behind it while it is transferred and decoded, and on another session it would start
// again.
func (r *Router) HandleArrivals(id SessionID, dataAt, replyFragmentAt time.Time, transferDuration time.Duration) {
	if s := r.findSession(id); s != nil {
		s.unresponsive = s.isBlocked || s.unresponsive && !dataAt.After(s.dataAt)
		s.dataAt, s.replyFragmentAt, s.transferDuration = dataAt, replyFragmentAt, transferDuration
		s.sent.recordProgress(replyFragmentAt)
		if transferDuration > 0 {
			s.sent.recordProgress(dataAt)
		}
	}
}

func (s *Session) getProbeDelay() time.Duration {
	extension := min((s.flow.HeartbeatInterval-kv.ActiveHeartbeatInterval)/2, maxProbeExtension)
	return min(minProbeDelay+2*s.latency, maxProbeDelay) + max(2*s.flow.Delay, extension)
}

// probeSession asks for a message, unless one is awaited already.
func (r *Router) probeSession(s *Session) {
	if !s.isProbed {
		s.isProbed, s.probedAt = true, r.now
		r.emitAction(Probe, s)
		r.isSuspect(s)
	}
}

// checkSession is probeSession for the detection of a failure. A gateway detects that of its nodes,
// and answers a ping itself. If it is slow, a probe would only show each of them as failed.
func (r *Router) checkSession(s *Session) {
	if s.Gateway == 0 {
		r.probeSession(s)
		return
	}
	s.probedAt = r.now
	r.pingSession(s)
	r.isSuspect(s)
}

func (r *Router) isSuspect(s *Session) bool {
	if a := &s.sent; s.Gateway != 0 {
		// A ping waits in a busy gateway as a request does, and the replies show that before the gateway announces it.
		timeout := responseTimeout + max(r.getMargin(s), 2*(s.latency-normalDelay))
		return !a.pingedAt.IsZero() &&
			r.hasPassed(getLater(getLater(a.pingedAt, a.waitingSince), s.receivedAt).Add(timeout))
	}
	return s.isProbed && r.hasPassed(getLater(s.probedAt, s.dataAt).Add(responseTimeout+r.getMargin(s)))
}

// isStalled does not count the time for which the oldest request of s has waited behind earlier ones that were
// answered.
func (r *Router) isStalled(s *Session) bool {
	if len(s.sendTimes) == 0 {
		return false
	}
	progressAt := getLater(getLater(s.getOldestSendTime(), s.oldestAnsweredAt), s.replyFragmentAt)
	return r.hasPassed(progressAt.Add(r.stallTimeout<<r.stallDoublings + 2*r.getMargin(s)))
}

// getOldestSendTime counts successive renewals as one request, because each may end before the stall timeout. s must
// hold a request.
func (s *Session) getOldestSendTime() time.Time {
	if !s.timedOutSentAt.IsZero() && s.timedOutSentAt.Before(s.sendTimes[0]) {
		return s.timedOutSentAt
	}
	return s.sendTimes[0]
}

// detectFailures probes the quiet sessions that hold a request, and marks the unresponsive ones.
func (r *Router) detectFailures() {
	for _, s := range r.sessions {
		if !s.open || s.unresponsive && !s.isBlocked {
			continue
		}
		margin, wasBlocked := r.getMargin(s), s.isBlocked
		s.isBlocked = r.checkAcknowledgements(s, margin)
		if wasBlocked && s.isBlocked {
			continue
		}
		s.unresponsive = false
		if len(s.sendTimes) > 0 && !s.isProbed {
			// After an answered probe, punctual heartbeats are nearly as frequent as further probes would be.
			if (s.probedAt.Before(s.sendTimes[0]) || s.isLateAlone()) &&
				r.hasPassed(getLater(s.sendTimes[0], s.receivedAt).Add(s.getProbeDelay())) ||
				!r.isAttached(s) && s.Gateway == 0 &&
					r.hasPassed(getLater(s.sendTimes[0], s.receivedAt).Add(s.flow.HeartbeatInterval+margin)) {
				r.checkSession(s)
			}
		}
		if s == r.active && s.isLateAlone() {
			r.compareDelays(s)
		}
		if s.isBlocked || r.isSilent(s) {
			s.unresponsive, s.unresponsiveAt = true, r.now
			if r.isAttached(s) && !s.isBlocked {
				r.markSecondariesUnresponsive(s)
			}
		}
	}
}

// getSilenceDeadline returns when s becomes unresponsive without another message.
func (r *Router) getSilenceDeadline(s *Session) time.Time {
	since, timeout := s.receivedAt, IdleInterval+kv.IdleHeartbeatInterval+responseTimeout
	switch {
	case r.isAttached(s):
		since, timeout = getLater(since, s.attachedAt), s.flow.HeartbeatInterval+responseTimeout
	case s.isProbed:
		// A move to the cluster of a suspect session waits until that is replaced, which must not take IdleInterval.
		since, timeout = s.probedAt, suspectTimeout
	}
	return getLater(since, s.dataAt).Add(timeout + r.getMargin(s))
}

// markSecondariesUnresponsive keeps the watches of failed from waiting for a second timeout on another session to the
// same node. Such a session is unresponsive until it answers a probe, unless it has received data since the missed
// heartbeat was due.
func (r *Router) markSecondariesUnresponsive(failed *Session) {
	dueAt := getLater(getLater(failed.receivedAt, failed.dataAt), failed.attachedAt).Add(failed.flow.HeartbeatInterval)
	for _, s := range r.sessions {
		isSecondary := s.open && !r.isAttached(s) && s.Cluster == failed.Cluster && s.Endpoint == failed.Endpoint
		if isSecondary && !s.unresponsive && !getLater(s.receivedAt, s.dataAt).After(dueAt) {
			s.unresponsive, s.unresponsiveAt = true, r.now
			r.probeSession(s)
		}
	}
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
