package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// skipViolationAtFeatureVersion2 requires that sequence passes at the current feature version and ends with expectedViolation at version 2. It then skips t.
func skipViolationAtFeatureVersion2(t *testing.T, expectedViolation string, sequence func(s *site)) {
	t.Helper()
	runSequence(t, sequence)
	err := checkSequence(func(s *site) {
		s.upgradeTime = time.Hour
		sequence(s)
	})
	if err == nil || !strings.Contains(err.Error(), expectedViolation) {
		t.Fatalf("the result at feature version 2 is %v, expected the violation %q", err, expectedViolation)
	}
	t.Skipf("expected failure: %.80s", err)
}

// See journal/bug-restored-tail-erases-writes.md.
func TestKnownIssueUncommittedTailReplacesWritesAtFeatureVersion2(t *testing.T) {
	skipViolationAtFeatureVersion2(t, "cluster target reuses revision", func(s *site) {
		s.requireSteps(core.ActionRun)
		backupWithTail := s.target.saveDisksWithTail(20)
		s.target.commitWrites(2)
		s.runUntil("the standby holds every change", func() bool { return s.target.committed.Position == s.source.committed.Position })
		s.cutPower()
		s.replaceDisks(s.target, backupWithTail)
		s.source.restartAll()
		s.RunFor(time.Second)
		s.restorePower()
		s.requireWrites()
	})
}

// See journal/bug-clock-set-back.md. The orchestrator runs, and its clock is correct.
func TestKnownIssueEarlierClockReusesRevisionsAtFeatureVersion2(t *testing.T) {
	skipViolationAtFeatureVersion2(t, "stale reply", func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.target.crashAll()
		s.restoreWithEarlierClock()
	})
}
