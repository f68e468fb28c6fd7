package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// renewalPeriod is also a renewal's timeout.
const renewalPeriod = 3 * time.Second

// startOverloadedSimulation returns a client whose nodes all announce a long wait for admission.
func startOverloadedSimulation(t *testing.T, seed uint64, linked bool) *simulation {
	s := startSimulation(t, seed, linked)
	s.setCluster(0, simulatedNode{
		flow: kv.Flow{Credit: 1, HeartbeatInterval: kv.ActiveHeartbeatInterval, Delay: 3200 * time.Millisecond},
	})
	s.runFor(2 * time.Second)
	return s
}

// renewUntilAnswered follows the driver until the next renewal is due, and returns the number of timeouts. Every node
// answers its ping.
func (s *simulation) renewUntilAnswered() (timeoutCount int) {
	for ; ; timeoutCount++ {
		s.requireTrue(timeoutCount < 30, "no renewal is answered")
		request := &simulatedRequest{startedAt: s.now, isRenewal: true}
		otherCount := len(s.requests)
		s.requests = append(s.requests, request)
		for range renewalPeriod / tickInterval {
			s.advanceTick()
			if len(s.requests) <= otherCount {
				s.router.ClearRenewalTimeouts()
			}
		}
		if len(s.requests) <= otherCount {
			return timeoutCount
		}
		session := s.findSession(request.session)
		s.requests = s.requests[:otherCount]
		s.endAttempt(session, request)
		s.router.HandleRenewalTimeout(session.id, request.sentAt)
		s.stepRouter()
	}
}

func TestOnlyRenewalsLeaveAnOverloadedNodeAfterOneTimeout(t *testing.T) {
	for seed := range uint64(20) {
		s := startOverloadedSimulation(t, seed, seed%2 == 0)
		active := s.router.GetActive()
		s.getActiveNode().isStuck = true
		s.startRequest()
		request := s.requests[0]
		for index, expectedCount := range []int{1, 0, 0} {
			timeoutCount := s.renewUntilAnswered()
			s.requireTrue(timeoutCount == expectedCount, "renewal %d had %d timeouts, expected %d", index, timeoutCount,
				expectedCount)
		}
		s.requireTrue(request.session == active.ID &&
			s.attachCount == 0, "the request or the watches moved with the renewals")
		s.requireTrue(s.dialCount <= 1, "%d dials, expected at most 1", s.dialCount)
	}
}

func TestRenewalsPassTwoOverloadedNodesAndReturn(t *testing.T) {
	for seed := range uint64(20) {
		s := startOverloadedSimulation(t, seed, false)
		order := s.router.clusters[0].order
		s.nodes[0][order[0]].isStuck, s.nodes[0][order[1]].isStuck = true, true
		timeoutCount := s.renewUntilAnswered()
		s.requireTrue(timeoutCount <= 3, "%d timeouts, expected one on each node and one in the dial backoff",
			timeoutCount)

		s.setCluster(0, simulatedNode{})
		for range (renewalFallbackDuration+secondaryRetention)/renewalPeriod + 1 {
			s.renewUntilAnswered()
		}
		s.requireTrue(len(s.sessions) == 1, "%d sessions after the overload, expected 1", len(s.sessions))
	}
}
