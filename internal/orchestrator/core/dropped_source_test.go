package core

import (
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
