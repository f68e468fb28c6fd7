package route

import (
	"testing"
	"time"
)

// startBeforeSeed returns a settled client with an idle session on an empty target.
func startBeforeSeed(t *testing.T, seed uint64) *simulation {
	s := newSimulation(t, seed)
	s.setCluster(0, simulatedNode{epoch: 1})
	s.setCluster(1, simulatedNode{unseeded: true})
	s.runFor(5 * time.Second)
	s.requireTrue(s.isServedBy(0) && s.findIdleSession() != nil, "the client has sessions %+v", s.sessions)
	s.dialCount, s.attachCount, s.probeCount = 0, 0, 0
	return s
}

func TestSeedThatTheTargetAnnouncesFirstCausesNoDial(t *testing.T) {
	for seed := range uint64(50) {
		s := startBeforeSeed(t, seed)
		s.linked = true
		s.setCluster(0, simulatedNode{epoch: 2, defersNotices: true, maxDelay: 100 * time.Millisecond})
		s.setCluster(1, simulatedNode{epoch: 2, unseeded: true})
		s.runFor(tickInterval)
		s.startRequest()
		s.runFor(3 * time.Second)
		s.requireTrue(s.dialCount == 0 && s.attachCount == 0 && len(s.requests) == 0 && s.copyCount == 1,
			"%d dials, %d attaches, %d pending requests and %d copies, expected only one copy", s.dialCount,
			s.attachCount, len(s.requests), s.copyCount)
	}
}

func TestSourceThatStaysBehindTheTargetGetsNoRequestAndIsReplaced(t *testing.T) {
	for seed := range uint64(50) {
		s := startBeforeSeed(t, seed)
		s.setCluster(1, simulatedNode{epoch: 2, unseeded: true})
		s.runFor(tickInterval)
		s.startRequest()
		s.runUntil(responseTimeout+2*tickInterval, "the client dials", func() bool { return s.dialCount > 0 })
		s.runFor(3 * time.Second)
		s.requireTrue(s.copyCount == 0, "the obsolete source got %d requests", s.copyCount)
	}
}

func TestMoveBeforeTheTargetAnnouncesItsDataCausesNoDial(t *testing.T) {
	for seed := range uint64(50) {
		s := startBeforeSeed(t, seed)
		s.linked = true
		s.setCluster(0, simulatedNode{epoch: 2})
		s.setCluster(1, simulatedNode{epoch: 2, unseeded: true})
		s.runFor(time.Second)
		s.setCluster(1, simulatedNode{epoch: 2, defersNotices: true})
		s.assignCluster(1)
		s.runUntil(10*tickInterval, "the target serves", func() bool { return s.isServedBy(1) })
		s.requireTrue(s.dialCount == 0, "%d dials, expected none", s.dialCount)
	}
}

func TestSlowHandshakeAfterAFailureCausesNoDialToAnEmptyTarget(t *testing.T) {
	for seed := range uint64(50) {
		s := startBeforeSeed(t, seed)
		s.setCluster(0, simulatedNode{epoch: 1, maxDelay: time.Second})
		s.getActiveNode().paused = true
		s.startRequest()
		s.runUntil(time.Second, "the client dials", func() bool { return s.dialCount > 0 })
		s.runFor(tickInterval)
		s.setCluster(0, simulatedNode{epoch: 1})
		s.getActiveNode().paused = true
		s.runUntil(time.Second, "the request is answered", func() bool { return len(s.requests) == 0 })
		s.requireTrue(s.router.clusters[1].totalDialCount == 1, "%d dials to the target, expected only the first",
			s.router.clusters[1].totalDialCount)
	}
}

func TestFallbackToATargetThatHasNotAnnouncedItsDataCausesNoDial(t *testing.T) {
	for seed := range uint64(50) {
		s := startBeforeSeed(t, seed)
		s.linked = true
		s.setCluster(0, simulatedNode{epoch: 2})
		s.setCluster(1, simulatedNode{epoch: 2, unseeded: true})
		s.runFor(time.Second)
		s.setCluster(1, simulatedNode{epoch: 2, defersNotices: true})
		s.setCluster(0, simulatedNode{epoch: 2, paused: true})
		s.startRequest()
		s.runUntil(time.Second, "the request is answered", func() bool { return len(s.requests) == 0 })
		s.requireTrue(s.router.clusters[1].totalDialCount == 1, "%d dials to the target, expected only the first",
			s.router.clusters[1].totalDialCount)
	}
}
