package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// restartQuorum makes the cluster unverified, with the first changeCount changes of its log.
func (c *fakeCluster) restartQuorum(changeCount int) {
	c.log = c.log[:changeCount]
	c.control.Restart = replication.Restart{ID: 1, Position: replication.Position{
		Sequence: replication.Sequence(changeCount), Revision: kv.Revision(changeCount + 1),
	}}
}

func TestRestartedOrchestratorNeedsOnlyAnEmptyMajorityOfAnUnusedTarget(t *testing.T) {
	for name, test := range map[string]struct {
		deadNodeCount, lostChangeCount int
		isOneNodeSeeded, isResumed     bool
	}{
		"a minority is down":  {deadNodeCount: 2, isResumed: true},
		"a majority is down":  {deadNodeCount: 3},
		"one node has a seed": {deadNodeCount: 1, isOneNodeSeeded: true},
		"the source reverted": {deadNodeCount: 1, lostChangeCount: 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("resume")
			s.runFor(10 * time.Second)
			s.source.restartQuorum(len(s.source.log) - test.lostChangeCount)
			clear(s.acknowledged)
			s.target.deadNodeCount, s.views = test.deadNodeCount, Observation{}
			s.target.modifyStatus = func(status *replication.Status) {
				status.Recovering, status.IsLeader, status.Leader = true, false, ""
				status.WasVacantAtStart = !test.isOneNodeSeeded || status.Node != "n2"
			}
			s.restoreLog(s.state)
			s.runFor(5 * time.Second)
			if isResumed := s.source.control.IsUsable(); isResumed != test.isResumed {
				t.Errorf("the source has resumed: %t, expected %t", isResumed, test.isResumed)
			}
		})
	}
}

func TestRenamedSiteKeepsItsWatermark(t *testing.T) {
	for lostChangeCount, expected := range map[int]replication.Phase{
		0: replication.PhaseReady, 100: replication.PhaseFenced,
	} {
		s := newSimulation(t, 1)
		s.runSteps("resume")
		s.runFor(10 * time.Second)
		s.source.restartQuorum(len(s.source.log) - lostChangeCount)
		clear(s.acknowledged)
		s.views = Observation{}
		s.resumeRenamedSite()
		s.runFor(5 * time.Second)
		if control := s.source.control; control.Phase != expected || control.IsUsable() != (lostChangeCount == 0) {
			t.Errorf("after losing %d changes the source is %s with restart %d, expected %s", lostChangeCount,
				control.Phase, control.Restart.ID, expected)
		}
	}
}
