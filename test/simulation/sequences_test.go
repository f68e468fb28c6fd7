package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/simulation/virtual"
)

// These tests run sequences of faults that random seeds rarely reach.

func runSequence(t *testing.T, sequence func(s *site)) {
	if err := checkSequence(sequence); err != nil {
		t.Fatal(err)
	}
}

func checkSequence(sequence func(s *site)) error {
	for seed := range uint64(10) {
		s := newSite(seed, nil)
		s.plan.RetentionBytes, s.allowsLoss, s.leasesEnded = new(int64(1<<30)), true, true
		if err := s.catchViolation(func() {
			sequence(s)
			s.heal()
			s.requireProgress()
		}); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

func (s *site) requireSteps(actions ...core.Action) {
	for _, action := range actions {
		step := core.Step{Action: action}
		if action == core.ActionRollback || action == core.ActionMove {
			step.Group = "all"
		}
		s.requireStep(step)
	}
}

// saveDisks returns a backup, and then lets the clients write on.
func (s *site) saveDisks(c *cluster) backup {
	s.RunFor(time.Second)
	c.takeBackup()
	taken := c.backups[len(c.backups)-1]
	s.RunFor(2 * time.Second)
	return taken
}

// requireLossless withdraws the allowance that a fault was given: the other cluster holds every write.
func (s *site) requireLossless() { s.checker.hasLoss, s.checker.mayRewind = false, false }

func (s *site) requireNoWrite(duration time.Duration) {
	s.RunFor(time.Second)
	head := s.checker.head
	s.RunFor(duration)
	if s.checker.head != head {
		failf("revision %d was visible, expected none after %d", s.checker.head, head)
	}
}

func (s *site) requireHistoryWith(acknowledged kv.Revision) {
	s.requireWrites()
	if !s.checker.isAncestor(acknowledged, s.checker.head) {
		failf("revision %d, which was acknowledged, is lost", acknowledged)
	}
}

func (s *site) requireAlert(expected core.AlertKind) {
	if alerts := s.listAlerts(); len(alerts) == 0 || alerts[0].Kind != expected {
		failf("the alerts are %+v, expected %s first", alerts, expected)
	}
}

func TestRestoredSourceWaitsForTheIntactTarget(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		s.replaceDisks(s.source, s.saveDisks(s.source))
		s.target.crashAll()
		s.source.restartAll()
		s.requireNoWrite(6 * time.Second)
		s.requireAlert(core.AlertUnverified)
	})
}

func TestSourceRestoredFromBeforeAForcedRollbackWaitsForTheTarget(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		old := s.saveDisks(s.source)
		s.target.crashAll()
		acknowledged := s.checker.head
		s.runUntil("the source has taken over", func() bool {
			return s.orchestrator.getRecord().Applied && s.source.committed.IsAuthoritative()
		})
		s.replaceDisks(s.source, old)
		s.source.restartAll()
		s.requireNoWrite(6 * time.Second)
		s.requireAlert(core.AlertUnverified)
		s.target.restartAll()
		s.requireOverride(s.target)
		s.requireWrites()
		if !s.checker.isAncestor(acknowledged, s.checker.head) {
			failf("revision %d, which was acknowledged in sync mode, is lost", acknowledged)
		}
	})
}

func TestDetachBumpsPastAForcedRollbackThatEveryoneForgot(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		o, old := s.orchestrator, s.orchestrator.state
		s.source.isolated, s.target.isolated, s.target.hidden = true, true, true
		s.runUntil("the source has taken over", func() bool { return s.source.committed.IsAuthoritative() })
		s.RunFor(time.Second)
		s.replaceDisks(s.source, backup{})
		o.replaceLog("restored", old)
		s.source.restartAll()
		s.target.hidden = false
		s.RunFor(time.Second)
		o.restart()
		for o.getRecord().IsUnverified {
			s.RunFor(virtual.Resolution)
		}
		s.source.electionEnd = s.Now + 10*time.Second
		s.runUntil("the source is detached", func() bool { return s.target.committed.IsAuthoritative() })
		if revision := s.target.committed.Position.Revision; revision < s.checker.head {
			failf("the target continues at revision %d, but clients saw %d", revision, s.checker.head)
		}
	})
}

func TestRestoredOrchestratorForgetsNoDetach(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		o, old := s.orchestrator, s.orchestrator.state
		s.source.isolated, s.target.isolated, s.source.hidden = true, true, true
		s.runUntil("the source is detached", func() bool { return s.target.committed.IsAuthoritative() })
		s.source.hidden, s.target.hidden = false, true
		o.replaceLog("restored", old)
		o.restart()
		s.RunFor(6 * time.Second)
		if s.source.committed.IsPrimary() {
			failf("both clusters are primaries")
		}
		s.requireAlert(core.AlertUnverified)
	})
}

func TestDecisionThatTheLogForgotTakesNoEffect(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		o, old := s.orchestrator, s.orchestrator.state
		record := o.getRecord()
		to := replication.Configuration{
			Epoch: record.Transition.To.Epoch + 1, Primary: s.target.Name, Mode: replication.ModeAsync,
		}
		detach := &replication.Command{
			Transition: &replication.Transition{Kind: replication.Detach, From: to.Epoch - 1, To: to},
			Generation: record.Generation,
		}
		s.checker.decided[to] = true
		o.replaceLog("restored", old)
		o.restart()
		s.runUntil("the log is proven", func() bool { return !o.getRecord().IsUnverified })
		s.source.isolated, s.target.isolated, s.target.hidden = true, true, true
		s.runUntil("the source has taken over", func() bool { return s.source.committed.IsAuthoritative() })
		s.target.leader.execute(detach, func(*kv.Error) {})
		s.RunFor(2 * time.Second)
	})
}

func TestSourceRestoredFromAnEarlierEpochIsSeededAgain(t *testing.T) {
	for name, earlierSteps := range map[string][]core.Action{
		"before the seed": {core.ActionPreflight}, "before the promote": {core.ActionSeed},
	} {
		t.Run(name, func(t *testing.T) {
			runSequence(t, func(s *site) {
				s.requireSteps(earlierSteps...)
				old := s.saveDisks(s.source)
				s.requireSteps(core.ActionRun)
				s.replaceDisks(s.source, old)
				s.source.restartAll()
				s.requireSteps(core.ActionRollback)
				if s.checker.hasLoss {
					failf("the source served from its old disks")
				}
			})
		})
	}
}

func TestOverrideContinuesFromTheStandbyOfARestoredPrimary(t *testing.T) {
	for name, steps := range map[string]struct{ earlier, later []core.Action }{
		"from before the migration": {nil, []core.Action{core.ActionSeed}},
		"from the same epoch":       {[]core.Action{core.ActionSeed}, []core.Action{core.ActionMove}},
		"from before the promote": {
			[]core.Action{core.ActionSeed}, []core.Action{core.ActionPromote, core.ActionRollback},
		},
		"from before the rollback": {[]core.Action{core.ActionRun}, []core.Action{core.ActionRollback}},
	} {
		t.Run(name, func(t *testing.T) {
			runSequence(t, func(s *site) {
				s.requireSteps(steps.earlier...)
				old := s.saveDisks(s.source)
				s.requireSteps(steps.later...)
				s.runUntil("the target holds every change", func() bool {
					return s.target.committed.Position == s.source.committed.Position
				})
				s.replaceDisks(s.source, old)
				s.requireLossless()
				acknowledged := s.checker.head
				s.source.restartAll()
				s.requireOverride(s.target)
				s.requireHistoryWith(acknowledged)
			})
		})
	}
}

func TestTargetRestoredInSyncModeIsRolledBack(t *testing.T) {
	runSequence(t, func(s *site) {
		// No client is on the source, so a stall would normally end in a detach.
		s.requireSteps(core.ActionRun)
		s.replaceDisks(s.target, s.saveDisks(s.target))
		s.target.restartAll()
		s.RunFor(5 * time.Second)
		if record := s.orchestrator.getRecord(); record.Transition.Kind != replication.ForcedRollback ||
			!record.Applied || s.checker.hasLoss {
			failf("the record is %+v, expected an applied forced rollback without loss", record)
		}
	})
}

func TestForkIsKeptUntilItsRevisionsAreNamed(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.replaceDisks(s.source, s.saveDisks(s.source))
		s.target.crashAll()
		s.source.restartAll()
		s.requireOverride(s.source)
		s.requireWrites()
		s.target.restartAll()
		held := s.target.committed.Position
		s.orchestrator.submit(core.Step{Action: core.ActionSeed})
		s.RunFor(5 * time.Second)
		s.orchestrator.submit(core.Step{
			Action: core.ActionRecover, Discard: core.RevisionRange{First: 1, Last: held.Revision},
		})
		s.RunFor(7 * time.Second)
		if s.target.committed.Position != held {
			failf("the target is at %+v, expected it to keep its copy at %+v", s.target.committed.Position, held)
		}
		s.requireAlert(core.AlertQuarantined)
		report := core.RunPreflight(s.plan.Sites[0], s.plan.Settings, s.orchestrator.observe(),
			core.Step{Action: core.ActionPreflight})
		if !report.HasFailed() || !strings.Contains(fmt.Sprint(report), "is quarantined") {
			failf("the preflight report is %v, expected it to name the quarantine", report)
		}
	})
}

func TestRestartOfEverythingNeedsNoOperator(t *testing.T) {
	for _, action := range []core.Action{core.ActionPreflight, core.ActionSeed, core.ActionRun} {
		runSequence(t, func(s *site) {
			s.requireSteps(action)
			before := s.orchestrator.getRecord()
			s.cutPower()
			s.restorePower()
			s.requireWrites()
			s.RunFor(5 * time.Second)
			if after := s.orchestrator.getRecord(); after.Transition.To.Mode != before.Transition.To.Mode ||
				after.Seed != before.Seed {
				failf("the record went from %+v to %+v, expected the same mode and seed", before, after)
			}
		})
	}
}

func TestRestartedPrimaryResumesOnceTheOrchestratorReturns(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.orchestrator.kill()
		acknowledged := s.checker.head
		s.source.crashAll()
		s.source.restartAll()
		s.requireNoWrite(3 * time.Second)
		s.orchestrator.restart()
		s.requireHistoryWith(acknowledged)
	})
}

func TestBriefRestartOfTheSyncTargetCausesNoRollback(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		expected := s.target.committed.Control.Configuration
		s.orchestrator.kill()
		s.target.crashAll()
		s.target.restartAll()
		s.RunFor(2 * time.Second)
		s.orchestrator.restart()
		s.requireWrites()
		if actual := s.orchestrator.getRecord().Transition.To; actual != expected {
			failf("the configuration is %+v, expected %+v", actual, expected)
		}
	})
}

// The orchestrator has stored a watermark from after the snapshot, and the standby has nothing from after it.
func TestLaggingStandbyVerifiesNoRevertedPrimary(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.target.isolated = true
		old := s.saveDisks(s.source)
		s.orchestrator.kill()
		s.replaceDisks(s.source, old)
		s.source.restartAll()
		s.target.isolated = false
		s.requireNoWrite(3 * time.Second)
		s.orchestrator.restart()
		s.requireNoWrite(3 * time.Second)
		if phase := s.source.committed.Control.Phase; phase != replication.PhaseFenced {
			failf("the reverted source is %s, expected fenced", phase)
		}
		s.requireStep(core.Step{Action: core.ActionRecover, Primary: s.source.Name})
	})
}

func TestBridgeFencesASourceRestoredAfterARetire(t *testing.T) {
	runSequence(t, func(s *site) {
		old := s.saveDisks(s.source)
		s.requireSteps(core.ActionRun, core.ActionRetire)
		s.replaceDisks(s.source, old)
		s.orchestrator.kill()
		s.source.restartAll()
		s.RunFor(3 * time.Second)
		if s.checker.hasLoss {
			failf("the source served from its old disks")
		}
	})
}
