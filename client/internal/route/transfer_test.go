package route

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestOnlyASlowTransferProlongsTheSilenceTimeout(t *testing.T) {
	const stallDuration = 2 * time.Second
	for transferDuration, expectedAttachCount := range map[time.Duration]int{10 * time.Millisecond: 1, stallDuration: 0} {
		s := startSimulation(t, 1, false)
		s.router.HandleArrivals(s.router.GetActive().ID, s.now, time.Time{}, transferDuration)
		s.getActiveNode().paused = true
		s.runFor(stallDuration)
		s.requireTrue(s.attachCount == expectedAttachCount, "%d attaches after a transfer of %v, expected %d", s.attachCount, transferDuration, expectedAttachCount)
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
		s.requireTrue(s.copyCount <= replyCount+callerCount, "%d copies for %d replies, expected one copy of each request", s.copyCount, replyCount)
	}
}

func TestStallTimeoutGrowsBehindOtherClientsUntilAReplyIsPrompt(t *testing.T) {
	for seed := range uint64(10) {
		s := startSimulation(t, seed, false)
		replyCount := s.serveSharedQueue(1, 0, 10*time.Second)
		s.requireTrue(replyCount >= 10 && s.copyCount <= replyCount+3, "%d copies for %d replies, expected 10 replies and at most 3 other copies", s.copyCount, replyCount)
		s.serveSharedQueue(1, 0, 0)
		s.getActiveNode().isStuck = true
		s.startRequest()
		s.runUntil(2*minStallTimeout+10*tickInterval, "the request leaves a stuck node", func() bool { return len(s.requests) == 0 })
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

func TestSessionIsLeftOnlyIfNothingExplainsAnUnansweredPing(t *testing.T) {
	for name, test := range map[string]struct {
		recordArrival       func(s *simulation, id SessionID)
		expectedAttachCount int
	}{
		"heartbeats":   {func(*simulation, SessionID) {}, 1},
		"pong":         {func(s *simulation, id SessionID) { s.router.HandlePong(id, s.now) }, 0},
		"upload":       {func(s *simulation, id SessionID) { s.router.HandleArrivals(id, s.now, s.now, 0) }, 0},
		"large update": {func(s *simulation, id SessionID) { s.router.HandleArrivals(id, s.now, time.Time{}, tickInterval) }, 0},
	} {
		s := startSimulation(t, 1, false)
		id := s.router.GetActive().ID
		s.router.HandlePing(s.now, id)
		s.runFor(pingTimeout / 2)
		test.recordArrival(s, id)
		s.router.HandlePong(id, time.Time{})
		s.runFor(pingTimeout)
		s.requireTrue(s.attachCount == test.expectedAttachCount, "%s: %d attaches, expected %d", name, s.attachCount, test.expectedAttachCount)
	}
}

func TestPingAfterAStallMayBeAnsweredUntilRequestsWouldReturn(t *testing.T) {
	s := startSimulation(t, 1, false)
	stalled := s.router.GetActive()
	s.getActiveNode().isStuck = true
	s.startRequest()
	s.runUntil(2*minStallTimeout+10*tickInterval, "the request leaves a stuck node", func() bool { return len(s.requests) == 0 })
	s.router.HandlePing(s.now, stalled.ID)
	s.runFor(2 * pingTimeout)
	s.requireTrue(s.router.GetActive() == stalled, "the session was left within %v of the ping", 2*pingTimeout)
	s.runUntil(2*minStallTimeout, "the session is left", func() bool { return s.router.GetActive() != stalled })
}

func TestUnansweredRenewalIsFollowedByOnePingInTimeForAFailover(t *testing.T) {
	for timeUntilLapse, expectedDelay := range map[time.Duration]time.Duration{time.Second: probeDelay, 2 * time.Second: 500 * time.Millisecond} {
		s := startSimulation(t, 1, false)
		id := s.router.GetActive().ID
		s.router.HandleMessage(s.now, id)
		answeredSentAt := s.now.Add(-time.Millisecond)
		s.router.HandleRenewal(s.router.AcquireSession(answeredSentAt, 0), answeredSentAt, timeUntilLapse)
		s.router.HandleRenewal(s.router.AcquireSession(s.now, 0), s.now, timeUntilLapse)
		s.router.ReleaseSession(s.now, id, answeredSentAt)
		var pingDelays []time.Duration
		for delay := time.Duration(0); delay < SilenceTimeout; delay += time.Millisecond {
			if actions, _ := s.router.Step(s.now.Add(delay)); slices.ContainsFunc(actions, func(action Action) bool { return action.Kind == Ping }) {
				pingDelays = append(pingDelays, delay)
			}
		}
		s.requireTrue(slices.Equal(pingDelays, []time.Duration{expectedDelay}), "pings after %v, expected one after %v", pingDelays, expectedDelay)
	}
}

func TestOnlyAnUnansweredAttachIsFollowedByAPing(t *testing.T) {
	for answeredID, expectedPingCount := range map[kv.WatchID]int{1: 1, 2: 1, 3: 0} {
		s := startSimulation(t, 1, false)
		id, pingCount := s.router.GetActive().ID, 0
		s.router.HandleWatchAttach(s.now, id, 2)
		s.router.HandleWatchAttach(s.now, id, 3)
		for now := s.now; now.Sub(s.now) < 3*unansweredPingDelay; now = now.Add(tickInterval) {
			s.router.HandleMessage(now, id)
			s.router.HandleWatchAnswer(id, answeredID)
			if actions, _ := s.router.Step(now); slices.ContainsFunc(actions, func(action Action) bool { return action.Kind == Ping }) {
				pingCount++
			}
		}
		s.requireTrue(pingCount == expectedPingCount, "%d pings while watch %d has events, expected %d", pingCount, answeredID, expectedPingCount)
	}
}

func TestOnlyEventsThatPrecedeAPingRestartItsTimeout(t *testing.T) {
	// After a day, the node's clock is 40 s behind the client's, or ahead of it.
	for _, initialAge := range []time.Duration{24*time.Hour - 40*time.Second, 24*time.Hour + 40*time.Second} {
		for _, hasBacklog := range []bool{false, true} {
			s := startSimulation(t, 1, false)
			session := s.router.findSession(s.router.GetActive().ID)
			start := session.dialedAt.Add(24 * time.Hour)
			s.router.HandleWatchAttach(start, session.ID, 1)
			for elapsed := time.Duration(0); elapsed < 2*minStallTimeout+pingTimeout && !session.isBlocked; elapsed += tickInterval {
				now, age := start.Add(elapsed), initialAge+elapsed
				if hasBacklog {
					age = initialAge + elapsed/8
				}
				s.router.HandleMessage(now, session.ID)
				s.router.HandleSessionAge(session.ID, age)
				if actions, _ := s.router.Step(now); slices.ContainsFunc(actions, func(action Action) bool { return action.Kind == Ping }) {
					s.router.HandlePing(now, session.ID)
				}
			}
			s.requireTrue(session.isBlocked != hasBacklog, "isBlocked is %t with hasBacklog %t and initialAge %v", session.isBlocked, hasBacklog, initialAge)
		}
	}
}
