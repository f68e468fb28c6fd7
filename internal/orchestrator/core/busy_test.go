package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// retransmissionDelay is what one lost packet costs a poll.
const retransmissionDelay = 200 * time.Millisecond

// congestLink delays the target's statuses, and lets no change or Confirm through in time. The bridges still answer
// pings.
func (s *simulation) congestLink(pollDelay time.Duration) {
	s.target.pollDelay, s.mirrorStalled, s.source.losesConfirms, s.target.losesConfirms = pollDelay, true, true, true
}

func TestBusyTargetCausesNoRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(*simulation)
		duration time.Duration
	}{
		"confirmations are late": {func(s *simulation) {
			s.target.pollDelay, s.mirrorStalled = retransmissionDelay, true
		}, 20 * time.Second},
		"probes are lost": {func(s *simulation) { s.congestLink(retransmissionDelay) }, 20 * time.Second},
		"both are slightly late": {func(s *simulation) {
			s.target.pollDelay, s.linkDown = overloadDelay-1, true
		}, 1100 * time.Millisecond},
		"pings are very late": {func(s *simulation) {
			s.target.pollDelay, s.linkDown = time.Second, true
		}, 3 * time.Second},
		"statuses are stale": {func(s *simulation) {
			s.congestLink(time.Second)
			for range 4 {
				s.target.hidden = true
				s.runFor(2 * time.Second)
				s.target.hidden = false
				s.runFor(200 * time.Millisecond)
			}
		}, 0},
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
			s.mirrorStalled, s.linkDown, s.source.losesConfirms, s.target.losesConfirms = false, false, false, false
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
		"target destroyed": {func(s *simulation) {
			s.target.pollDelay, s.target.down = retransmissionDelay, true
		}, "forced_rollback"},
		"source lost": {func(s *simulation) {
			s.target.pollDelay, s.source.down = retransmissionDelay, true
		}, "detach"},
		"link lost": {func(s *simulation) {
			s.target.pollDelay, s.linkDown = retransmissionDelay, true
		}, "forced_rollback"},
		"source too slow": {func(s *simulation) { s.mirrorStalled = true }, "detach"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSyncModeWithSourceClients(t)
			s.source.pollDelay = retransmissionDelay
			test.inject(s)
			s.expectWritesResume(writeGapLimit)
			if transitions := strings.Join(s.listTransitions(), " "); !strings.HasPrefix(transitions,
				"attach promote "+test.expected) {
				t.Fatalf("transitions are %q, expected %s after the promote", transitions, test.expected)
			}
		})
	}
}

func TestOverloadHidesALostLinkOnlyForALimitedTime(t *testing.T) {
	s := startSyncModeWithSourceClients(t)
	s.congestLink(retransmissionDelay)
	s.expectWritesResume(overloadStallTimeout + time.Second)
	s.expectTransitions("attach promote forced_rollback")
}
