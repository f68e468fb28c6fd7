package simulation

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// quarantineSource lets a restored source fork, and then continues from the target. It returns the revision of the
// fork.
func (s *site) quarantineSource() kv.Revision {
	s.requireSteps(core.ActionSeed)
	old := s.saveDisks(s.source)
	s.replaceDisks(s.source, old)
	s.target.crashAll()
	s.source.restartAll()
	s.requireOverride(s.source)
	s.requireWrites()
	s.target.restartAll()
	s.RunFor(4 * time.Second)
	s.requireStep(core.Step{Action: core.ActionRecover, Primary: s.target.Name})
	s.RunFor(2 * time.Second)
	s.requireAlert(core.AlertQuarantined)
	return old.image.header.Position.Revision
}

func TestOverrideOfAForkNamesARevisionThatBothClustersHold(t *testing.T) {
	runSequence(t, func(s *site) {
		forkRevision, o := s.quarantineSource(), s.orchestrator
		s.target.crashAll()
		s.RunFor(time.Second)
		view := core.OrchestratorView{
			HasLeader: true, Orchestration: o.state.Sites[siteName].DescribeOrchestration(o.progress),
		}
		next := core.DescribeSite(s.plan.Sites[0], s.plan.Settings, o.observe(), view).Next
		named, err := strconv.ParseInt(regexp.MustCompile(`after revision (\d+)`).FindStringSubmatch(next)[1], 10, 64)
		requireNoError(err, "parse the revision")
		if kv.Revision(named) > forkRevision {
			failf("next is %q, but the source lacks the target's writes after revision %d", next, forkRevision)
		}
	})
}

func TestRetireIsRefusedWhileTheSourceIsQuarantined(t *testing.T) {
	runSequence(t, func(s *site) {
		s.quarantineSource()
		id := s.orchestrator.submit(core.Step{Action: core.ActionRetire})
		s.RunFor(10 * time.Second)
		if progress, _ := s.orchestrator.state.Sites[siteName].FindProgress(id); progress.Outcome !=
			core.OutcomeRefused {
			failf("the retire is %+v, expected a refusal", progress)
		}
	})
}

func TestSeedNumberDoesNotReturnAfterEveryGroupForgotIt(t *testing.T) {
	runSequence(t, func(s *site) {
		old, seedIDs := s.saveDisks(s.source), map[replication.SeedID]bool{}
		for range 3 {
			s.requireSteps(core.ActionSeed)
			seedID := s.orchestrator.getRecord().Seed
			if seedIDs[seedID] {
				failf("seed %d was decided twice", seedID)
			}
			seedIDs[seedID] = true
			s.replaceDisks(s.target, backup{})
			s.replaceDisks(s.source, old)
			s.orchestrator.replaceLog("wiped", core.State{})
			s.restorePower()
			s.RunFor(3 * time.Second)
			// A bridge that still holds a status of the erased target has evidence of the loss, and fences the source.
			if s.source.committed.Control.Phase == replication.PhaseFenced {
				s.orchestrator.submit(core.Step{Action: core.ActionResume})
				s.followAlertsUntilQuiet()
			}
		}
	})
}

// restoreWithEarlierClock restores the source from before a revision bump, with its clock an hour behind.
func (s *site) restoreWithEarlierClock() {
	old := s.saveDisks(s.source)
	s.source.restartQuorum()
	s.RunFor(10 * time.Second)
	s.source.clockOffset = -time.Hour
	s.replaceDisks(s.source, old)
	s.orchestrator.forgetWatermark()
	s.source.restartAll()
	seen := s.checker.head
	s.runUntil("the source has resumed", func() bool {
		return !s.source.needsRestart && s.source.committed.IsPrimary()
	})
	if revision := s.source.committed.Position.Revision; revision <= seen {
		failf("stale reply: the source continues at revision %d, but clients saw %d", revision, seen)
	}
}

func TestRestoreWithAClockThatWasSetBackReusesNoRevision(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.target.crashAll()
		s.restoreWithEarlierClock()
	})
}

func TestRestoreWithAClockThatWasSetBackAndNoOrchestrator(t *testing.T) {
	s := newSite(1, nil)
	s.allowsLoss = true
	s.orchestrator.kill()
	err := s.catchViolation(s.restoreWithEarlierClock)
	testsupport.ExpectFailure(t, "bug-clock-set-back", err != nil && strings.Contains(err.Error(), "stale reply"),
		"a stale reply; the result is %v", err)
}

func TestRepeatedDiscardIsDone(t *testing.T) {
	runSequence(t, func(s *site) {
		s.quarantineSource()
		s.followAlertsToDiscard()
		history := s.orchestrator.state.Sites[siteName].History
		s.requireStep(history[len(history)-1].Step)
	})
}
