package core

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func hasAlert(status SiteStatus, kind AlertKind) bool {
	return slices.ContainsFunc(status.Alerts, func(alert Alert) bool { return alert.Kind == kind })
}

func TestInitIsRefusedAfterAStepOfTheNextMigration(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	s.source.eraseDisks()
	s.target.eraseDisks()
	s.runFor(time.Second)
	view := s.getOrchestratorView()
	view.Orchestration.Record = s.getRecord().newSuccessor()
	if err := CheckInit(s.Site, s.views, view); err == nil || !strings.Contains(err.Error(), "recorded epoch 4") {
		t.Errorf("CheckInit returned %v, expected a refusal that names epoch 4", err)
	}
	view.Orchestration.Record = Record{}
	if err := CheckInit(s.Site, s.views, view); err != nil {
		t.Errorf("CheckInit of a new site returned %v", err)
	}
}

func TestLossOfTheLastCopyRaisesAnAlert(t *testing.T) {
	for _, steps := range [][]string{nil, {"seed"}, {"run"}, {"run --retire"}} {
		s := newSimulation(t, 1)
		s.runSteps(steps...)
		s.source.down = s.describeSite().IsRetired
		if !s.source.down {
			s.source.eraseDisks()
		}
		s.target.eraseDisks()
		s.runFor(3 * time.Second)
		if status, expected := s.describeSite(), steps != nil; hasAlert(status, AlertUnverified) != expected {
			t.Errorf("after %q the alerts are %+v; expected unproven: %t", steps, status.Alerts, expected)
		}
	}
}

func TestStatusOfARecreatedSiteIgnoresItsEarlierName(t *testing.T) {
	s := newSimulation(t, 1)
	initial := s.source.control
	s.runSteps("run")
	s.frozen = true
	s.source.eraseDisks()
	s.target.eraseDisks()
	s.source.control = initial
	s.source.control.Link.Keyspace++
	s.pollNodes(s.now, 0, true)
	renamed := s.Site
	renamed.Name = "recreated"
	status := DescribeSite(renamed, s.plan.Settings, s.views, s.getOrchestratorView())
	if status.Primary != s.source.Name || status.WritesBlocked != "" || !hasAlert(status, AlertPlanDiffers) {
		t.Errorf("primary is %q, blocked by %q, with alerts %+v; expected a working source and plan_differs",
			status.Primary, status.WritesBlocked, status.Alerts)
	}
}

func (s *simulation) resumeRenamedSite() {
	s.plan.Sites = slices.Clone(s.plan.Sites)
	s.plan.Sites[0].Name, s.Name = "renamed", "renamed"
	s.runSteps("resume")
}

func TestInitIsAllowedAfterAResumeUnderANewName(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.source.eraseDisks()
	s.target.eraseDisks()
	s.runFor(time.Second)
	if CheckInit(s.Site, s.views, s.getOrchestratorView()) == nil {
		t.Error("CheckInit under the original name returned nil, expected a refusal")
	}
	s.resumeRenamedSite()
	s.runFor(time.Second)
	if err := CheckInit(s.Site, s.views, s.getOrchestratorView()); err != nil {
		t.Errorf("CheckInit under the new name returned %v, expected nil", err)
	}
}
