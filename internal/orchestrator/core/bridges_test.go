package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func (s *simulation) reportBridges(cluster *fakeCluster, names ...string) {
	list := &replication.BridgeList{}
	for _, name := range names {
		list.Reports = append(list.Reports, replication.BridgeReport{Name: name})
	}
	cluster.modifyStatus = func(status *replication.Status) { status.Bridges = list }
	s.runFor(time.Second)
}

func TestPreflightFailsUnlessABridgePollsEachCluster(t *testing.T) {
	s := newSimulation(t, 1)
	s.reportBridges(s.source, s.Bridges[0].Name)
	s.reportBridges(s.target)
	if report := RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionSeed}); !report.HasFailed() {
		t.Fatalf("no check failed: %+v", report.Checks)
	}
	s.expectOutcome(s.submitStep("run"), OutcomeRefused, "no bridge has polled cluster new")
	s.reportBridges(s.target, "") // A bridge of v0.3.0 has no name.
	s.runSteps("run")
	requireHealth(t, s.describeSite(), HealthOK, "")

	s.reportBridges(s.source, "other")
	s.reportBridges(s.target, "other")
	requireHealth(t, s.describeSite(), HealthWarning, s.Bridges[0].Name+" is stopped")
}

func TestStatusTakesARestoredTargetThatTheSiteUses(t *testing.T) {
	for _, steps := range [][]string{nil, {"seed"}} {
		s := newSimulation(t, 1)
		s.runSteps(steps...)
		s.source.down = true
		s.target.loadBackup(replication.Link{Keyspace: 8})
		s.runFor(time.Second)
		pinned, mispinned, served := s.Site, s.Site, s.views
		pinned.Keyspace, mispinned.Keyspace = 8, 9
		control := &replication.Control{Link: replication.Link{Keyspace: 8}}
		served[RoleGateway] = []NodeView{{Status: &replication.Status{Serving: true, Site: control}}}
		view := s.getOrchestratorView()
		for _, status := range []SiteStatus{
			DescribeSite(pinned, s.plan.Settings, s.views, view), DescribeSite(s.Site, s.plan.Settings, served, view),
		} {
			if status.WritesBlocked != "" || status.Primary != s.target.Name || status.Keyspace != 8 {
				t.Errorf("after %q the status is %+v, expected the target as the primary", steps, status)
			}
		}
		if reason := DescribeSite(mispinned, s.plan.Settings, served, view).WritesBlocked; !strings.Contains(reason,
			"was restored") {
			t.Errorf("after %q and with another pin, the writes are blocked by %q", steps, reason)
		}
	}
}

func TestStatusOfEtcdNamesWhatTheOperatorMustDo(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.modifyStatus = func(status *replication.Status) {
		status.Adapter.LacksUsableID, status.Adapter.LacksCounts = true, true
	}
	if status := s.describeSite(); status.Next != commandInit || !status.Source.LacksCounts {
		t.Errorf("without an id and counts the status is %+v", status)
	}
	s.source.modifyStatus = nil
	s.runFor(time.Second)
	s.runSteps("seed")
	s.source.down = true
	s.runFor(time.Second)
	f := newObservedStatus(s.Site, s.plan.Settings, s.views, s.getOrchestratorView())
	f.capabilities.TracksHistory = false
	if next := f.suggestCommand(nil); !strings.Contains(next, "Losing a cluster") {
		t.Errorf("without the async primary the next command is %q", next)
	}
}

func TestFileThatSeveralProcessesReportHasOneWarning(t *testing.T) {
	var certificates []replication.Certificate
	for _, process := range []string{"second", "", "first", "second"} {
		certificates = append(certificates, replication.Certificate{Name: "of file tls.crt", Process: process})
	}
	if warnings := ListExpiring(certificates, time.Now(), 0); len(warnings) != 1 ||
		!strings.Contains(warnings[0], "Z on first, second; next") {
		t.Errorf("the warnings are %q, expected one that names both processes", warnings)
	}
}

func TestStatusWithThePlanOfAnotherMigrationAdvisesOnlyTheRunningPlan(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "promote")
	earlier := s.Site
	earlier.Source.Name, earlier.Target = "first", s.Source
	status := DescribeSite(earlier, s.plan.Settings, Observation{RoleTarget: s.views[RoleSource]},
		s.getOrchestratorView())
	hasAlert := slices.ContainsFunc(status.Alerts, func(alert Alert) bool { return alert.Kind == AlertPlanDiffers })
	if !hasAlert || !strings.HasPrefix(status.Next, "use the running plan") {
		t.Errorf("the alerts are %+v, and the next command is %q", status.Alerts, status.Next)
	}
}
