package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// changePlan gives later steps a copy of the plan with another gateway.
func (s *simulation) changePlan(gatewayName string) *plan.Site {
	s.plan = new(*s.plan)
	s.plan.Sites = slices.Clone(s.plan.Sites)
	s.plan.Sites[0].Gateways = []plan.Gateway{{Name: gatewayName, Address: "127.0.0.1:902"}}
	return &s.plan.Sites[0]
}

func (s *simulation) countPublications(gatewayName string) (count int) {
	for _, command := range s.commands {
		if execute := command.Execute; execute != nil && execute.Topology != nil &&
			slices.ContainsFunc(execute.Topology.Gateways, func(server replication.Server) bool {
				return server.Name == gatewayName
			}) {
			count++
		}
	}
	return count
}

func TestRefusedStepNeitherKeepsNorPublishesItsPlan(t *testing.T) {
	for name, test := range map[string]struct {
		earlierSteps []string
		step         string
		isLogErased  bool
	}{
		"after a retire":         {earlierSteps: []string{"run --retire"}, step: "rollback all"},
		"after a cancel":         {earlierSteps: []string{"seed", "cancel"}, step: "seed"},
		"before a migration":     {earlierSteps: []string{"resume"}, step: "promote"},
		"the first of a new log": {earlierSteps: []string{"resume"}, step: "seed", isLogErased: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.keepsPlan = true
			s.runSteps(test.earlierSteps...)
			if test.isLogErased {
				s.eraseLog()
			}
			s.target.freeDiskBytes = -1 << 30
			s.runFor(time.Second)
			expected := s.state.Sites[s.Name].getPlan()
			s.changePlan("stopped")
			s.plan.BakeTime = new(time.Hour)
			for range 2 {
				s.expectOutcome(s.submitStep(test.step), OutcomeRefused, "nothing changed")
				s.replaceLeader()
				s.runFor(time.Second)
			}
			if differences := expected.ListDifferences(s.state.Sites[s.Name].getPlan()); !test.isLogErased &&
				len(differences) > 0 || s.countPublications("stopped") > 0 {
				t.Fatalf("the plan differs by %q and was published %d times, expected neither", differences,
					s.countPublications("stopped"))
			}
			s.runSteps("resume")
			s.runFor(time.Second)
			if s.countPublications("stopped") == 0 {
				t.Error("a resume with that plan has not published it")
			}
		})
	}
}

func TestStepPublishesItsPlanOnceItHasAnEffect(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("resume")
	s.changePlan("added")
	s.submitStep("seed")
	s.runUntil("the plan is published", func() bool { return s.countPublications("added") > 0 })
	if operation := s.getRecord().Operation; !operation.isAtTask(taskSeed) || !operation.HasEffect {
		t.Errorf("the operation is %+v, expected a seed that has begun", operation)
	}
}

func TestOtherClustersAreNotPublishedBeforeAnEffectInLogFormat3(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("resume")
	s.target.down = true
	s.runFor(time.Second)
	s.changePlan("stopped").Target.Endpoints = []string{"127.0.0.1:1"}
	submission := s.newSubmission("seed")
	s.state, _ = s.state.Apply(Entry{Submission: &submission})
	s.expectOutcome(submission.ID, OutcomeRefused)
	if count := s.countPublications("stopped"); count > 0 {
		t.Errorf("the refused plan was published %d times", count)
	}
}

func TestRenameWithNewAddressesIsRefused(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "promote")
	renamed := s.changePlan("front")
	renamed.Name = "renamed"
	for _, cluster := range []*plan.Cluster{&renamed.Source, &renamed.Target} {
		cluster.Endpoints = strings.Split(strings.ReplaceAll(strings.Join(cluster.Endpoints, ","), "127.0.0.1",
			"localhost"), ",")
	}
	submission := Submission{
		ID: "a", Plan: s.plan, Sites: []string{"renamed"}, Step: Step{Action: ActionResume}, ReplacePlan: true,
	}
	refusals := s.state.ReviewSubmission(s.now, submission, map[string]Observation{"renamed": s.views})
	if !strings.Contains(refusals["renamed"], "has the keyspace of site site-1") {
		t.Errorf("the refusal is %q, expected one that names the earlier site", refusals["renamed"])
	}
	// No node may have answered during the review.
	s.state, _ = s.state.Apply(Entry{Submission: &submission})
	if output := NewMachine("renamed", s.state.Term).Tick(Input{
		Now: s.now, State: s.state, Observation: s.views,
	}); len(output.Commands) > 0 || output.Decision != nil {
		t.Errorf("the second name's machine returned %+v, expected no command and no decision", output)
	}
}

func TestOnlyASeedUndoesACancel(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "cancel")
	for _, step := range []string{"pause", "resume", "resume", "rollback all"} {
		s.runSteps(step)
		s.runFor(time.Second)
		if s.source.control.IsRegistered() {
			t.Fatalf("after %s the source waits for the orchestrator again", step)
		}
	}
	s.changePlan("front").Target.Name, s.target.Name = "next", "next"
	s.target.eraseDisks()
	s.runFor(time.Second)
	s.runSteps("resume")
	s.runUntil("the next migration's plan registers the source", s.source.control.IsRegistered)
}
