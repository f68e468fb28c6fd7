package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// runBulkWrite blocks the link, as a long apply on cluster does, and reports its progress for duration.
func (s *simulation) runBulkWrite(cluster *fakeCluster, duration time.Duration) {
	end := s.now.Add(duration)
	s.linkDown, s.target.hung, s.target.writeLatency = true, true, time.Minute
	cluster.modifyStatus = func(status *replication.Status) {
		status.BulkProgressAge = max(time.Millisecond, s.now.Sub(end))
	}
	s.runFor(duration)
}

func TestBulkWriteCausesNoRecovery(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.runBulkWrite(s.target, 6*time.Second)
	s.runBulkWrite(s.source, 6*time.Second)
	s.linkDown, s.target.hung, s.target.writeLatency = false, false, 0
	s.runFor(10 * time.Second)
	s.expectTransitions("attach promote")
}

func TestStallAfterABulkWriteIsRecovered(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.runBulkWrite(s.source, 6*time.Second)
	s.target.hung, s.target.writeLatency = false, 0
	s.runFor(writeGapLimit)
	s.expectTransitions("attach promote detach")
}

func TestSeedIsRefusedIfTheStandbyCannotHoldTheDatabase(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.modifyStatus = func(status *replication.Status) { status.DatabaseBytes = 3 << 30 }
	s.target.modifyStatus = func(status *replication.Status) { status.MaxDatabaseBytes = 2 << 30 }
	s.runFor(time.Second)
	s.expectOutcome(s.submitStep("seed"), OutcomeRefused, "size limit of 5 nodes of cluster new",
		"--max-database-bytes")
	s.target.modifyStatus = func(status *replication.Status) { status.MaxDatabaseBytes = 4 << 30 }
	s.runSteps("seed")
}
