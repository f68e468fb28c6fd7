package core

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func newAsyncSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 1)
	s.plan.AsyncReverseMirror = true
	s.expectOutcome(s.submitStep("run"), OutcomeDone, "the loss of cluster new cannot be rolled back")
	return s
}

func TestAsyncReverseMirrorReattachesOnlyForARollback(t *testing.T) {
	s := newAsyncSimulation(t)
	s.runFor(10 * time.Second)
	s.expectTransitions("attach promote detach")
	if status := s.describeSite(); status.RollbackBlocked != "" || status.RollbackWarning == "" ||
		status.Next != "cutover retire" {
		t.Errorf("status is %+v, expected an available rollback with a warning", status)
	}
	s.runSteps("rollback all")
	s.expectTransitions("attach promote detach reattach rollback")
	s.checkWrites()
}

func TestAsyncReverseMirrorNeverForcesARollback(t *testing.T) {
	s := newAsyncSimulation(t)
	s.mirrorStalled = true
	s.runFor(200 * time.Millisecond)
	s.target.down, s.mirrorStalled = true, false
	s.runFor(10 * time.Second)
	if status := s.describeSite(); !strings.Contains(status.RollbackBlocked, "cluster new has 0 of 5") {
		t.Errorf("status is %+v, expected a rollback that the target blocks", status)
	}
	s.expectOutcome(s.submitStep("rollback all"), OutcomeRefused, "rollback is unavailable")
	s.expectTransitions("attach promote detach")
	s.target.down = false
	s.runSteps("rollback all")
	s.checkWrites()
}

func TestClearingAsyncReverseMirrorEntersSyncMode(t *testing.T) {
	s := newAsyncSimulation(t)
	s.plan.AsyncReverseMirror = false
	s.expectOutcome(s.submitStep("promote"), OutcomeDone, "in sync mode")
	s.expectTransitions("attach promote detach reattach")
}

func TestPromoteFirstSetsTheOrderOfRun(t *testing.T) {
	for promoteFirst, expectedHome := range map[bool]string{false: "new", true: "old"} {
		s := newSimulation(t, 1)
		s.plan.PromoteFirst = promoteFirst
		var home string
		s.injectAfter("promote", func() { home = string(s.getRoute("billing").Home) })
		s.runFor(time.Second)
		dryRun := fmt.Sprint(RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionRun}).Tasks)
		s.runSteps("run --retire")
		if home != expectedHome ||
			(strings.Index(dryRun, "{promote") < strings.Index(dryRun, "{move")) != promoteFirst {
			t.Errorf("with promote_first %v the group was on %q at the promote, expected %q; dry run: %s", promoteFirst,
				home, expectedHome, dryRun)
		}
		s.expectHome("routing", "new")
		s.checkWrites()
	}
}
