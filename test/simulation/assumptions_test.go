package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueTargetDestroyedAfterADetachLosesWrites(t *testing.T) {
	var isLost bool
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		syncRevision := s.checker.head
		s.source.isolated, s.target.isolated, s.source.hidden = true, true, true
		s.runUntil("the source is detached", func() bool { return s.target.committed.IsAuthoritative() })
		s.requireWrites()
		detachedRevision := s.checker.head

		s.replaceDisks(s.target, backup{})
		s.source.hidden = false
		s.requireNoWrite(15 * time.Second)
		s.requireStep(core.Step{Action: core.ActionRecover, Primary: s.source.Name, Destroyed: s.target.Name})
		s.requireWrites()
		if !s.checker.isAncestor(syncRevision, s.checker.head) {
			failf("revision %d, which was acknowledged in sync mode, is lost", syncRevision)
		}
		isLost = !s.checker.isAncestor(detachedRevision, s.checker.head)
	})
	testsupport.ExpectFailure(t, "bug-detached-target-loses-writes", isLost,
		"the writes that were acknowledged after the detach are lost")
}

// Both cases give a source that is not registered the same disks and no message. See journal/witnesses.md.
func TestKnownIssueRevertedSourceResumesAsAfterAPowerLoss(t *testing.T) {
	// resumesUnreached reports whether the source serves after its restart, while no bridge or orchestrator reaches it.
	resumesUnreached := func(steps ...core.Action) (hasResumed bool) {
		s := newSite(1, nil)
		s.allowsLoss = true
		testsupport.RequireNoError(t, s.catchViolation(func() {
			old := s.saveDisks(s.source)
			s.requireSteps(steps...)
			s.source.isolated, s.source.hidden = true, true
			s.replaceDisks(s.source, old)
			s.source.restartAll()
			s.RunFor(progressTimeout)
		}))
		return s.source.committed.IsAuthoritative()
	}
	isSecondPrimary := resumesUnreached(core.ActionRun, core.ActionRetire)
	if !resumesUnreached() {
		t.Errorf("a source without a migration does not resume; one with a migration does: %t", isSecondPrimary)
	}
	testsupport.ExpectFailure(t, "witnesses", isSecondPrimary, "the source serves beside the target")
}

func TestKnownIssueUnwitnessedRevertLosesWrites(t *testing.T) {
	s := newSite(1, nil)
	s.allowsLoss = true
	var hasResumed bool
	testsupport.RequireNoError(t, s.catchViolation(func() {
		old := s.saveDisks(s.source)
		s.source.isolated, s.source.hidden = true, true
		s.replaceDisks(s.source, old)
		hasResumed = s.restartUnreached()
	}))
	testsupport.ExpectFailure(t, "witnesses", hasResumed, "the source serves without its last writes")
}

// The bridges have seen the lost writes, but are cut off until the orchestrator has verified the source.
func TestKnownIssueOvertakenWitnessFencesLate(t *testing.T) {
	s := newSite(1, nil)
	s.allowsLoss, s.plan.RetentionBytes = true, new(int64(1<<30))
	var hasServed bool
	testsupport.RequireNoError(t, s.catchViolation(func() {
		s.requireSteps(core.ActionSeed)
		s.source.hidden, s.target.isolated = true, true
		s.replaceDisks(s.source, s.saveDisks(s.source))
		s.source.hidden, s.source.isolated = false, true
		s.source.restartAll()
		s.RunFor(progressTimeout)
		hasServed = s.source.committed.IsAuthoritative()
		s.heal()
		s.RunFor(time.Second)
	}))
	if phase := s.source.committed.Control.Phase; phase != replication.PhaseFenced {
		t.Errorf("the source is %s once the bridges reach it, expected fenced", phase)
	}
	testsupport.ExpectFailure(t, "bug-standby-verifies-reverted-primary", hasServed,
		"the source has served without its last writes")
}

// The orchestrator does not reach the source during the lost writes, so only the bridges have seen them.
func TestBridgeFencesARevertedAsyncPrimary(t *testing.T) {
	s := newSite(1, nil)
	s.allowsLoss, s.plan.RetentionBytes = true, new(int64(1<<30))
	testsupport.RequireNoError(t, s.catchViolation(func() {
		s.requireSteps(core.ActionSeed)
		s.source.hidden, s.target.isolated = true, true
		s.replaceDisks(s.source, s.saveDisks(s.source))
		s.RunFor(time.Second)
		s.heal()
		s.RunFor(progressTimeout)
	}))
	if phase := s.source.committed.Control.Phase; phase != replication.PhaseFenced {
		t.Errorf("the source, which lacks its last writes, is %s, expected fenced", phase)
	}
}
