package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestRestoredPlanKeepsTheModeAcrossASourceFailure(t *testing.T) {
	for _, expected := range []replication.Mode{replication.ModeSync, replication.ModeAsync} {
		s := newSimulation(t, 1)
		s.plan.AsyncReverseMirror = true
		s.runSteps("seed")
		backup := s.state
		s.plan.AsyncReverseMirror = expected == replication.ModeAsync
		s.runSteps("run")
		s.restoreLog(backup)
		s.runFor(time.Second)
		s.source.eraseDisks()
		s.runFor(20 * time.Second)
		if mode := s.getRecord().Transition.To.Mode; mode != expected {
			t.Errorf("mode = %s, expected %s", mode, expected)
		}
	}
}
