package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// maxBumpAge is how far a revision bump may be behind the replicas' median clock. It saves an ordinary restart a second
// revision bump.
const maxBumpAge = 5 * time.Second

// reconcileClusters decides about each cluster that has restarted, from disks of unknown age, or has lost its copy.
func (t *tick) reconcileClusters() {
	if t.needsReconciliation() {
		return
	}
	t.fenceStalePrimaries()
	t.requestComparisons()
	if t.dependsOnBothClusters() {
		t.resumeFollowedPrimary()
		t.chooseCopy()
		return
	}
	if t.record.Applied {
		// Until then a source that lacks writes could answer reads as a sync standby.
		t.resumeStandby()
	}
	t.resumePrimary()
}

// dependsOnBothClusters reports whether sync mode may have been in force most recently.
// Either cluster may then be the only one that still holds an acknowledged write.
func (f *observedSite) dependsOnBothClusters() bool {
	transition, target := f.record.Transition, f.target.latest
	if f.isLeavingSource() {
		// The target may have lost writes after the status on which that was decided.
		return f.target.isHealthy() && !target.Control.IsUsable() &&
			target.GetCopy().History.Position != transition.Compared
	}
	return transition.To.Mode == replication.ModeSync || f.isPending(replication.Rollback) ||
		f.isPending(replication.ForcedRollback)
}

// isLeavingSource reports whether the target is about to stop depending on the source.
func (f *observedSite) isLeavingSource() bool {
	return f.isPending(replication.Detach) || f.isPending(replication.Retire) && f.primary == f.target
}

// isExpectedPrimary reports whether status claims authority in the decided epoch, or in the one that a pending
// transition ends.
func (f *observedSite) isExpectedPrimary(cluster *observedCluster, status *replication.Status) bool {
	transition, own := f.record.Transition, status.Control.Configuration
	firstEpoch := transition.From
	if transition.Kind == replication.ForcedRollback {
		firstEpoch-- // It may cancel a promote that was never executed.
	}
	isEnding := !f.record.Applied && cluster == f.getExecutor() && own.Epoch >= firstEpoch &&
		own.Epoch < transition.To.Epoch
	return status.Control.ClaimsAuthority(cluster.Name) && !f.isForeign(cluster, status) &&
		(own == transition.To || isEnding)
}

// isStalePrimary reports whether cluster could accept writes by itself, although the log gives it no authority.
func (f *observedSite) isStalePrimary(cluster *observedCluster) bool {
	control := &cluster.latest.Control
	return control.ClaimsAuthority(cluster.Name) && control.Configuration.Mode != replication.ModeSync &&
		!f.isForeign(cluster, cluster.latest) &&
		!f.isExpectedPrimary(cluster, cluster.latest) && (cluster != f.primary || f.dependsOnBothClusters())
}

func (t *tick) fenceStalePrimaries() {
	for _, cluster := range []*observedCluster{t.source, t.target} {
		if t.isStalePrimary(cluster) {
			t.sendFence(cluster)
		}
	}
}

func (t *tick) sendFence(cluster *observedCluster) {
	if t.isRetired() && t.record.Applied && cluster.getEpoch() > t.configuration.Epoch {
		return // Later epochs belong to the next migration, which may return to this cluster.
	}
	t.executeCommand(&t.restartSenders[cluster.role], 0, repeatInterval, cluster,
		replication.Command{Fence: cluster.latest.Control.NewFence()})
}

func (t *tick) sendResume(cluster *observedCluster) {
	id := cluster.latest.Control.Restart.ID
	t.executeCommand(&t.restartSenders[cluster.role], uint64(id), repeatInterval, cluster,
		replication.Command{Resume: id, MinRevision: t.getMinRevision(cluster)})
}

// getMinRevision returns the revision that a revision bump of cluster must reach, even if its nodes' clocks were set
// back.
func (t *tick) getMinRevision(cluster *observedCluster) kv.Revision {
	revision := kv.Revision(t.medianTime.Add(-maxBumpAge).UnixMicro())
	if other := t.getOtherCluster(cluster); !t.isForeign(other, other.latest) &&
		!isComplete(cluster.latest, other.latest) {
		return max(revision, other.latest.Position.Revision+1)
	}
	return revision
}

// resumeStandby lets a restarted async standby follow again. One from an earlier epoch could apply a stale handover, so
// it needs a seed. So does one whose own handover is unconfirmed: that and the changes before it may be the uncommitted
// tail of a backup.
func (t *tick) resumeStandby() {
	control, transition := &t.standby.latest.Control, t.record.Transition
	if control.Phase != replication.PhaseReady || !control.IsUnverified() || t.isForeign(t.standby, t.standby.latest) {
		return
	}
	isCurrent := control.Configuration == t.configuration || transition.Kind == replication.Detach &&
		control.Configuration.Epoch == transition.From
	if isCurrent && control.Configuration.Primary == t.primary.Name && !t.standby.latest.HasUnconfirmedChanges() {
		t.sendResume(t.standby)
	} else {
		t.sendFence(t.standby)
	}
}

// resumeFollowedPrimary lets a restarted sync primary continue once its standby has applied its revision bump. That
// standby holds every write of the epoch, and only this log proves that no later epoch has let the primary write alone.
func (t *tick) resumeFollowedPrimary() {
	latest := t.primary.latest
	if t.record.Applied && latest.Control.IsUnverified() && t.isExpectedPrimary(t.primary, latest) &&
		latest.Acknowledged == latest.Position && !latest.HasUnconfirmedChanges() && !t.lacksWatermark(latest) {
		t.sendResume(t.primary)
	}
}

// resumePrimary lets an async or standalone primary continue, unless its disks are known to be old.
// It then fences the primary, which could otherwise resume unaided, and the operator decides.
func (t *tick) resumePrimary() {
	// After a restart, a pending seed may have been opened already, with another image.
	canContinue := func(status *replication.Status) bool {
		return t.isExpectedPrimary(t.primary, status) && (!status.Control.IsUnverified() || !t.isSeedPending())
	}
	latest := t.primary.latest
	switch {
	case !t.primary.isHealthy() || !t.holdsCopy(t.primary, latest) || t.isPrimaryInLaterMigration():
	case t.awaitsComparison(t.primary, latest, t.standby.latest) && !t.lacksWatermark(latest) &&
		(latest.Control.IsUnverified() || !canContinue(latest)):
	case t.describePrimaryLoss(latest, t.standby.latest) != "":
		t.fencePrimaryAfterLoss()
	case t.isPending(replication.Takeover):
	case !canContinue(latest):
		status := t.probeCluster(t.primary, t.record.Generation)
		if status != nil && t.holdsCopy(t.primary, status) && !canContinue(status) &&
			t.describePrimaryLoss(status, t.standby.latest) == "" {
			t.decideTakeover(t.primary, fmt.Sprintf("cluster %s is %s at epoch %d, and needs a new epoch",
				t.primary.Name, describePhase(status), status.Control.Configuration.Epoch))
		}
	case latest.Control.IsUnverified():
		t.sendResume(t.primary)
	}
}

// isPrimaryInLaterMigration reports whether the target has passed the epoch of its retire.
func (f *observedSite) isPrimaryInLaterMigration() bool {
	return f.isRetired() && f.primary.getEpoch() > f.configuration.Epoch
}

// fencePrimaryAfterLoss fences the primary once probes confirm what the polled statuses show.
func (t *tick) fencePrimaryAfterLoss() {
	if !t.primary.latest.Control.ClaimsAuthority(t.primary.Name) {
		return
	}
	primary, standby := t.probeCluster(t.primary, t.record.Generation), t.probeCluster(t.standby, t.record.Generation)
	if primary != nil && t.describePrimaryLoss(primary, cmp.Or(standby, &replication.Status{})) != "" {
		t.revokeAuthority(t.primary, primary)
	}
}

// decideTakeover makes cluster the sole primary, with whatever it holds.
func (t *tick) decideTakeover(cluster *observedCluster, reason string) {
	mode := replication.ModeAsync
	if t.isStandalone() {
		mode = replication.ModeStandalone
	}
	t.decideTransition(replication.Takeover, cluster.getEpoch(), cluster, mode, reason)
	epoch := &t.next.Transition.To.Epoch
	*epoch = max(*epoch, t.source.getEpoch()+1, t.target.getEpoch()+1)
	t.recordRecovery(cluster, reason)
}

func describePhase(status *replication.Status) string {
	if status.Control.Phase == replication.PhaseReady && status.Control.IsUnverified() {
		return "unproven"
	}
	return status.Control.Phase.String()
}
