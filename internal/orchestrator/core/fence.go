package core

import (
	"github.com/zorvanne/cutover/internal/replication"
)

// fenceOutdatedClusters sends the fences that need no comparison of the clusters.
func (t *tick) fenceOutdatedClusters() {
	// A directory of release v0.1.0 gets another keyspace id, and is known only by the instance in the target's link.
	if fence := replication.GetFence(t.target.latest, t.source.latest); fence != nil &&
		t.isForeign(t.source, t.source.latest) && t.holdsCopy(t.target, t.target.latest) {
		t.executeCommand(&t.fenceSenders[RoleSource], 0, repeatInterval, t.source, *fence)
	}
	for _, cluster := range []*observedCluster{t.source, t.target} {
		hasLeftSite := cluster == t.source && t.isSourceUnawareOfRetire() || t.precedesRestore(cluster)
		if !hasLeftSite && !t.predatesMigration(cluster) && !t.isReplacedAsyncPrimary(cluster) {
			continue
		}
		fence := cluster.latest.Control.NewFence()
		if hasLeftSite {
			fence.LaterEpoch = t.configuration.Epoch
		}
		t.executeCommand(&t.fenceSenders[cluster.role], 0, repeatInterval, cluster, replication.Command{Fence: fence})
	}
}

// isSourceUnawareOfRetire reports whether the source's disks still say that it may take authority back.
// The target closes the link as it executes the retire, so that change is never mirrored.
func (f *observedSite) isSourceUnawareOfRetire() bool {
	control, epoch := &f.source.latest.Control, f.configuration.Epoch
	return f.isRetired() && f.record.Applied && !f.needsReconciliation() && f.source.isHealthy() &&
		f.holdsCopy(f.source, f.source.latest) &&
		control.Configuration.Epoch < epoch && control.Generation <= f.record.Generation &&
		(control.Phase == replication.PhaseReady || control.LaterEpoch < epoch)
}

// predatesMigration reports whether cluster resumes unaided at an epoch that the log has seen end, while
// reconcileClusters does not act on it. Even an old log proves that, so this does not wait for a reconciliation.
func (f *observedSite) predatesMigration(cluster *observedCluster) bool {
	status := cluster.latest
	return status.CanWriteAlone() && status.Control.Configuration.Mode == replication.ModeStandalone &&
		f.hasEpochEnded(cluster) && (!f.isStandalone() || cluster != f.primary) &&
		!f.isForeign(cluster, status) && f.needsReconciliation()
}

// isReplacedAsyncPrimary is predatesMigration for a running async primary whose authority the log has moved to the
// other cluster.
func (f *observedSite) isReplacedAsyncPrimary(cluster *observedCluster) bool {
	control := &cluster.latest.Control
	return f.needsReconciliation() && cluster != f.primary && control.IsPrimary(cluster.Name) &&
		control.Configuration.Mode == replication.ModeAsync &&
		f.hasEpochEnded(cluster) && !f.isForeign(cluster, cluster.latest)
}

// hasEpochEnded reports whether the log has ended the epoch of cluster. A takeover by the other cluster counts
// from its decision, because it needs no consent and may have been executed.
func (f *observedSite) hasEpochEnded(cluster *observedCluster) bool {
	if f.isPending(replication.Takeover) && cluster != f.primary {
		return cluster.getEpoch() < f.record.Transition.To.Epoch
	}
	return cluster.getEpoch() < f.record.getAppliedEpoch()
}
