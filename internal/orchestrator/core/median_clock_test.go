package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestMinRevisionIgnoresALeadersWrongClock(t *testing.T) {
	const skew = 365 * 24 * time.Hour
	s := newSimulation(t, 1)
	s.runSteps("seed")
	tick := NewMachine(s.Name, s.state.Term).beginTick(Input{
		Now: s.now.Add(skew), ClockOffset: -skew, State: s.state, Observation: s.views,
	})
	if actual, expected := tick.getMinRevision(tick.primary),
		kv.Revision(s.now.Add(-maxBumpAge).UnixMicro()); actual != expected {
		t.Fatalf("MinRevision is %d, expected %d", actual, expected)
	}
}
