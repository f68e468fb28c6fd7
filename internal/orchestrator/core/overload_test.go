package core

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// startLaggingSource returns a site in sync mode whose source applies changes 2 s late. The clients of backlogged wait
// for admission, and the mean rate of the writes has changed by rateFactor.
func startLaggingSource(t *testing.T, backlogged Role, rateFactor float64) *simulation {
	s := startSyncModeWithSourceClients(t)
	const rate = 1 << 20
	s.target.modifyStatus = func(status *replication.Status) { status.Retention.ChangeBytesPerSecond = rate }
	s.runFor(5 * time.Second)
	s.target.modifyStatus = func(status *replication.Status) {
		status.Lag, status.Retention.ChangeBytesPerSecond = 2*time.Second, int64(rate*rateFactor)
		if backlogged == RoleTarget {
			status.QueueDelay = time.Second
		}
	}
	if backlogged == RoleSource {
		s.source.modifyStatus = func(status *replication.Status) { status.QueueDelay = time.Second }
	}
	return s
}

func TestLoadAloneDetachesNoSource(t *testing.T) {
	for name, test := range map[string]struct {
		backlogged  Role
		rateFactor  float64
		sourceDelay time.Duration
		expected    string
	}{
		"more writes on the target":       {RoleTarget, 1.1, 0, "attach promote"},
		"more writes through the source":  {RoleSource, 1.1, 0, "attach promote"},
		"reads saturate the source":       {RoleSource, 1, 80 * time.Millisecond, "attach promote"},
		"the source's disks are slow":     {RoleSource, 1, 0, "attach promote detach"},
		"the link has lost bandwidth":     {RoleTarget, 0.9, 0, "attach promote detach"},
		"the source lags without a queue": {RoleGateway, 1.1, 80 * time.Millisecond, "attach promote detach"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startLaggingSource(t, test.backlogged, test.rateFactor)
			s.source.pollDelay = test.sourceDelay
			s.runFor(2 * time.Second)
			s.expectTransitions(test.expected)
			if test.expected == "attach promote" {
				s.runFor(2 * overloadStallTimeout)
				s.expectTransitions(test.expected)
			}
		})
	}
}

func TestLateConfirmationsInAnOverloadForceNoRollback(t *testing.T) {
	s := startLaggingSource(t, RoleSource, 1.1)
	s.source.losesConfirms, s.target.losesConfirms = true, true
	s.runFor(10 * time.Second)
	s.expectTransitions("attach promote")
}

func TestSourceThatStopsApplyingInAnOverloadIsDetached(t *testing.T) {
	s := startLaggingSource(t, RoleTarget, 1.1)
	s.runFor(5 * time.Second)
	s.mirrorStalled = true
	s.expectWritesResume(extendedStallTimeout + StallTimeout)
	s.expectTransitions("attach promote detach")
}

func TestSourceThatStaysSlowAfterABurstIsDetached(t *testing.T) {
	s := startLaggingSource(t, RoleTarget, 1.1)
	s.runFor(5 * time.Second)
	modifyBurstStatus := s.target.modifyStatus
	s.target.modifyStatus = func(status *replication.Status) {
		modifyBurstStatus(status)
		status.Retention.ChangeBytesPerSecond /= 2
	}
	s.runFor(loadEvidenceHoldTime - time.Second)
	s.expectTransitions("attach promote")
	s.runFor(3 * time.Second)
	s.expectTransitions("attach promote detach")
}

// An overload can lower the rate of changes too.
func TestBusyTargetKeepsAnOverloadAttributedToTheLoad(t *testing.T) {
	s := startLaggingSource(t, RoleTarget, 1.1)
	s.runFor(time.Second)
	modifyBurstStatus := s.target.modifyStatus
	s.target.modifyStatus = func(status *replication.Status) {
		modifyBurstStatus(status)
		status.Retention.ChangeBytesPerSecond /= 2
	}
	s.target.pollDelay = 80 * time.Millisecond
	s.runFor(3 * loadEvidenceHoldTime)
	s.expectTransitions("attach promote")
}

func TestPromoteWaitsOutAnOverload(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.refusesPromote, s.target.pollDelay = true, retransmissionDelay
	id := s.submitStep("promote")
	s.runFor(3 * extendedStallTimeout)
	s.source.refusesPromote = false
	s.expectOutcome(id, OutcomeDone)
	s.expectTransitions("attach promote")
}

// The mean rate has reached the source's capacity before any client waits.
func TestKnownIssueGradualOverloadDetachesTheSource(t *testing.T) {
	s := startLaggingSource(t, RoleTarget, 1.01)
	s.runFor(2 * time.Second)
	testsupport.ExpectFailure(t, "bug-burst-detaches-source", slices.Contains(s.listTransitions(), "detach"),
		"the source was detached")
}
