package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestRunningVerificationOutlastsAShortLag(t *testing.T) {
	for lag, expected := range map[time.Duration]Outcome{5 * time.Second: OutcomeDone, time.Minute: OutcomeRefused} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		id := s.submitStep("verify")
		s.runUntil("the verification has begun", func() bool {
			running := s.machines[s.Name].verification
			return running != nil && running.verdict == nil
		})
		s.source.modifyStatus = func(status *replication.Status) { status.Lag = lag }
		s.expectOutcome(id, expected)
	}
}
