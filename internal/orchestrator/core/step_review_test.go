package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
)

func TestStoppingStepsReachASiteThatThePlanRenames(t *testing.T) {
	s := newSimulation(t, 2)
	s.waitForOutcome("site-2", s.submitStep("run"))
	s.plan.Sites[0].Name = "renamed"
	for _, step := range []Step{{Action: ActionPause}, {Action: ActionCancel}, {Action: ActionCancel}} {
		id := OperationID(step.Action) // The second cancel is a retry.
		s.state, _ = s.state.Apply(Entry{
			Submission: &Submission{ID: id, Plan: s.plan, Sites: []string{"renamed", "site-2"}, Step: step},
		})
		for _, name := range []string{"site-1", "site-2"} {
			if progress := s.waitForOutcome(name, id); progress.Outcome != OutcomeDone || !s.state.Sites[name].Paused {
				t.Fatalf("%s on %s is %+v, expected it done and the site paused", step, name, progress)
			}
		}
	}
	s.expectTransitions("attach promote rollback retire")
}

func TestStepDeactivatesADuplicateOfLogFormat2(t *testing.T) {
	s := newSimulation(t, 1)
	s.keepsPlan = true
	s.runSteps("seed", "cancel")
	duplicate := s.state.Sites[s.Name]
	duplicate.Site.Name = "earlier"
	s.state = s.state.replaceSite(duplicate)
	s.runSteps("pause", "resume", "seed")
	if names := s.state.ListActiveSites(); len(names) != 1 {
		t.Errorf("the active sites are %v, expected only %s", names, s.Name)
	}
}

func TestRefusedStepKeepsTheClustersOfAnIdleSite(t *testing.T) {
	for _, isNextMigration := range []bool{true, false} {
		s := newSimulation(t, 1)
		s.runSteps("run --retire")
		expected, planned := s.state.Sites[s.Name], &s.plan.Sites[0]
		if isNextMigration {
			planned.Source, planned.Target = planned.Target, s.newSpareCluster().Cluster
			planned.Target.Name = "third"
		} else {
			planned.Target.Version = codec.V1
		}
		s.state, _ = s.state.Apply(Entry{
			Submission: &Submission{ID: "a", Plan: s.plan, Sites: []string{s.Name}, Step: Step{Action: ActionRun}},
		})
		s.expectOutcome("a", OutcomeRefused, "nothing changed")
		if site := s.state.Sites[s.Name]; expected.hasOtherEndpoints(site.Site) ||
			site.Record.Transition != expected.Record.Transition {
			t.Errorf("the site has plan %+v and record %+v, expected those of the retire", site.Site, site.Record)
		}
	}
}

func TestRestoredLogDoesNotRepeatARunThatAGateEnded(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "move all")
	id := s.submitStep("run --retire")
	s.runUntil("the bake starts", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
	backup := s.state
	s.runUntil("the run ends", func() bool {
		s.target.failedCount += 5
		return s.getRecord().Operation == nil
	})
	s.expectOutcome(id, OutcomeInterrupted, "gates.max_error_rate")
	s.runFor(time.Second)
	s.restoreLog(backup)
	s.expectOutcome(id, OutcomeInterrupted, "older than the clusters")
}

func TestResumeOutranksThePauseOfAPausedBackup(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "pause")
	backup := s.state
	s.runSteps("resume", "pause")
	s.runFor(time.Second)
	s.restoreLog(backup)
	s.runSteps("resume")
	s.runFor(time.Second)
	s.runSteps("promote")
}

func TestPauseOfLogFormat2ReachesTheClusters(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	pause := Submission{ID: "pause", Plan: s.plan, Sites: []string{s.Name}, Step: Step{Action: ActionPause}}
	s.state, _ = s.state.ApplyFormat2(Entry{Submission: &pause})
	s.runUntil("the source stores the pause", func() bool { return s.source.control.LastStep.IsPaused })
}

func TestPauseReturnsWithAClusterThatTheReconciliationMissed(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	backup, summary := s.state, s.source.control.LastStep
	s.runSteps("pause")
	s.runFor(time.Second)
	s.source.control.LastStep, s.target.down, s.views = summary, true, Observation{}
	s.restoreLog(backup)
	s.runUntil("the reconciliation ends", func() bool { return !s.getRecord().IsUnverified })
	s.target.down = false
	s.runUntil("the pause returns", func() bool { return s.state.Sites[s.Name].Paused })
	s.runSteps("resume", "run")
}

func TestRollbackContinuesAfterThePlanDropsAGroup(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "move routing")
	s.plan.Sites[0].Groups = []string{"unused", "routing"}
	id := s.submitStep("rollback all")
	s.plan.Sites[0].Groups = []string{"routing"}
	s.runSteps("resume")
	s.expectOutcome(id, OutcomeDone)
	s.expectHome("routing", "old")
}

func TestUndoneWarningOutlastsARefusedStep(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.target.down = true
	s.runFor(time.Minute)
	s.expectOutcome(s.submitStep("move typo"), OutcomeRefused)
	if s.describeSite().StepWarning == "" {
		t.Error("StepWarning is empty, expected the run to be undone")
	}
}

func TestUndoneWarningIgnoresTheGivenPlan(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.Groups = []string{"added"}
	if warning := s.describeSite().StepWarning; warning != "" {
		t.Errorf("StepWarning with an added group is %q, expected none", warning)
	}
	s.runSteps("run --retire")
	s.runFor(time.Second)
	next := s.Site
	next.Source, next.Target.Name = next.Target, "third"
	if warning := DescribeSite(next, s.plan.Settings, Observation{RoleSource: s.views[RoleTarget]},
		s.getOrchestratorView()).StepWarning; warning != "" {
		t.Errorf("StepWarning with the next plan is %q, expected none", warning)
	}
}

func TestRunningPlanTakesNoUnconfirmedVersion(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.plan.Sites[0].Source.Version, s.views[RoleSource] = codec.V2, nil
	s.expectOutcome(s.submitStep("resume"), OutcomeRefused, "version")
}

func TestRefusedStepUnderANewNameKeepsTheRetiredSite(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	expected, planned := s.state.Sites[s.Name], &s.plan.Sites[0]
	planned.Name, planned.Source, planned.Target = "renamed", planned.Target, s.newSpareCluster().Cluster
	planned.Target.Name = "third"
	state, err := s.state.Apply(Entry{
		Submission: &Submission{ID: "a", Plan: s.plan, Sites: []string{planned.Name}, Step: Step{Action: ActionSeed}},
	})
	if err != nil {
		t.Fatal(err)
	}
	renamed := state.Sites[planned.Name]
	if state, err = state.Apply(Entry{Decision: &Decision{Term: state.Term, Site: planned.Name,
		Version: renamed.Version, Record: renamed.Record, Outcome: OutcomeRefused}}); err != nil {
		t.Fatal(err)
	}
	name := expected.Site.Name
	if active := state.ListActiveSites(); len(active) != 1 || active[0] != name ||
		state.Sites[name].Record.Transition != expected.Record.Transition {
		t.Errorf("the active sites are %v, and %s has record %+v; "+
			"expected only that site, with the record of the retire", active, name, state.Sites[name].Record)
	}
}
