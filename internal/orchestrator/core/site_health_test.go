package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func requireHealth(t *testing.T, status SiteStatus, level HealthLevel, reason string) {
	t.Helper()
	if status.Health.Level != level || !strings.Contains(status.Health.Reason, reason) {
		t.Fatalf("the health is %+v, expected %s and %q; the alerts are %+v", status.Health, level, reason,
			status.Alerts)
	}
}

func TestHealthIsTheWorstProblem(t *testing.T) {
	s := newSimulation(t, 1)
	s.target.deadNodeCount = 2
	s.runFor(time.Second)
	requireHealth(t, s.describeSite(), HealthOK, "") // The site does not need its target yet.
	s.target.deadNodeCount = 0
	s.runSteps("seed")
	requireHealth(t, s.describeSite(), HealthOK, "")
	requireHealth(t, DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{}), HealthOutage,
		"without an orchestrator")
	s.source.deadNodeCount = 2
	s.runFor(time.Second)
	requireHealth(t, s.describeSite(), HealthWarning, "cluster old has 3 of 5 nodes ready")
	s.target.deadNodeCount = 3
	s.runFor(time.Second)
	requireHealth(t, s.describeSite(), HealthAlert, string(AlertMirrorUnknown))
	s.source.deadNodeCount = 3
	s.runFor(time.Second)
	requireHealth(t, s.describeSite(), HealthOutage, "writes are blocked")
}

func TestFullOrchestratorDisksQualifyTheRollback(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "promote")
	s.runFor(time.Second)
	view := s.getOrchestratorView()
	view.FullDiskReplicas = []string{"o1", "o2", "o3"}
	status := DescribeSite(s.Site, s.plan.Settings, s.views, view)
	if status.Rollback != RollbackAvailable || !strings.Contains(status.RollbackWarning, "reserve") {
		t.Errorf("with reserves the rollback is %s with the warning %q", status.Rollback, status.RollbackWarning)
	}
	view.LacksLogSpace = true
	status = DescribeSite(s.Site, s.plan.Settings, s.views, view)
	if status.Rollback != RollbackUnavailable {
		t.Errorf("the rollback is %s, although no replica can log it", status.Rollback)
	}
	requireHealth(t, status, HealthOutage, "no space")
}

func TestClientsOfASilentClusterAreUnknown(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	if group := s.describeSite().Groups[0]; group.IsPartial() {
		t.Fatalf("every node answers, but the group is %+v", group)
	}
	s.source.hidden = true
	s.runFor(time.Second)
	if group := s.describeSite().Groups[0]; !group.IsSourceCountPartial || group.IsTargetCountPartial {
		t.Fatalf("only the source is silent, but the group is %+v", group)
	}
}

func TestLastRecoveryHasATimeAndEndsWithACancel(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "promote")
	s.target.down = true
	s.runFor(5 * time.Second)
	s.runSteps("pause")
	status := s.describeSite()
	age := s.now.Sub(time.Unix(status.Orchestration.LastRecoveryUnixSeconds, 0))
	if age < 0 || age > 7*time.Second || !strings.Contains(status.StepWarning, "undone") {
		t.Fatalf("the recovery %q is %s old, and the step's warning after a pause is %q",
			status.Orchestration.DescribeLastRecovery(), age, status.StepWarning)
	}
	s.runSteps("cancel")
	if text := s.describeSite().Orchestration.DescribeLastRecovery(); text != "" {
		t.Fatalf("the last recovery after a cancel is %q", text)
	}
}

func TestQueuedSiteHasNothingToUndo(t *testing.T) {
	s := startRollout(t, 2, Rollout{WaveSizes: []int{1}, Concurrency: 1})
	s.waitUntilSeeding(0)
	queued := s.sites[1]
	status := DescribeSite(queued.Site, s.plan.Settings, queued.views,
		OrchestratorView{HasLeader: true, Orchestration: s.state.Sites[queued.Name].DescribeOrchestration(Progress{})})
	if status.Rollback != RollbackUnnecessary {
		t.Fatalf("the rollback of a queued site is %s: %s", status.Rollback, status.RollbackBlocked)
	}
}

func TestRetiredNodesWithoutAnyGatewayRaiseAnAlert(t *testing.T) {
	s := newForwardingSimulation(t, func(*replication.Status) {})
	s.runSteps("run --retire")
	site := s.plan.Sites[0]
	describe := func(gateway NodeView) SiteStatus {
		s.runFor(time.Second)
		gateway.Address = site.Bridges[0].Gateway
		observation := Observation{s.views[RoleSource], s.views[RoleTarget], {gateway}}
		return DescribeSite(site, s.plan.Settings, observation, s.getOrchestratorView())
	}
	requireHealth(t, describe(NodeView{Status: &replication.Status{Node: site.Bridges[0].Name, Serving: true}}),
		HealthOK, "")
	requireHealth(t, describe(NodeView{}), HealthAlert, string(AlertGatewayDown))
	s.source.down = true // The manual now allows stopping the bridges.
	requireHealth(t, describe(NodeView{}), HealthWarning, "does not answer")
}

func TestMoveCountsNoSessionOfAGatewayAsAClient(t *testing.T) {
	s := newForwardingSimulation(t, func(*replication.Status) {})
	s.groupSizes[kv.GatewayGroup] = 16
	s.runSteps("seed")
	id := s.submitStep("move " + kv.GatewayGroup)
	s.runUntil("the move reports its progress", func() bool { return s.progress.Unit == UnitClients })
	if s.progress.Total != 0 {
		t.Errorf("the move counts %d clients, expected 0", s.progress.Total)
	}
	s.expectOutcome(id, OutcomeDone)
}

func TestPutsThatFullDisksRefuseAreAnOutage(t *testing.T) {
	for lastFullNode, expected := range map[string]HealthLevel{"n1": HealthAlert, "n3": HealthOutage} {
		s := newSimulation(t, 1)
		s.source.modifyStatus = func(status *replication.Status) {
			status.IsDiskFull, status.DatabaseBytes, status.MaxDatabaseBytes = status.Node <= lastFullNode, 0, 1
		}
		requireHealth(t, s.describeSite(), expected, "")
	}
}

func TestLostReplicaIsAWarningDuringAMigration(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	view := s.getOrchestratorView()
	view.LostReplicaCount = 1
	requireHealth(t, DescribeSite(s.Site, s.plan.Settings, s.views, view), HealthWarning, "replicas")
}
