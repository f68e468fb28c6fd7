package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// See journal/bug-override-second-primary.md.
func TestKnownIssueOverrideWithAnEarlierPlanCreatesASecondPrimary(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	// A later migration has moved the site to a third cluster. Of this plan's clusters, only the target records that.
	control := &s.target.control
	control.Phase, control.LaterEpoch = replication.PhaseFenced, 7
	control.Configuration = replication.Configuration{Epoch: 6, Primary: "third", Mode: replication.ModeSync}
	s.pollNodes(s.now, 0, true)
	if _, _, err := NewStandaloneTakeover(s.now, s.Site, s.views, s.source.Name); err == nil {
		t.Fatal("the override succeeded although the target reports the later migration")
	}

	s.target.down, s.views = true, Observation{}
	s.pollNodes(s.now, 0, true)
	_, command, err := NewStandaloneTakeover(s.now, s.Site, s.views, s.source.Name)
	if err == nil {
		err = s.source.control.CheckTransition(s.source.Name, *command.Transition)
	}
	if err != nil || command.Transition.To.Primary != s.source.Name {
		t.Fatalf("the override returned %v with the target down, expected the known issue that the source accepts it", err)
	}
	t.Skip("expected failure: the retired source accepts a takeover while the third cluster is the primary")
}

// See journal/bug-restored-plan-keeps-site-async.md.
func TestKnownIssueRestoreLosesAnUnstoredRemovalOfAsyncReverseMirror(t *testing.T) {
	getModeAfterRestore := func(isPrimaryDown bool) replication.Mode {
		s := newSimulation(t, 1)
		s.plan.AsyncReverseMirror = true
		s.runSteps("run")
		backup := s.state
		s.source.down, s.target.down = true, isPrimaryDown
		s.runFor(5 * time.Second)
		s.plan.AsyncReverseMirror = false
		s.runSteps("resume")
		s.runFor(time.Second)
		s.restoreLog(backup)
		s.source.down, s.target.down = false, false
		s.runFor(10 * time.Second)
		return s.getRecord().Transition.To.Mode
	}
	if mode := getModeAfterRestore(false); mode != replication.ModeSync {
		t.Fatalf("mode = %s after a removal that the primary stored, expected sync", mode)
	}
	if mode := getModeAfterRestore(true); mode != replication.ModeAsync {
		t.Fatalf("mode = %s, expected the known issue that it stays async", mode)
	}
	t.Skip("expected failure: the site stays async after the removal of async_reverse_mirror")
}
