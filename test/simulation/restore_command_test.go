package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// runRestore models `cutover restore` on c, while the other cluster is stopped. A takeover gives the image its
// revision bump, its branch and its lock delay. Package backup tests the real image, which also drops the history.
func (s *site) runRestore(c *cluster, taken backup) {
	role := replication.Epoch(slices.Index([]*cluster{s.source, s.target}, c))
	// The simulated clock precedes the origin of override epochs, so the highest decided epoch stands for it.
	var highest replication.Epoch
	for configuration := range s.checker.decided {
		highest = max(highest, configuration.Epoch)
	}
	to := replication.Configuration{Epoch: replication.GetOverrideEpoch(s.GetTime(), highest, role), Primary: c.Name}
	takeover := &replication.Command{
		Transition: &replication.Transition{Kind: replication.Takeover, To: to, LongestTTL: longestTTL},
	}
	machine := taken.image.load(c)
	result := machine.Apply(&state.Command{
		Control: takeover, Upgrade: state.GetControlUpgrade(takeover, version.Current),
		UnixMicroseconds: c.getUnixMicroseconds(),
	})
	if result.Error != nil {
		failf("build the restored image: %v", result.Error)
	}
	image := c.saveCheckpoint(machine, 0)
	control := &image.header.Control
	control.Link = replication.Link{
		SeedID: replication.SeedID(s.GetTime().UnixMilli()), Keyspace: control.Link.Keyspace,
	}
	control.Generation, control.LastStep, control.Comparison = 0, replication.StepSummary{}, replication.Comparison{}
	control.Restore = replication.RestoreRecord{
		UnixMicroseconds: c.getUnixMicroseconds(), BackupRevision: taken.image.header.Position.Revision,
	}

	s.checker.decided[to] = true
	s.checker.allowRewind()
	s.replaceDisks(c, backup{image: image})
	s.checker.declareLoss()
	s.coverage["restore command"]++
	// The restore is online, but the cluster may restart before the orchestrator has seen it.
	c.needsRestart, c.isRestored = s.drawChance(0.3), false
	c.restartAll()
}

// restoreAfterDestruction restores c from one of its backups, and destroys the other cluster.
func (s *site) restoreAfterDestruction(c *cluster) {
	if taken := drawBackup(s.scheduler, c.backups); s.allowsLoss && taken.isVisible {
		c.peer.crashAll()
		s.runRestore(c, taken)
		s.replaceDisks(c.peer, backup{})
		s.checker.declareLoss()
	}
}

func (s *site) saveReleasedBackup(c *cluster) backup {
	for {
		if taken := s.saveDisks(c); taken.isVisible {
			return taken
		}
	}
}

func TestRestoreIsReconciledInEveryPhase(t *testing.T) {
	for phase, steps := range map[string][]core.Action{
		"async": {core.ActionSeed}, "sync": {core.ActionRun}, "retired": {core.ActionRun, core.ActionRetire},
		"cancelled": {core.ActionSeed, core.ActionCancel},
	} {
		for _, name := range []kv.ClusterName{"source", "target"} {
			t.Run(fmt.Sprint(phase, " ", name), func(t *testing.T) {
				runSequence(t, func(s *site) {
					s.requireSteps(core.ActionSeed)
					restored := s.getCluster(name)
					taken := s.saveReleasedBackup(restored)
					s.requireSteps(steps...)
					s.checkRestoreKeepsTheOtherCopy(restored, taken)
				})
			})
		}
	}
}

// checkRestoreKeepsTheOtherCopy restores c, and then starts the other cluster, which the operator has declared
// destroyed.
func (s *site) checkRestoreKeepsTheOtherCopy(c *cluster, taken backup) {
	c.peer.leader.applyThrough(len(c.peer.log)) // Otherwise its replay would be the first to release the last entries.
	c.peer.crashAll()
	c.crashAll()
	s.RunFor(time.Second)
	held := c.peer.committed.Position
	s.runRestore(c, taken)
	s.requireWrites()
	s.runUntil("the restore was reconciled", func() bool {
		return strings.HasPrefix(s.orchestrator.getRecord().LastRecovery, "restore at epoch")
	})
	c.peer.restartAll()
	s.orchestrator.submit(core.Step{Action: core.ActionSeed})
	s.RunFor(5 * time.Second)
	s.requireAlert(core.AlertQuarantined)
	control := &c.peer.committed.Control
	if kept := c.peer.leader.status.GetCopy().History.Position; control.Phase != replication.PhaseFenced ||
		kept != held {
		failf("cluster %s is %s at %+v, expected fenced at %+v", c.peer.Name, control.Phase, kept, held)
	}
	audit := s.orchestrator.state.Sites[siteName].Audit
	if !slices.ContainsFunc(audit, func(record core.AuditRecord) bool {
		return strings.Contains(record.Message, "was restored at")
	}) {
		failf("the audit log is %+v, expected the restore", audit)
	}
}

func TestRestoreGivesNoLockTwoHolders(t *testing.T) {
	runSequence(t, func(s *site) {
		taken := s.saveReleasedBackup(s.source)
		s.loseLockGrant()
		s.target.crashAll()
		s.runRestore(s.source, taken)
		s.waitForLockHolder()
	})
}
