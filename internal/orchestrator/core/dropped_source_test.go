package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// dropSource submits a resume whose plan has no source, as the leader's handler does.
func (s *simulation) dropSource(t *testing.T) {
	t.Helper()
	dropped := newTestPlan(1)
	dropped.Sites[0].Source, dropped.Sites[0].Bridges = plan.Cluster{}, nil
	submission, err := s.state.RestoreSources(Submission{
		ID: "drop", Plan: dropped, Sites: []string{s.Name}, Step: Step{Action: ActionResume},
	})
	if err == nil {
		s.state, err = s.state.Apply(Entry{Submission: &submission})
	}
	if err != nil {
		t.Fatal(err)
	}
}

// restoreBackup makes the cluster a new instance that is the standalone primary of epoch.
func (c *fakeCluster) restoreBackup(epoch replication.Epoch) {
	c.control = replication.Control{
		Phase: replication.PhaseReady, Link: replication.Link{Keyspace: c.control.Link.Keyspace},
		Configuration: replication.Configuration{Epoch: epoch, Primary: c.Name, Mode: replication.ModeStandalone},
		Restore:       replication.RestoreRecord{UnixMicroseconds: 1},
	}
	c.log, c.instance = nil, c.instance+10
}

func (s *simulation) expectTargetIsPrimary(t *testing.T, epoch replication.Epoch) {
	t.Helper()
	expected := replication.Configuration{Epoch: epoch, Primary: s.target.Name, Mode: replication.ModeStandalone}
	if decided := s.getRecord().Transition.To; decided != expected || !s.target.control.IsPrimary(s.target.Name) {
		t.Fatalf("the decided configuration is %+v and the target is %s, expected %+v and ready", decided,
			s.target.control.Phase, expected)
	}
}

func TestRestoreAtTheAddressesOfADroppedSourceIsIgnored(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	s.dropSource(t)
	s.source.restoreBackup(200)
	s.runFor(5 * time.Second)
	s.expectTargetIsPrimary(t, 4)

	s.restoreLog(s.state)
	s.runFor(5 * time.Second)
	s.expectTargetIsPrimary(t, 4)

	s.target.restoreBackup(100)
	s.runFor(5 * time.Second)
	s.expectTargetIsPrimary(t, 100)
}

func TestRestoreOfASourceThatThePlanNamesAgainIsReconciled(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	s.dropSource(t)
	s.runSteps("resume")
	s.source.restoreBackup(200)
	s.runFor(5 * time.Second)
	if decided := s.getRecord().Transition.To; decided != s.source.control.Configuration {
		t.Errorf("the decided configuration is %+v, expected that of the restored source", decided)
	}
}

func TestOldDisksOfADroppedSourceAreFenced(t *testing.T) {
	s := newSimulation(t, 1)
	backup := s.source.control
	s.runSteps("run --retire")
	s.dropSource(t)
	s.source.control, s.source.log = backup, nil
	s.runFor(replication.StandaloneResumeDelay)
	if control := s.source.control; control.Phase != replication.PhaseFenced || control.LaterEpoch != 4 {
		t.Errorf("the source is %s with later epoch %d, expected fenced with 4", control.Phase, control.LaterEpoch)
	}
}

func TestStatusWithoutASourceDescribesALoss(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	s.dropSource(t)
	s.runFor(5 * time.Second)
	expectAlerts := func(view OrchestratorView, expected string) {
		t.Helper()
		site, views := s.Site, s.views
		site.Source, site.Bridges, views[RoleSource] = plan.Cluster{}, nil, nil
		if alerts := fmt.Sprint(DescribeSite(site, s.plan.Settings, views, view).Alerts); !strings.Contains(alerts,
			expected) {
			t.Errorf("the alerts are %s, expected %q", alerts, expected)
		}
	}
	expectAlerts(s.getOrchestratorView(), "[]")

	s.target.restartQuorum(len(s.target.log) - 100)
	s.runFor(time.Second)
	s.target.control.Link.State = replication.LinkNone // Unlike the fake, a node breaks only a link that exists.
	s.pollNodes(s.now, 0, true)
	expectAlerts(s.getOrchestratorView(), "lacks changes that were acknowledged up to revision")
	expectAlerts(OrchestratorView{HasLeader: true}, "because it lacks acknowledged writes start the nodes on their "+
		"latest disks; or use a plan with the source and the bridges, with which cutover status")

	s.target.eraseDisks()
	s.runFor(time.Second)
	expectAlerts(s.getOrchestratorView(), "cluster new has lost the keyspace check --data-dir")
}
