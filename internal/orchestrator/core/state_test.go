package core

import (
	"errors"
	"strings"
	"testing"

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
		"before epoch 3 is applied": func(d *Decision) { d.Record.Transition.Kind, d.Record.Transition.To.Epoch = replication.Detach, 4 },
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

func TestApplyRejectsAForcedRollbackAfterDetach(t *testing.T) {
	detached := Record{Applied: true, Transition: replication.Transition{
		Kind: replication.Detach, From: 3, To: replication.Configuration{Epoch: 4, Primary: "new", Mode: replication.ModeAsync},
	}}
	forced := Record{Transition: replication.Transition{
		Kind: replication.ForcedRollback, From: 3, To: replication.Configuration{Epoch: 5, Primary: "old", Mode: replication.ModeAsync},
	}}
	state := State{Sites: map[string]SiteState{"site": {Record: detached}}}
	if _, err := state.Apply(Entry{Decision: &Decision{Site: "site", Record: forced}}); err == nil || errors.Is(err, ErrStaleDecision) {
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
		submission := Submission{ID: "id", Plan: newTestPlan(1), Sites: []string{"site-1"}, Step: Step{Action: ActionSeed}}
		modify(&submission)
		if err := submission.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}
