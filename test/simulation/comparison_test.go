package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// restartQuorum restarts every node on its own disk, and waits until the restart is in the log.
func (c *cluster) restartQuorum() {
	c.crashAll()
	c.restartAll()
	c.runUntil("the restart was recorded", func() bool { return !c.needsRestart })
}

func TestLateStatusOfARestartedPrimaryCausesNoTakeover(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		expected := s.orchestrator.getRecord().Transition
		for range 10 {
			s.source.controlDelay, s.source.isolated = 100*time.Millisecond+s.drawDuration(200*time.Millisecond), true
			s.source.restartQuorum()
			s.RunFor(s.drawDuration(time.Second))
			s.source.isolated = false
			s.requireWrites()
			s.RunFor(time.Second)
		}
		if record := s.orchestrator.getRecord(); record.Transition != expected {
			failf("the record is %+v, expected the transition %+v", record, expected)
		}
	})
}

func TestProbeThatIsSlowerThanItsResendCompletes(t *testing.T) {
	for _, action := range []core.Action{core.ActionSeed, core.ActionRun} {
		runSequence(t, func(s *site) {
			s.requireSteps(action)
			s.source.controlDelay = maxControlDelay
			s.cutPower()
			s.restorePower()
			s.requireWrites()
		})
	}
}

// commitWrites commits count puts that no client waits for.
func (c *cluster) commitWrites(count int) {
	for range count {
		c.commit(c.newUnownedPut())
	}
}

func (c *cluster) newUnownedPut() *state.Command {
	writer := kv.WriterID(c.random.Uint64())
	put := &kv.PutRequest{Key: []byte("unowned"), Value: fmt.Appendf(nil, "0/%d", writer)}
	return &state.Command{
		Request: &kv.Request{ID: kv.RequestID{Writer: writer, Sequence: 1}, OldestPending: 1, Op: kv.Op{Put: put}},
	}
}

// longRestartCount exceeds the number of branches that a lineage holds.
const longRestartCount = 140

func TestRestartLoopKeepsAForcedRollback(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel() // A slow test starts last, so that a mutation is caught sooner.
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionRun)
		s.source.isolated, s.target.isolated, s.target.hidden = true, true, true
		s.target.commitWrites(100)
		s.runUntil("the source has taken over", func() bool {
			return s.orchestrator.getRecord().Applied && s.source.committed.IsAuthoritative()
		})
		s.requireWrites()
		s.orchestrator.kill()
		for range longRestartCount {
			s.source.restartQuorum()
		}
	})
}

func TestRestartLoopQuarantinesNoAbsentStandby(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel() // A slow test starts last, so that a mutation is caught sooner.
	runSequence(t, func(s *site) {
		if s.drawChance(0.5) {
			s.upgradeTime = time.Hour
		}
		// The second migration starts with a full lineage.
		for range 2 {
			s.requireSteps(core.ActionSeed, core.ActionCancel)
			for range longRestartCount {
				s.source.restartQuorum()
			}
		}
	})
}

// saveDisksWithTail returns a backup that ends with count puts and lastCommands, which were never committed, as it is
// after its restart.
func (c *cluster) saveDisksWithTail(count int, lastCommands ...*state.Command) backup {
	machine := c.saveCheckpoint(c.reference, len(c.log)).load(c)
	for range count {
		machine.Apply(c.newUnownedPut())
	}
	for _, command := range lastCommands {
		machine.Apply(command)
	}
	machine.Apply(&state.Command{
		Restart:          &state.RestartCommand{FirstUncertain: c.committed.Position.Revision + 1},
		UnixMicroseconds: c.getUnixMicroseconds(),
	})
	return backup{log: c.log[:len(c.log):len(c.log)], image: c.saveCheckpoint(machine, len(c.log))}
}

func TestUncommittedTailOfABackupReplacesNoWrite(t *testing.T) {
	t.Parallel() // A slow test starts last, so that a mutation is caught sooner.
	for _, action := range []core.Action{core.ActionSeed, core.ActionRun} {
		for _, tailCount := range []int{2, 3, 20} {
			t.Run(fmt.Sprint(action, " ", tailCount), func(t *testing.T) {
				runSequence(t, func(s *site) {
					s.requireSteps(action)
					primary := s.getCluster(s.orchestrator.getRecord().Transition.To.Primary)
					old := primary.saveDisksWithTail(tailCount)
					primary.commitWrites(2)
					s.runUntil("the standby holds every change", func() bool {
						return s.target.committed.Position == s.source.committed.Position
					})
					s.cutPower()
					s.replaceDisks(primary, old)
					s.requireLossless()
					acknowledged := s.checker.head
					primary.peer.restartAll()
					s.RunFor(time.Second)
					s.restorePower()
					if action == core.ActionSeed {
						s.requireOverride(s.target)
					}
					s.requireHistoryWith(acknowledged)
					if action == core.ActionSeed {
						s.followAlertsToDiscard()
					}
				})
			})
		}
	}
}

// followAlertsToDiscard erases the standby if it is quarantined.
func (s *site) followAlertsToDiscard() {
	s.RunFor(time.Second)
	for _, alert := range s.listAlerts() {
		step := core.Step{Action: core.ActionRecover}
		if _, err := fmt.Sscanf(alert.Next, "cutover recover --discard %d-%d", &step.Discard.First,
			&step.Discard.Last); err == nil {
			s.requireStep(step)
		}
	}
}

func TestTakeoverIsDecidedOnlyAfterTheFence(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		old := s.saveDisks(s.source)
		s.orchestrator.onTransition = func() {
			if s.source.committed.Control.ClaimsAuthority(s.source.Name) {
				failf("%+v is decided while the source can still resume", s.orchestrator.getRecord().Transition)
			}
		}
		s.replaceDisks(s.source, old)
		s.source.restartAll()
		s.requireOverride(s.target)
		s.orchestrator.onTransition = func() {}
	})
}

func TestFencedPrimaryCanContinueIfItsStandbyFailsBeforeTheTakeover(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.replaceDisks(s.source, s.saveDisks(s.source))
		s.source.restartAll()
		s.runUntil("the source is fenced", func() bool {
			return !s.source.committed.Control.ClaimsAuthority(s.source.Name)
		})
		s.target.crashAll()
		s.closeConnections(s.target)
		s.requireOverride(s.source)
		s.requireWrites()
	})
}

func TestTailOfABackupAtAnEarlierFeatureVersionReplacesNoWrite(t *testing.T) {
	runSequence(t, func(s *site) {
		s.upgradeTime = time.Hour
		s.requireSteps(core.ActionRun)
		old := s.target.saveDisksWithTail(100)
		s.upgradeTime = 0
		s.RunFor(time.Second)
		s.cutPower()
		s.replaceDisks(s.target, old)
		s.requireLossless()
		s.restorePower()
	})
}

func TestForkedStandbyAppliesNothing(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.replaceDisks(s.source, s.saveDisks(s.source))
		s.target.hidden = true
		s.orchestrator.forgetWatermark()
		s.RunFor(time.Second)
		s.source.restartAll()
		s.requireWrites()
		s.source.commitWrites(100)
		s.RunFor(time.Second)
		s.target.hidden = false
		s.RunFor(3 * time.Second)
		s.requireAlert(core.AlertQuarantined)
	})
}

// restoreSourceWithTail restarts the intact target, and restores the source from a backup that precedes the promote.
func (s *site) restoreSourceWithTail(includesHandover bool) {
	s.requireSteps(core.ActionSeed)
	var lastCommands []*state.Command
	if epoch := s.source.committed.Control.Configuration.Epoch; includesHandover {
		next := replication.Configuration{Epoch: epoch + 1, Primary: s.target.Name, Mode: replication.ModeSync}
		promote := &replication.Transition{Kind: replication.Promote, From: epoch, To: next}
		lastCommands = append(lastCommands, &state.Command{Control: &replication.Command{Transition: promote}})
	}
	const tailCount = 1000
	old, endSequence := s.source.saveDisksWithTail(tailCount, lastCommands...),
		s.source.committed.Position.Sequence+tailCount
	s.requireSteps(core.ActionRun)
	if (old.image.header.Control.Configuration.Primary == s.target.Name) != includesHandover ||
		s.target.committed.Position.Sequence >= endSequence {
		failf("the backup has %+v at sequence %d, expected it to end after the target's %+v", old.image.header.Control,
			endSequence, s.target.committed.Position)
	}
	s.source.crashAll()
	s.target.commitWrites(tailCount)
	s.cutPower()
	s.replaceDisks(s.source, old)
	s.requireLossless()
	s.restorePower()
	s.requireWrites()
	s.followAlertsToDiscard()
}

func TestTailOfARestoredStandbyRefutesNoPrimary(t *testing.T) {
	runSequence(t, func(s *site) { s.restoreSourceWithTail(false) })
}

func TestTailWithAnUncommittedHandoverIsNeverReleased(t *testing.T) {
	runSequence(t, func(s *site) { s.restoreSourceWithTail(true) })
}

func TestRestartLoopAfterAForcedRollbackQuarantinesNoTarget(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel() // A slow test starts last, so that a mutation is caught sooner.
	runSequence(t, func(s *site) {
		s.upgradeTime = 0
		s.requireSteps(core.ActionRun)
		s.RunFor(time.Second)
		s.source.isolated, s.target.isolated, s.target.hidden = true, true, true
		s.runUntil("the source has taken over", func() bool {
			return s.orchestrator.getRecord().Applied && s.source.committed.IsAuthoritative()
		})
		for range longRestartCount {
			s.target.restartQuorum()
		}
	})
}
