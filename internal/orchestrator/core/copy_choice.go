package core

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
)

// chooseCopy compares the clusters if neither is certain to hold every acknowledged write, and continues on the more
// complete one.
func (t *tick) chooseCopy() {
	if !t.needsChoice() {
		return
	}
	source, target := t.probeCluster(t.source, t.record.Generation), t.probeCluster(t.target, t.record.Generation)
	if source == nil || target == nil || t.awaitsComparison(t.source, source, target) {
		return
	}
	reason := fmt.Sprintf("cluster %s is %s at revision %d, and cluster %s is %s at revision %d", t.source.Name,
		describePhase(source),
		source.GetCopy().History.Position.Revision, t.target.Name, describePhase(target),
		target.GetCopy().History.Position.Revision)
	switch chosen := t.compareCopies(source, target); {
	case t.isConfirmable(source, target) || chosen == nil ||
		t.isUsable(t.source, source) && (t.isUsable(t.target, target) || source.Control.ClaimsAuthority(t.source.Name)):
		// The polled statuses are about to show what applies instead.
	case t.isPending(replication.Reattach) && t.isExpectedPrimary(t.target, target) && !target.Control.IsUnverified():
		t.resumeStandby()
	case t.describeSyncLoss(chosen, source, target) != "":
		// The operator decides; see checkHistory.
	case chosen == t.target && t.record.Applied && t.isExpectedPrimary(t.target, target):
		t.detachSource(reason)
		t.next.Transition.Compared = target.GetCopy().History.Position
	case chosen == t.source && t.revokeAuthority(t.target, target), chosen == t.target &&
		t.revokeAuthority(t.source, source):
		t.decideTakeover(chosen, reason)
		if chosen == t.source && isComplete(source, target) {
			t.next.Transition.Compared = source.GetCopy().History.Position
		}
	}
}

func (f *observedSite) isUsable(cluster *observedCluster, status *replication.Status) bool {
	return status.Control.IsUsable() && !f.isForeign(cluster, status)
}

// needsChoice reports whether both clusters answer, one has restarted or lost its copy, and no forced rollback applies.
func (f *observedSite) needsChoice() bool {
	return f.source.isHealthy() && f.target.isHealthy() && !f.isSourceSufficient() &&
		(!f.isUsable(f.source, f.source.latest) || !f.isUsable(f.target, f.target.latest))
}

// isConfirmable reports whether the status of the decided primary shows the pending transition.
func (f *observedSite) isConfirmable(source, target *replication.Status) bool {
	status := source
	if f.record.Transition.To.Primary == f.target.Name {
		status = target
	}
	return !f.record.Applied && status.Control.Configuration == f.record.Transition.To
}

// isSourceSufficient reports whether the source is certain to hold every acknowledged write, so that a forced rollback
// can use it.
func (f *observedSite) isSourceSufficient() bool {
	transition := f.record.Transition
	if f.isLeavingSource() {
		return false
	}
	syncEpoch := transition.From
	if transition.To.Mode == replication.ModeSync {
		syncEpoch = transition.To.Epoch
	}
	return f.canForceRollback(syncEpoch) || f.isExpectedPrimary(f.source, f.source.latest) &&
		!f.source.latest.Control.IsUnverified()
}
