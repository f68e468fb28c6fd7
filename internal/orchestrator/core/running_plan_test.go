package core

import (
	"strings"
	"testing"
	"time"
)

// newBakingSimulation returns once the first site's run is in its first bake, of ten minutes.
func newBakingSimulation(t *testing.T, siteCount int) (*simulation, OperationID) {
	s := newSimulation(t, siteCount)
	s.keepsPlan, s.plan.BakeTime = true, new(10*time.Minute)
	id := s.submitStep("run")
	s.runUntil("the bake begins", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
	s.plan.BakeTime = nil
	return s, id
}

func TestAnotherPlanIsRefusedUntilItIsAccepted(t *testing.T) {
	s, id := newBakingSimulation(t, 1)
	for _, step := range []string{"run", "resume", "promote"} {
		s.expectOutcome(s.submitStep(step), OutcomeRefused, "bake_time: 10m0s -> 5s", "--replace-plan")
	}
	s.runFor(time.Minute)
	s.expectTransitions("attach")
	if alerts := s.describeSite().Alerts; len(alerts) != 1 || alerts[0].Kind != AlertPlanDiffers {
		t.Errorf("alerts are %+v, expected %s", alerts, AlertPlanDiffers)
	}
	s.keepsPlan = false
	s.runSteps("resume")
	s.expectOutcome(id, OutcomeDone)
}

func TestStoppingStepsKeepTheRunningPlan(t *testing.T) {
	s, _ := newBakingSimulation(t, 1)
	s.runSteps("pause", "rollback billing", "rollback all")
	if bakeTime := *s.state.Sites[s.Name].Settings.BakeTime; bakeTime != 10*time.Minute {
		t.Errorf("bake_time is %s, expected 10m", bakeTime)
	}
	s.runSteps("cancel", "resume", "run")
}

func TestAnotherPlanStartsNoSiteOfASequence(t *testing.T) {
	s := newSimulation(t, 2)
	s.keepsPlan = true
	sites := s.sites
	s.sites = sites[1:]
	s.waitForOutcome("site-2", s.submitStep("seed"))
	s.sites, s.plan.PromoteFirst = sites, true
	s.expectOutcome(s.submitStep("run"), OutcomeRefused, "site site-2 (promote_first: unset -> true)")
	s.runFor(time.Second)
	s.expectTransitions("")
}

func TestAGateOfZeroToleratesNothing(t *testing.T) {
	s := newSimulation(t, 1)
	s.plan.BakeTime, s.plan.Gates.MaxLeaseExpiryRate, s.plan.Gates.RollbackAfter = new(time.Minute), new(0.0),
		new(time.Duration(0))
	id := s.submitStep("run")
	s.runUntil("the bake begins", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
	s.runFor(5 * time.Second)
	s.source.expiredLeaseCount++
	s.expectOutcome(id, OutcomeInterrupted, "gates.max_lease_expiry_rate 0")
	s.expectHome("billing", "old")
}

func TestSubmissionRefusesAGroupThatNoClientCanHave(t *testing.T) {
	submission := Submission{
		ID: "a", Plan: newTestPlan(1), Sites: []string{"site-1"}, Step: Step{Action: ActionMove, Group: "a\x00"},
	}
	if err := submission.Validate(); err == nil || !strings.Contains(err.Error(), "NUL") {
		t.Errorf("got error %v, expected one about the name", err)
	}
}

func TestResumeReportsTheReplacedPlan(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	s.plan.BakeTime = new(time.Hour)
	s.expectOutcome(s.submitStep("resume"), OutcomeDone, "replaced the plan (", "bake_time")
	if message := s.waitForOutcome(s.Name, s.submitStep("resume")).Message; strings.Contains(message, "replaced") {
		t.Errorf("a resume with the same plan reports %q", message)
	}
}
