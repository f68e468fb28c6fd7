package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// expectKnownIssue marks a test of journal/bug-open-step-sequences.md as an expected failure.
func expectKnownIssue(t *testing.T, hasOccurred bool, effect string) {
	t.Helper()
	if hasOccurred {
		t.Skip("expected failure: " + effect)
	}
	t.Error("the known issue no longer occurs: " + effect)
}

func TestKnownIssueInsertedSiteHaltsNoLaterSite(t *testing.T) {
	s := newSimulation(t, 3)
	sites := s.sites
	s.sites, sites[1].target.down = []*fakeSite{sites[0], sites[2]}, true
	s.submitStep("run")
	s.sites = sites
	expectKnownIssue(t, s.waitForOutcome("site-3", s.submitStep("run")).Outcome == OutcomeDone, "the third site migrates although the second has failed")
}

func TestKnownIssuePauseSuspendsTheGates(t *testing.T) {
	s := newSimulation(t, 1)
	s.startStrictRun("run")
	s.runUntil("the bake begins", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
	s.runSteps("pause")
	s.runFor(5 * time.Second)
	s.source.expiredLeaseCount++
	s.runFor(20 * time.Second)
	expectKnownIssue(t, s.getRoute("billing").Home == s.target.Name, "a failing gate moves no group back")
}

func TestKnownIssueRestoredPlanReattachesNoSource(t *testing.T) {
	s := newSimulation(t, 1)
	s.plan.AsyncReverseMirror = true
	s.runSteps("run")
	backup := s.state
	s.plan.AsyncReverseMirror = false
	s.runSteps("resume", "promote")
	s.restoreLog(backup)
	s.runFor(time.Second)
	s.source.eraseDisks()
	s.runFor(20 * time.Second)
	expectKnownIssue(t, s.getRecord().Transition.Kind == replication.Detach, "the source stays detached")
}
