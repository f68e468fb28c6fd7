package core

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

// getSeededState returns the observed state of a site whose target follows its source. A test may modify their latest
// statuses.
func getSeededState(t *testing.T) *observedSite {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	return newObservedSite(s.Site, s.plan.Settings, s.getRecord(), s.views)
}

func TestLongerCopyOfAnEarlierEpochIsNotAhead(t *testing.T) {
	f := getSeededState(t)
	// A forced rollback of release v0.1.0 began no branch.
	f.source.latest.Control.Configuration.Epoch++
	f.target.latest.Position.Sequence += 20
	if f.isStandbyAhead(f.source.latest, f.target.latest) {
		t.Errorf("the target is ahead, although it lacks the source's epoch")
	}
}

func TestOlderStatusOfThePrimaryIsNoQuarantine(t *testing.T) {
	for name, test := range map[string]struct {
		phase                 replication.Phase
		isReplaying, expected bool
	}{
		"following standby": {replication.PhaseReady, false, false},
		"replaying primary": {replication.PhaseFenced, true, false},
		"fork":              {replication.PhaseFenced, false, true},
	} {
		f := getSeededState(t)
		standby := f.target.latest
		standby.Control.Lineage = replication.Lineage{{ID: 9, Base: standby.Position}}
		standby.Position.Sequence++
		standby.Control.Phase, f.source.latest.Recovering = test.phase, test.isReplaying
		if failed := f.checkQuarantine(); failed == nil ||
			strings.Contains(failed.next, "cutover recover") != test.expected {
			t.Errorf("%s: the gate gives %v, expected a refusal that offers an override: %t", name, failed,
				test.expected)
		}
	}
}
