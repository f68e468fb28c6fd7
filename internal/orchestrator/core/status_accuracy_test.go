package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func hasAlertKind(status SiteStatus, kind AlertKind) bool {
	return slices.ContainsFunc(status.Alerts, func(alert Alert) bool { return alert.Kind == kind })
}

func TestStatusAfterAForcedRollback(t *testing.T) {
	for _, steps := range [][]string{{"seed", "promote"}, {"run"}, {"seed", "promote", "move routing"}} {
		s := newSimulation(t, 1)
		s.runSteps(steps...)
		if status := s.describeSite(); status.StepWarning != "" || status.Rollback != RollbackAvailable {
			t.Fatalf("%v: status is %+v, expected an available rollback and no warning", steps, status)
		}
		s.target.deadNodeCount = 3
		s.runFor(5 * time.Second)
		status := s.describeSite()
		if status.Link != Unknown || status.Lag != nil || !hasAlertKind(status, AlertMirrorUnknown) {
			t.Errorf("%v: the link is %s with the alerts %v, expected an unknown mirror", steps, status.Link,
				status.Alerts)
		}
		if status.Target.Phase != "no quorum" || status.Rollback != RollbackUnnecessary ||
			!strings.HasPrefix(status.StepWarning, "undone") {
			t.Errorf("%v: the target is %s, the rollback %s and the step warning %q", steps, status.Target.Phase,
				status.Rollback, status.StepWarning)
		}
		s.expectOutcome(s.submitStep("rollback all"), OutcomeDone, "already done")
	}
}

func TestFencedStandbyIsNotFollowing(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.target.control.Phase = replication.PhaseFenced
	if status := s.describeSite(); status.Link != "broken" || status.IsMirroring {
		t.Errorf("the link is %s, expected broken", status.Link)
	}
}

func TestWritesAreBlockedWithoutAQuorumOfWorkingDisks(t *testing.T) {
	for _, test := range []struct {
		fullNodes              string
		deadCount, hiddenCount int
		isBlocked              bool
	}{{"n0 n1", 0, 0, false}, {"n0 n1 n2", 0, 0, true}, {"n0 n1", 1, 0, true}, {"n0 n1", 0, 1, false}} {
		s := newSimulation(t, 1)
		s.source.deadNodeCount, s.source.hiddenNodeCount = test.deadCount, test.hiddenCount
		s.source.modifyStatus = func(status *replication.Status) {
			if strings.Contains(test.fullNodes, status.Node) {
				status.IsDiskFull, status.LogWriteAge = true, 5*time.Second
			}
		}
		if reason := s.describeSite().WritesBlocked; (reason != "") != test.isBlocked {
			t.Errorf("%+v: writes_blocked is %q", test, reason)
		}
	}
}

func TestNextCommandNamesTheClusterThatBlocksWrites(t *testing.T) {
	s := newAsyncSimulation(t)
	s.target.down = true
	s.runFor(2 * time.Second)
	if next := s.describeSite().Next; !strings.HasPrefix(next, "bring back cluster new") {
		t.Errorf("the next command is %q, expected it to name cluster new", next)
	}
}

func TestStatusShowsThatTheOrchestratorCannotAct(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "promote")
	s.submitStep("move billing")
	s.runFor(time.Second)
	for _, view := range []OrchestratorView{
		{}, {HasLeader: true, LogStall: &LogStall{Replica: "o1", Age: time.Minute}, FullDiskReplicas: []string{"o1"}},
	} {
		view.Orchestration = s.getOrchestratorView().Orchestration
		status := DescribeSite(s.Site, s.plan.Settings, s.views, view)
		if status.Rollback != RollbackUnavailable || !strings.HasPrefix(status.StepWarning, "stalled") ||
			hasAlertKind(status, AlertDiskFull) != view.HasLeader {
			t.Errorf("with HasLeader=%t the rollback is %s, the step warning %q and the alerts %v", view.HasLeader,
				status.Rollback, status.StepWarning, status.Alerts)
		}
	}
}

func TestReplicaWithoutALeaderAgreesWithTheCommand(t *testing.T) {
	s := newSimulation(t, 1)
	var views []OrchestratorView
	compareViews := func(views []OrchestratorView) {
		t.Helper()
		expected := DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{})
		for _, view := range views {
			actual := DescribeSite(s.Site, s.plan.Settings, s.views, view)
			if actual.Primary != expected.Primary || actual.WritesBlocked != expected.WritesBlocked ||
				!slices.Equal(actual.Alerts, expected.Alerts) {
				t.Errorf("the replica's status is %+v, expected %+v", actual, expected)
			}
		}
	}
	for _, step := range []string{"seed", "promote", "rollback all", "promote"} {
		s.runSteps(step)
		s.runFor(time.Second)
		views = append(views, OrchestratorView{Orchestration: s.getOrchestratorView().Orchestration})
		compareViews(views)
	}
	s.state, s.linkDown = State{}, true
	s.runFor(2 * time.Second)
	compareViews(views)
}

func TestRollbackIsAvailableIfItWouldEndAWaitingRun(t *testing.T) {
	s := newSimulation(t, 1)
	if state := s.describeSite().Rollback; state != RollbackUnnecessary {
		t.Errorf("rollback is %s before the run, expected unnecessary", state)
	}
	s.submitStep("run")
	s.runSteps("pause")
	if status := s.describeSite(); status.IsMigrating || status.Rollback != RollbackAvailable {
		t.Errorf("mode is %s and rollback is %s, expected standalone and available", status.Mode, status.Rollback)
	}
}
