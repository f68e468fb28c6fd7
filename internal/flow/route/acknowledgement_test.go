package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestRequestsAndWatchesLeaveAOneWayConnection(t *testing.T) {
	for _, linked := range []bool{false, true} {
		runFleet(t, linked, func(s *simulation) time.Duration {
			blocked := s.router.GetActive()
			s.getActiveNode().isOneWay = true
			s.startRequest()
			elapsed := s.runUntil(1700*time.Millisecond, "the request is answered", func() bool {
				return len(s.requests) == 0
			})
			s.runUntil(5*tickInterval, "the watches have moved", func() bool { return s.router.GetActive() != blocked })
			return elapsed
		})
	}
}

func TestWatchesLeaveOneSecondAfterAnUnansweredPing(t *testing.T) {
	s := startSimulation(t, 1, false)
	s.getActiveNode().isOneWay = true
	s.router.HandleWatchAttach(s.now, s.router.GetActive().ID, 1)
	s.stepRouter()
	s.runUntil(time.Second, "the client pings", func() bool { return s.pingCount > 0 })
	elapsed := s.runUntil(time.Second+5*tickInterval, "the watches have moved", func() bool {
		return s.attachCount > 0
	})
	s.requireTrue(elapsed >= time.Second, "the watches moved %v after the ping, expected 1s", elapsed)
}

func TestSlowRequestCostsOnePingAndAPromptOneNone(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{
		pingDelay - 2*tickInterval: 0, minStallTimeout - tickInterval: 1,
	} {
		s := startSimulation(t, 1, false)
		s.getReplyTime = func() time.Time { return s.now.Add(delay) }
		s.startRequest()
		s.runFor(2 * minStallTimeout)
		s.requireTrue(s.pingCount == expectedCount && s.dialCount == 0,
			"%d pings and %d dials for a request of %v, expected %d and 0", s.pingCount, s.dialCount, delay,
			expectedCount)
	}
}

func TestSessionIsLeftOnlyIfNothingExplainsAnUnansweredPing(t *testing.T) {
	for name, test := range map[string]struct {
		recordArrival       func(s *simulation, id SessionID)
		expectedAttachCount int
	}{
		"heartbeats":  {func(*simulation, SessionID) {}, 1},
		"pong":        {func(s *simulation, id SessionID) { s.router.HandlePong(id, s.now) }, 0},
		"older reply": {func(s *simulation, id SessionID) { s.router.HandleReply(s.now, id, time.Time{}) }, 0},
		"upload":      {func(s *simulation, id SessionID) { s.router.HandleArrivals(id, s.now, s.now, 0) }, 0},
		"large update": {func(s *simulation, id SessionID) {
			s.router.HandleArrivals(id, s.now, time.Time{}, tickInterval)
		}, 0},
	} {
		s := startSimulation(t, 1, false)
		id := s.router.GetActive().ID
		s.getActiveNode().isOneWay = true
		s.router.HandleWatchAttach(s.now, id, 1)
		for range 4 * minStallTimeout / pingTimeout {
			s.runFor(pingTimeout / 2)
			test.recordArrival(s, id)
		}
		s.requireTrue(s.attachCount == test.expectedAttachCount && s.dialCount == test.expectedAttachCount,
			"%s: %d attaches and %d dials, expected %d", name, s.attachCount, s.dialCount, test.expectedAttachCount)
	}
}

func TestOnlyAnUnansweredAttachIsFollowedByAPing(t *testing.T) {
	for answeredID, expectedCount := range map[kv.WatchID]int{1: 1, 2: 1, 3: 0} {
		s := startSimulation(t, 1, false)
		id := s.router.GetActive().ID
		s.router.HandleWatchAttach(s.now, id, 2)
		s.router.HandleWatchAttach(s.now, id, 3)
		for range 2 * minStallTimeout / tickInterval {
			s.advanceTick()
			s.router.HandleWatchAnswer(id, answeredID)
		}
		s.requireTrue(s.pingCount == expectedCount, "%d pings while watch %d has events, expected %d", s.pingCount,
			answeredID, expectedCount)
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
			for elapsed := time.Duration(0); elapsed < 2*minStallTimeout+pingTimeout &&
				!session.isBlocked; elapsed += tickInterval {
				now, age := start.Add(elapsed), initialAge+elapsed
				if hasBacklog {
					age = initialAge + elapsed/8
				}
				s.router.HandleMessage(now, session.ID)
				s.router.HandleSessionAge(session.ID, age)
				s.router.Step(now)
			}
			s.requireTrue(session.isBlocked != hasBacklog,
				"isBlocked is %t with hasBacklog %t and initialAge %v", session.isBlocked, hasBacklog, initialAge)
		}
	}
}
