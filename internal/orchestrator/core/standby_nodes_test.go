package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestMoveAndPromoteWaitForANodeThatFetchesItsCopy(t *testing.T) {
	for _, step := range []string{"move billing", "promote"} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		delayNode := func(modify func(*replication.Status)) {
			s.target.modifyStatus = func(status *replication.Status) {
				if status.Node == "n4" {
					status.Serving, status.IsLagging = false, true
					modify(status)
				}
			}
			s.runFor(time.Second)
		}
		requireWait := func(state string) {
			s.runFor(30 * time.Second)
			if operation := s.getRecord().Operation; operation == nil || operation.HasEffect {
				t.Fatalf("%s has begun or ended while a node %s", step, state)
			}
		}
		delayNode(func(status *replication.Status) {
			status.Control.Phase, status.Position = replication.PhaseSeeding, replication.Position{}
		})
		id := s.submitStep(step)
		requireWait("lacks the seed")
		delayNode(func(status *replication.Status) { status.Position.Sequence = 1 })
		requireWait("replays its log")
		// A node with a slow network lags for good.
		delayNode(func(status *replication.Status) { status.Position.Sequence -= 10 })
		s.expectOutcome(id, OutcomeDone)
	}
}

func TestNodeThatNeverGetsItsCopyRefusesAPromote(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.target.modifyStatus = func(status *replication.Status) {
		if status.Node == "n4" {
			status.Serving, status.Position = false, replication.Position{}
			status.Control.Phase = replication.PhaseEmpty
		}
	}
	s.runFor(time.Second)
	id := s.submitStep("promote")
	s.tickInterval = 100 * time.Millisecond
	s.runFor(standbyNodeTimeout)
	s.expectOutcome(id, OutcomeRefused, "node n4 of cluster new still cannot serve")
}

func TestNodeWithAStalledDiskHoldsNoMove(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.target.modifyStatus = func(status *replication.Status) {
		if status.Node == "n4" {
			status.Serving, status.Position, status.LogWriteAge = false, replication.Position{}, time.Minute
			status.Control.Phase = replication.PhaseSeeding
		}
	}
	s.runFor(time.Second)
	id := s.submitStep("move billing")
	s.runFor(10 * time.Second)
	if home := s.getRoute("billing").Home; home != "new" {
		t.Fatalf("the group is on cluster %s after 10s, expected new", home)
	}
	s.expectOutcome(id, OutcomeDone)
}
