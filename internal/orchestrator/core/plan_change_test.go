package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestStandaloneOverrideRefusesATargetThatRetiredAsAnAsyncStandby(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	control := &s.target.control
	control.Phase, control.LaterEpoch = replication.PhaseFenced, 8
	control.Configuration = replication.Configuration{Epoch: 7, Primary: s.source.Name, Mode: replication.ModeAsync}
	s.source.down = true
	s.pollNodes(s.now, time.Second, true)
	if _, err := s.overrideStandalone(s.target.Name, ""); err == nil ||
		!strings.Contains(err.Error(), "another migration") {
		t.Errorf("the override returned %v, expected a refusal that names the other migration", err)
	}
}

func TestPauseDuringARefusedStepKeepsTheRetiredClusters(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	expected, nextPlan := s.state.Sites[s.Name], newTestPlan(1)
	planned := &nextPlan.Sites[0]
	planned.Source, planned.Target = planned.Target, s.newSpareCluster().Cluster
	planned.Target.Name = "third"
	s.state, _ = s.state.Apply(Entry{
		Submission: &Submission{ID: "a", Plan: nextPlan, Sites: []string{s.Name}, Step: Step{Action: ActionRun}},
	})
	s.state, _ = s.state.Apply(Entry{
		Submission: &Submission{ID: "b", Plan: s.plan, Sites: []string{s.Name}, Step: Step{Action: ActionPause}},
	})
	s.state, _ = s.state.Apply(Entry{Decision: &Decision{
		Term: s.state.Term, Site: s.Name, Version: s.state.Sites[s.Name].Version, Record: s.getRecord(),
		Outcome: OutcomeRefused,
	}})
	if site := s.state.Sites[s.Name]; expected.hasOtherEndpoints(site.Site) || !site.Paused {
		t.Errorf("the site has plan %+v and paused=%t, expected the plan of the retire and a pause", site.Site,
			site.Paused)
	}
}

func TestRenameDuringAMigrationNeedsANodeThatAnswers(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	renamed := newTestPlan(1)
	renamed.Sites[0].Name = "renamed"
	submission := Submission{
		ID: "a", Plan: renamed, Sites: []string{"renamed"}, Step: Step{Action: ActionResume}, ReplacePlan: true,
	}
	if reason := s.state.ReviewSubmission(s.now, submission,
		map[string]Observation{"renamed": {}})["renamed"]; !strings.Contains(reason, "certificates") {
		t.Errorf("without statuses the refusal is %q, expected one that names the certificates", reason)
	}
	if reason := s.state.ReviewSubmission(s.now, submission,
		map[string]Observation{"renamed": s.views})["renamed"]; reason != "" {
		t.Errorf("with statuses the refusal is %q, expected none", reason)
	}
}
