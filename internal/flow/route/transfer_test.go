package route

import (
	"testing"
	"time"
)

func TestOnlyASlowTransferProlongsTheIdleTimeout(t *testing.T) {
	const stallDuration = 2 * time.Second
	for transferDuration, expectedAttachCount := range map[time.Duration]int{
		10 * time.Millisecond: 1, stallDuration: 0,
	} {
		s := startSimulation(t, 1, false)
		s.router.HandleArrivals(s.router.GetActive().ID, s.now, time.Time{}, transferDuration)
		s.getActiveNode().paused = true
		s.runFor(stallDuration)
		s.requireTrue(s.attachCount == expectedAttachCount, "%d attaches after a transfer of %v, expected %d",
			s.attachCount, transferDuration, expectedAttachCount)
		s.runUntil(2*stallDuration, "another node serves", func() bool { return s.isServedBy(0) })
	}
}

// serveSharedQueue keeps callerCount requests in progress for two minutes. All nodes share one queue,
// which finishes a copy in each serviceTime, also if its attempt was cancelled. It returns the number of replies.
func (s *simulation) serveSharedQueue(callerCount int, serviceTime, foreignDelay time.Duration) (replyCount int) {
	var busyUntil time.Time
	s.getReplyTime = func() time.Time {
		busyUntil = getLater(busyUntil, s.now).Add(serviceTime)
		return busyUntil.Add(foreignDelay)
	}
	for range 2 * time.Minute / tickInterval {
		for len(s.requests) < callerCount {
			s.startRequest()
		}
		s.advanceTick()
		replyCount += callerCount - len(s.requests)
	}
	return replyCount
}

func TestDrainingBacklogIsNotSentAgain(t *testing.T) {
	const callerCount = 100
	for seed := range uint64(10) {
		s := startSimulation(t, seed, false)
		replyCount := s.serveSharedQueue(callerCount, 80*time.Millisecond, 0)
		s.requireTrue(s.copyCount <= replyCount+callerCount,
			"%d copies for %d replies, expected one copy of each request", s.copyCount, replyCount)
	}
}

func TestStallTimeoutGrowsBehindOtherClientsUntilAReplyIsPrompt(t *testing.T) {
	for seed := range uint64(10) {
		s := startSimulation(t, seed, false)
		replyCount := s.serveSharedQueue(1, 0, 10*time.Second)
		s.requireTrue(replyCount >= 10 && s.copyCount <= replyCount+3,
			"%d copies for %d replies, expected 10 replies and at most 3 other copies", s.copyCount, replyCount)
		s.serveSharedQueue(1, 0, 0)
		s.getActiveNode().isStuck = true
		s.startRequest()
		s.runUntil(2*minStallTimeout+10*tickInterval, "the request leaves a stuck node", func() bool {
			return len(s.requests) == 0
		})
	}
}

func TestLaterRepliesDoNotHideAStalledRequest(t *testing.T) {
	s := startSimulation(t, 1, false)
	s.getReplyTime = func() time.Time { return s.now.Add(time.Hour) }
	s.startRequest()
	stalled := s.requests[0]
	s.advanceTick()
	s.getReplyTime = nil
	s.runUntil(2*minStallTimeout+20*tickInterval, "the first request is answered", func() bool {
		s.startRequest()
		return s.requests[0] != stalled
	})
}
