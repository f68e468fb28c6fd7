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
	elapsed := s.runUntil(noticeMargin+3*tickInterval, "the source serves", func() bool { return s.isServedBy(0) })
	s.requireTrue(elapsed >= noticeMargin, "the client started after %v, without waiting for the target's notice", elapsed)
}
