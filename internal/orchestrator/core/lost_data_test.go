package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestTargetLostBeforeItsReattachWasSeenIsRolledBack(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.source.down = true
	s.runFor(3 * time.Second)
	s.source.down = false
	s.runUntil("the reattach is sent", func() bool { return s.getRecord().Transition.Kind == replication.Reattach })
	s.frozen = true
	s.runFor(time.Second)
	if s.getRecord().Applied || s.source.control.Configuration.Mode != replication.ModeSync {
		t.Fatalf("expected the source in sync mode and the reattach unconfirmed; record: %+v", s.getRecord())
	}
	s.target.down, s.frozen = true, false
	s.runFor(4 * time.Second)
	s.expectTransitions("attach promote detach reattach forced_rollback")
	s.checkWrites()
}

func TestStandbyRestoredFromABackupIsSeededAgain(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.target.log = s.target.log[:len(s.target.log)-5]
	s.runUntil("a second seed is decided", func() bool { return s.getRecord().Seed == 2 })
	s.runSteps("run")
	s.checkWrites()
}

func TestNoRollbackToASourceRestoredFromABackup(t *testing.T) {
	s := newSimulation(t, 1)
	// The clients stay on the source, so a stall would normally end in a forced rollback.
	s.runSteps("seed", "promote")
	s.runFor(time.Second)
	s.source.log = s.source.log[:len(s.source.log)-5]
	s.runFor(500 * time.Millisecond)
	s.submitStep("rollback all")
	s.runFor(2 * time.Second)
	s.expectTransitions("attach promote detach")
	s.runSteps("rollback all")
	s.checkWrites()
}
