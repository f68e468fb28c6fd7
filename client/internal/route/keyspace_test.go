package route

import (
	"slices"
	"testing"
)

func TestStartWaitsBrieflyForAConnectedHost(t *testing.T) {
	s := newSimulation(t, 1)
	s.setCluster(1, simulatedNode{paused: true})
	s.runFor(tickInterval)
	paused := s.sessions[slices.IndexFunc(s.sessions, func(session *simulatedSession) bool { return session.cluster == 1 })]
	s.router.HandleConnect(paused.id)
	elapsed := s.runUntil(noticeMargin+connectTimeout+4*tickInterval, "the source serves", func() bool { return s.isServedBy(0) })
	s.requireTrue(elapsed >= noticeMargin, "the client started after %v, without waiting for the target's notice", elapsed)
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
			s.requireTrue(targetHealth == healthServing, "fault %+v: the client started without a notice from the target's quorum", fault)
		}
	}
}
