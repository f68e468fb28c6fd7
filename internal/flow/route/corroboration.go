package route

import "time"

// Late messages prolong a session's timeouts only as far as another node is late too. Then the cause is the
// client, its network or an overload, and leaving would not help. One node's pauses must not delay its clients'
// failover.

// corroborationFactor allows for the few samples that a client has of other nodes.
const corroborationFactor = 8

// recordDelay lets a punctual message shorten the timeouts, so that a past burst does not slow the next failover.
func (r *Router) recordDelay(sampled *Session, delay time.Duration) {
	for _, s := range r.sessions {
		estimate := &s.otherDelay
		if s == sampled {
			estimate = &s.delay
		} else if s.Cluster == sampled.Cluster && s.Endpoint == sampled.Endpoint {
			continue
		}
		if delay < normalDelay/2 {
			estimate.Halve()
		}
		estimate.RecordSample(r.now, delay)
	}
}

// getCorroboratedDelay returns the abnormal part of the delay of s that another node shares.
func (s *Session) getCorroboratedDelay(now time.Time) time.Duration {
	return max(min(s.delay.Get(now)-normalDelay, corroborationFactor*(s.otherDelay.Get(now)-normalDelay)), 0)
}

// isLateAlone reports whether, at its last message, s was later than its node or any other explained: the margin
// covers twice the announced delay.
// Behind a gateway the client cannot tell which of the two was.
func (s *Session) isLateAlone() bool {
	return s.Gateway == 0 && s.delay.Get(s.receivedAt)-normalDelay > max(s.observedDelay, 2*s.flow.Delay)
}

// compareDelays samples the other sessions, at most once in each IdleTimeout.
func (r *Router) compareDelays(late *Session) {
	for _, s := range r.sessions {
		if s != late && s.open && s.probedAt.Add(IdleTimeout).Before(late.receivedAt) {
			r.probeSession(s)
		}
	}
}
