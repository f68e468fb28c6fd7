package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func (c *fakeCluster) loadBackup(link replication.Link) {
	c.eraseDisks()
	c.control = replication.Control{
		Phase: replication.PhaseReady, Configuration: replication.Configuration{Epoch: 101, Primary: c.Name},
		Link: link, Restore: replication.RestoreRecord{UnixMicroseconds: 1},
	}
}

func TestMigratingPrimaryGetsOnlyNewAddressesAfterARestore(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.frozen = true
	s.source.Endpoints = strings.Split("a:1,b:1,c:1,d:1,e:1", ",")
	s.changePlan("front").Source.Endpoints = s.source.Endpoints
	s.pollNodes(s.now, 0, true)
	s.expectOutcome(s.submitStep("resume"), OutcomeRefused, "names other clusters")
	s.source.loadBackup(replication.Link{Keyspace: s.getRecord().Keyspace})
	s.pollNodes(s.now, 0, true)
	s.runSteps("resume")
	s.frozen = false
	s.runFor(2 * time.Second)
	if record := s.getRecord(); record.Transition.To != s.source.control.Configuration ||
		s.target.control.Phase == replication.PhaseReady {
		t.Errorf("the record has %+v and the target is %s, expected the restore's epoch and a fence",
			record.Transition.To, s.target.control.Phase)
	}
}

func TestStatusWithoutAnOrchestratorShowsARestoredTarget(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.eraseDisks()
	s.target.loadBackup(replication.Link{Keyspace: 8})
	s.runFor(time.Second)
	if status := DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{}); status.WritesBlocked != "" ||
		status.Primary != s.target.Name || status.Keyspace != 8 {
		t.Errorf("beside an empty source the status is %+v, expected the target as the primary", status)
	}
	s.source.down = true
	s.runFor(time.Second)
	if reason := DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{}).WritesBlocked; !strings.Contains(
		reason, "cluster new was restored, and accepts writes to keyspace 8") {
		t.Errorf("without the source the reason is %q, expected it to name the restore", reason)
	}
}
