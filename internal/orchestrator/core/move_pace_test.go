package core

import (
	"testing"
	"time"
)

func TestMoveIsNotSlowedByLatencyThatPrecedesIt(t *testing.T) {
	// The nodes' limit is 40 ms, and a latency that has lasted for under 5 s is not sustained yet.
	for _, lead := range []time.Duration{10 * time.Second, time.Second} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		s.source.writeLatency = 200 * time.Millisecond
		s.runFor(lead)
		id := s.submitStep("move billing")
		s.runFor(8 * time.Second)
		if route := s.getRoute("billing"); route.Home != "new" {
			t.Fatalf("route is %+v 8s into a move that began %s after writes became slow, expected it done", route,
				lead)
		}
		s.expectOutcome(id, OutcomeDone)
	}
}

func TestMovePausesForLatencyThatFollowsItsClients(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.submitStep("move billing")
	s.runUntil("the first clients", func() bool { return s.getRoute("billing").Admitted >= 100 })
	s.source.writeLatency = 200 * time.Millisecond
	s.runFor(10 * time.Second)
	before := s.getRoute("billing")
	s.runFor(30 * time.Second)
	if route := s.getRoute("billing"); route != before || route.Home == "new" {
		t.Fatalf("route is %+v, expected it to stay at %+v on the source", route, before)
	}
}
