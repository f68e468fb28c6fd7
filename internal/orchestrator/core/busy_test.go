package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// retransmissionDelay is what one lost packet costs a poll.
const retransmissionDelay = 200 * time.Millisecond

func TestBusyTargetCausesNoRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(*simulation)
		duration time.Duration
	}{
		"confirmations are late": {func(s *simulation) { s.target.pollDelay, s.mirrorStalled = retransmissionDelay, true }, 1600 * time.Millisecond},
		"probes are lost":        {func(s *simulation) { s.target.pollDelay, s.linkDown = retransmissionDelay, true }, 1300 * time.Millisecond},
		"the leader misses acknowledgements": {func(s *simulation) {
			s.target.modifyStatus = func(status *replication.Status) {
				if status.IsLeader {
					status.Lag = time.Minute
				}
			}
		}, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSyncModeWithSourceClients(t)
			test.inject(s)
			s.runFor(test.duration)
			s.mirrorStalled, s.linkDown = false, false
			s.runFor(5 * time.Second)
			s.expectTransitions("attach promote")
		})
	}
}

func TestFailureOfABusySiteIsStillRecoveredInTime(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(*simulation)
		expected string
	}{
		"target destroyed": {func(s *simulation) { s.target.pollDelay, s.target.down = time.Second, true }, "forced_rollback"},
		"source lost":      {func(s *simulation) { s.target.pollDelay, s.source.down = time.Second, true }, "detach"},
		"source too slow":  {func(s *simulation) { s.mirrorStalled = true }, "detach"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSyncModeWithSourceClients(t)
			s.source.pollDelay = time.Second
			test.inject(s)
			s.expectWritesResume(writeGapLimit)
			if transitions := strings.Join(s.listTransitions(), " "); !strings.HasPrefix(transitions, "attach promote "+test.expected) {
				t.Fatalf("transitions are %q, expected %s after the promote", transitions, test.expected)
			}
		})
	}
}
