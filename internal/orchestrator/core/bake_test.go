package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// startStrictRun submits step under a gate that one expired lease fails.
func (s *simulation) startStrictRun(step string) OperationID {
	s.plan.BakeTime, s.plan.Gates.MaxLeaseExpiryRate, s.plan.Gates.RollbackAfter = new(10*time.Second), new(0.0), new(time.Duration(0))
	return s.submitStep(step)
}

func TestRepeatedRunRepeatsTheFailedBakeOfThePromote(t *testing.T) {
	s := newSimulation(t, 1)
	for range 2 {
		id := s.startStrictRun("run --retire")
		s.runUntil("the promote is decided", func() bool { return s.getRecord().Transition.Kind == replication.Promote })
		s.runFor(7 * time.Second)
		s.target.expiredLeaseCount++
		s.expectOutcome(id, OutcomeInterrupted, "gates.max_lease_expiry_rate 0")
	}
	s.runFor(time.Minute)
	s.runSteps("run --retire")
}
