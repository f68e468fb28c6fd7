package route

import (
	"slices"
	"testing"
	"time"
)

func TestStartWaitsBrieflyForAConnectedHost(t *testing.T) {
	s := newSimulation(t, 1)
	s.setCluster(1, simulatedNode{paused: true})
	s.runFor(tickInterval)
	paused := s.sessions[slices.IndexFunc(s.sessions, func(session *simulatedSession) bool {
		return session.cluster == 1
	})]
	s.router.HandleConnect(s.now, paused.id)
	elapsed := s.runUntil(noticeMargin+maxHandshakeDuration+4*tickInterval, "the source serves", func() bool {
		return s.isServedBy(0)
	})
	s.requireTrue(elapsed >= noticeMargin, "the client started after %v, without waiting for the target's notice",
		elapsed)
}

func TestStartComparesAClusterWithAFailedMinority(t *testing.T) {
	for _, fault := range []simulatedNode{{dead: true}, {paused: true}, {isReplaying: true}} {
		for seed := range uint64(20) {
			s := newSimulation(t, seed)
			s.setCluster(1, simulatedNode{maxDelay: noticeMargin})
			for _, endpoint := range s.router.clusters[1].order[:2] {
				s.nodes[1][endpoint] = fault
			}
			s.runUntil(connectTimeout, "the client has started", s.router.HasStarted)
			_, targetHealth := s.router.findBest(1)
			s.requireTrue(targetHealth == healthServing,
				"fault %+v: the client started without a notice from the target's quorum", fault)
		}
	}
}

func TestStartComparesADistantCluster(t *testing.T) {
	const roundTrip = 450 * time.Millisecond
	s := newSimulation(t, 1)
	s.setCluster(1, simulatedNode{paused: true})
	s.runFor(roundTrip)
	for _, session := range s.sessions {
		s.router.HandleConnect(s.now, session.id)
	}
	// TLS, HTTP/2 and the session each have a handshake.
	s.runFor(3 * roundTrip)
	s.requireTrue(!s.router.HasStarted(), "the client started without a notice from the target")
	s.requireTrue(s.dialCount == 1+comparedNodeCount, "%d dials, expected none to be replaced", s.dialCount)
	s.setCluster(1, simulatedNode{})
	s.runUntil(3*tickInterval, "the client has started", s.router.HasStarted)
}

func TestStartIgnoresAPausedClusterWithinTheRequestBound(t *testing.T) {
	s := newSimulation(t, 1)
	s.setCluster(1, simulatedNode{paused: true})
	s.runUntil(maxFaultWait-normalDelay, "the source serves", func() bool {
		// The kernel of a paused node accepts a connection at once.
		for _, session := range s.sessions {
			s.router.HandleConnect(s.now, session.id)
		}
		return s.isServedBy(0)
	})
}
