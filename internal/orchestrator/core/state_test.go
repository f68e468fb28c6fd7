package core

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestApplyRejectsDecisions(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.injectAfter("promote", func() { s.frozen = true })
	s.submitStep("promote")
	s.runUntil("the promote is decided", func() bool { return s.frozen })
	site := s.state.Sites[s.Name]
	for expected, modify := range map[string]func(*Decision){
		"stale":                     func(d *Decision) { d.Term-- },
		"is stale":                  func(d *Decision) { d.Version-- },
		"does not follow":           func(d *Decision) { d.Record.Transition.To.Primary = "old" },
		"precedes the decided seed": func(d *Decision) { d.Record.Seed-- },
		"before epoch 3 is applied": func(d *Decision) {
			d.Record.Transition.Kind, d.Record.Transition.To.Epoch = replication.Detach, 4
		},
	} {
		decision := Decision{Term: s.state.Term, Site: s.Name, Version: site.Version, Record: site.Record}
		if _, err := s.state.Apply(Entry{Decision: &decision}); err != nil {
			t.Fatalf("the unmodified decision failed: %v", err)
		}
		modify(&decision)
		next, err := s.state.Apply(Entry{Decision: &decision})
		if err == nil || !strings.Contains(err.Error(), expected) || !cmp.Equal(next, s.state) {
			t.Errorf("got error %v, expected %q and an unchanged state", err, expected)
		}
	}
}

func TestPauseInvalidatesAProposedPromote(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.runFor(time.Second)
	s.submitStep("promote")
	decision := s.machines[s.Name].Tick(Input{Now: s.now, State: s.state, Observation: s.views}).Decision
	if decision == nil || decision.Kind != "promote" {
		t.Fatalf("the decision is %+v, expected a promote", decision)
	}
	s.submitStep("pause")
	if _, err := s.state.Apply(Entry{Decision: decision}); !errors.Is(err, ErrStaleDecision) {
		t.Errorf("the promote returned %v after a pause, expected %v", err, ErrStaleDecision)
	}
	site := s.state.Sites[s.Name]
	if site.IsCommandCurrent(&replication.Command{Route: &replication.RouteUpdate{}}, decision.Version) ||
		!site.IsCommandCurrent(&replication.Command{Resume: 1}, decision.Version) {
		t.Error("expected the pause to supersede a route update, and no other command")
	}
}

func TestDecisionThatIgnoresPausesIsOrderedBeforeThem(t *testing.T) {
	for _, steps := range []string{"pause", "resume", "pause resume", "resume pause pause"} {
		var results [2]SiteState
		for order := range results {
			s := newSimulation(t, 1)
			s.runSteps("seed")
			reconciled := s.getRecord()
			reconciled.StepSerial += 10
			s.state = s.state.applyRestart(false)
			reconciliation := Decision{
				Term: s.state.Term, Site: s.Name, Version: s.state.Sites[s.Name].Version, Kind: DecisionReconcile,
				Record: reconciled, Pauses: true, IgnoresPause: true,
			}
			if order == 0 {
				s.commitDecision(reconciliation) // Its second delivery is then stale.
			}
			for step := range strings.FieldsSeq(steps) {
				s.submitStep(step)
			}
			s.commitDecision(reconciliation)
			results[order] = s.state.Sites[s.Name]
			// The steps' messages say whether the site was paused already.
			results[order].ImmediateStepCount, results[order].History, results[order].Audit = 0, nil, nil
		}
		if difference := cmp.Diff(results[0], results[1]); difference != "" {
			t.Errorf("the state depends on whether the reconciliation precedes %q:\n%s", steps, difference)
		}
	}
}

func TestResumeWithAnotherPlanInvalidatesEveryDecision(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	decision := Decision{
		Term: s.state.Term, Site: s.Name, Version: s.state.Sites[s.Name].Version, Record: s.getRecord(),
		IgnoresPause: true,
	}
	s.plan.AsyncReverseMirror = true
	s.submitStep("resume")
	s.submitStep("pause")
	if _, err := s.state.Apply(Entry{Decision: &decision}); !errors.Is(err, ErrStaleDecision) {
		t.Errorf("the decision returned %v, expected %v", err, ErrStaleDecision)
	}
}

func TestRepeatedPausesAndResumesStarveNoStep(t *testing.T) {
	for _, test := range []struct{ setup, step, repeatedSteps string }{
		{"seed", "run", "resume"},
		{"run", "rollback all", "pause"},
		{"run", "rollback all", "resume"},
		{"run", "rollback all", "pause resume"},
	} {
		t.Run(test.step+" with "+test.repeatedSteps, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps(test.setup)
			id, steps := s.submitStep(test.step), strings.Fields(test.repeatedSteps)
			s.runUntil("the step ends", func() bool {
				s.submitStep(steps[s.tickCount%len(steps)])
				return s.getRecord().Operation == nil
			})
			s.expectOutcome(id, OutcomeDone)
		})
	}
}

func TestPauseSupersedesOnlyARouteUpdateTowardTheTarget(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "resume", "resume")
	version := s.state.Sites[s.Name].Version
	s.runSteps("pause")
	for _, destination := range []*fakeCluster{s.source, s.target} {
		command := &replication.Command{Route: &replication.RouteUpdate{Destination: destination.Name}}
		if isCurrent := s.state.Sites[s.Name].IsCommandCurrent(command,
			version); isCurrent != (destination == s.source) {
			t.Errorf("IsCommandCurrent = %t for destination %s", isCurrent, destination.Name)
		}
	}
}

func TestApplyRejectsAForcedRollbackAfterDetach(t *testing.T) {
	detached := Record{Applied: true, Transition: replication.Transition{
		Kind: replication.Detach, From: 3,
		To: replication.Configuration{Epoch: 4, Primary: "new", Mode: replication.ModeAsync},
	}}
	forced := Record{Transition: replication.Transition{
		Kind: replication.ForcedRollback, From: 3,
		To: replication.Configuration{Epoch: 5, Primary: "old", Mode: replication.ModeAsync},
	}}
	state := State{Sites: map[string]SiteState{"site": {Record: detached}}}
	if _, err := state.Apply(Entry{Decision: &Decision{Site: "site", Record: forced}}); err == nil ||
		errors.Is(err, ErrStaleDecision) {
		t.Fatalf("got error %v, expected an ordering error", err)
	}
}

func TestSubmissionIsIdempotentAndHistoryIsBounded(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("pause", "resume")
	repeated := Submission{ID: "operation-1", Plan: s.plan, Sites: []string{s.Name}, Step: Step{Action: ActionPause}}
	if next, err := s.state.Apply(Entry{Submission: &repeated}); err != nil || !cmp.Equal(next, s.state) {
		t.Fatalf("a repeated submission changed the state; error: %v", err)
	}
	for range 2 * maxHistoryCount {
		s.runSteps("resume")
	}
	if count := len(s.state.Sites[s.Name].History); count != maxHistoryCount {
		t.Fatalf("history has %d entries, expected %d", count, maxHistoryCount)
	}
}

func TestSubmissionValidation(t *testing.T) {
	for expected, modify := range map[string]func(*Submission){
		"id must have":        func(s *Submission) { s.ID = "" },
		"are required":        func(s *Submission) { s.Plan = nil },
		"at least one bridge": func(s *Submission) { s.Plan.Sites[0].Bridges = nil },
		`no site "other"`:     func(s *Submission) { s.Sites = []string{"other"} },
		"repeated name":       func(s *Submission) { s.Sites = []string{"site-1", "site-1"} },
		"unknown action":      func(s *Submission) { s.Step.Action = "migrate" },
		"requires a group":    func(s *Submission) { s.Step.Action = ActionMove },
		"takes no group":      func(s *Submission) { s.Step.Group = "billing" },
		"takes no retire":     func(s *Submission) { s.Step.Retire = true },
	} {
		submission := Submission{
			ID: "id", Plan: newTestPlan(1), Sites: []string{"site-1"}, Step: Step{Action: ActionSeed},
		}
		modify(&submission)
		if err := submission.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}
