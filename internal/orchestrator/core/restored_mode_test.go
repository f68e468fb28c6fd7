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

func TestRestoredLogLearnsThePlannedModeFromTheClusters(t *testing.T) {
	for _, step := range []string{"resume", "move billing"} {
		for _, expected := range []replication.Mode{replication.ModeSync, replication.ModeAsync} {
			s := newSimulation(t, 1)
			s.plan.AsyncReverseMirror = true
			s.runSteps("run")
			backup := s.state
			s.source.down = true
			s.runFor(5 * time.Second)
			s.plan.AsyncReverseMirror = expected == replication.ModeAsync
			s.runSteps(step)
			// The second restore meets the step summary of the first one's reconciliation.
			for range 2 {
				s.runFor(time.Second)
				s.restoreLog(backup)
			}
			s.source.down = false
			s.runFor(10 * time.Second)
			if mode := s.getRecord().Transition.To.Mode; mode != expected {
				t.Errorf("mode = %s after %s, expected %s", mode, step, expected)
			}
		}
	}
}
