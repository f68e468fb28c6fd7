package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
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

func TestTopologyVersionIgnoresALeadersWrongClockAndExceedsARestoredOne(t *testing.T) {
	const skew = time.Hour
	for _, restoredVersion := range []uint64{0, 1 << 40} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		s.source.control.Topology, s.target.control.Topology = kv.Topology{}, kv.Topology{}
		s.source.control.FeatureVersion, s.source.control.Restore.TopologyVersion = version.Current, restoredVersion
		s.pollNodes(s.now, 0, true)
		tick := NewMachine(s.Name, s.state.Term).beginTick(Input{
			Now: s.now.Add(skew), ClockOffset: -skew, State: s.state, Observation: s.views,
		})
		tick.sendTopology()
		expected := max(uint64(s.now.Unix()), restoredVersion+1)
		if actual := tick.output.Commands[0].Execute.Topology.Version; actual != expected {
			t.Errorf("the topology has version %d, expected %d", actual, expected)
		}
	}
}
