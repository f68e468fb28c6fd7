package core

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
)

// The orchestrator continues a history by itself only if that loses no visible change. The functions here
// say why a copy may lack one. Writes then wait for a better copy, or for the operator's override.

// describeMissedWatermark returns "" unless status, which cluster gave, ends before the watermark.
func (f *observedSite) describeMissedWatermark(cluster *observedCluster, status *replication.Status) string {
	if !f.lacksWatermark(status) {
		return ""
	}
	end, hasForked := f.watermark.FindFork(status)
	if !hasForked {
		end = status.GetCopy().History.Position
	}
	return fmt.Sprintf("cluster %s is back at revision %d, and lacks changes that were acknowledged up to revision %d",
		cluster.Name, end.Revision, f.watermark.Position.Revision)
}

// describePrimaryLoss says why an async or standalone primary must not continue, or returns "". No takeover by
// its standby is lossless either, because an async standby may lack the primary's last changes.
func (f *observedSite) describePrimaryLoss(primary, standby *replication.Status) string {
	control := &primary.Control
	missed := f.describeMissedWatermark(f.primary, primary)
	isExpected := f.isExpectedPrimary(f.primary, primary)
	switch {
	case !f.holdsCopy(f.primary, primary) || f.hasOtherKeyspace():
		return ""
	case missed != "":
		return missed
	case f.isPending(replication.Takeover) && control.LaterEpoch < f.configuration.Epoch:
		return ""
	case (control.IsUnverified() || !isExpected) && f.standby.isHealthy() && f.isStandbyAhead(primary, standby):
		return fmt.Sprintf("cluster %s is back at revision %d, and cluster %s holds its history up to revision %d",
			f.primary.Name, primary.GetCopy().History.Position.Revision,
			f.standby.Name, standby.GetCopy().History.Position.Revision)
	case !isExpected:
		return fmt.Sprintf("cluster %s is %s at epoch %d, expected the primary of epoch %d",
			f.primary.Name, describePhase(primary), control.Configuration.Epoch, f.configuration.Epoch)
	}
	return ""
}

// hasOtherKeyspace reports whether an idle site's source was initialized again, so that it continues no recorded
// history.
func (f *observedSite) hasOtherKeyspace() bool {
	return f.record.Keyspace != 0 && f.record.Keyspace != f.getKeyspace()
}

// describeSyncLoss says why chosen, the better copy after sync mode, may lack a visible change, or returns "".
func (f *observedSite) describeSyncLoss(chosen *observedCluster, source, target *replication.Status) string {
	status, otherStatus, other := source, target, f.getOtherCluster(chosen)
	if chosen == f.target {
		status, otherStatus = target, source
	}
	if missed := f.describeMissedWatermark(chosen, status); missed != "" {
		return missed
	}
	own, appliedEpoch := status.Control.Configuration, f.record.getAppliedEpoch()
	var isLossless bool
	if f.holdsCopy(other, otherStatus) && otherStatus.Control.Configuration.Epoch >= appliedEpoch {
		// The primary of an epoch has applied the handover that began it. So the other cluster's own changes, if they
		// differ, were never committed.
		hasUncommittedTail := own == otherStatus.Control.Configuration && own.Primary == chosen.Name &&
			otherStatus.HasUnconfirmedChanges()
		isLossless = status.Control.IsPrimary(chosen.Name) || isComplete(status, otherStatus) || hasUncommittedTail
	} else {
		// The other cluster has lost its state, so chosen must have taken part in every release.
		hasTakenPart := own.Epoch >= appliedEpoch && (own.Mode == replication.ModeSync || own.Primary == chosen.Name)
		mayHaveWrittenAlone := other == f.getExecutor() && other == f.primary &&
			f.record.Transition.To.Mode != replication.ModeSync
		isLossless = hasTakenPart && !mayHaveWrittenAlone
	}
	if isLossless {
		return ""
	}
	return fmt.Sprintf("cluster %s is %s at epoch %d, and cluster %s may lack writes that it has acknowledged",
		other.Name, describePhase(otherStatus), otherStatus.Control.Configuration.Epoch, chosen.Name)
}

// checkHistory fails while writes wait because the best copy that answers may lack a visible change.
func (f *observedSite) checkHistory() *refusal {
	source, target := f.source.latest, f.target.latest
	if f.needsReconciliation() || f.awaitsComparison(f.source, source, target) {
		return nil
	}
	best, reason := f.compareCopies(source, target), ""
	switch {
	case best == nil:
	case !f.dependsOnBothClusters():
		if !f.primary.isHealthy() || f.primary.latest.Control.IsUsable() || f.isPrimaryInLaterMigration() {
			return nil
		}
		reason = f.describePrimaryLoss(f.primary.latest, f.standby.latest)
		if !f.standby.isHealthy() || !f.isStandbyAhead(f.primary.latest, f.standby.latest) {
			best = f.primary
		}
	case f.needsChoice() && !f.isConfirmable(source, target):
		reason = f.describeSyncLoss(best, source, target)
	}
	if reason == "" {
		return nil
	}
	other := f.getOtherCluster(best)
	if !other.isHealthy() && !f.isStandalone() {
		return refuseTemporarily(fmt.Sprintf("bring back cluster %s; or %s", other.Name, f.describeOverride(best)),
			"%s", reason)
	}
	return refuseTemporarily("start the nodes on their latest disks; or "+f.describeOverride(best), "%s", reason)
}
