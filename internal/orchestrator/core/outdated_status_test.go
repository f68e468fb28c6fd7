package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestOverrideIgnoresAStatusFromBeforeARestore(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	epoch := s.source.control.Configuration.Epoch
	s.source.hidden, s.source.control.Phase = true, replication.PhaseFenced
	id := s.submitStep("recover --primary old")
	s.runFor(maxStatusAge / 2)
	s.source.hidden = false
	s.expectOutcome(id, OutcomeDone)
	if control := &s.source.control; !control.IsPrimary(s.source.Name) || control.Configuration.Epoch <= epoch {
		t.Errorf("the source is %s at epoch %d, expected the primary of an epoch after %d", control.Phase,
			control.Configuration.Epoch, epoch)
	}
}

func TestStepIsNotAlreadyDoneOnAStatusThatWasRequestedBeforeIt(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.submitStep("recover --primary old")
	machine, start := s.machines[s.Name], s.now
	for role := range s.views[:RoleGateway] {
		for index := range s.views[role] {
			s.views[role][index].Age, s.views[role][index].RoundTrip = 0, 3*s.tickInterval
		}
	}
	for index := range 4 {
		now := start.Add(time.Duration(index+1) * s.tickInterval)
		decision := machine.Tick(Input{Now: now, State: s.state, Observation: s.views}).Decision
		if isDone := decision != nil && decision.Outcome == OutcomeDone; isDone != (index == 3) {
			t.Errorf("the decision of tick %d is %+v, expected the outcome in tick 3", index, decision)
		}
	}
}
