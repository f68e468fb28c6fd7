package core

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/replication"
)

const olderLogMessage = "the orchestrator's log is older than the clusters, " +
	"so this step may have ended or been undone since; next: " + commandStatus

// needsReconciliation reports whether the log may be older than the clusters. Nothing is decided or sent meanwhile.
func (f *observedSite) needsReconciliation() bool {
	decided := f.record.Transition.To.Epoch
	if decided == 0 || f.record.IsUnverified || f.getRecordedEpoch() > decided || f.findUnreconciledRestore() != nil {
		return true
	}
	if f.isRetired() && f.record.Applied {
		// Other later epochs, and later orchestrator generations, belong to the next migration.
		control := &f.target.latest.Control
		// A deposed leader can raise the orchestrator generation too, and the target then refuses the rest of the
		// retire's cleanup.
		isCleanupRefused := f.record.Operation != nil && control.Configuration.Epoch == decided && !f.isSettled() &&
			control.Generation > f.record.Generation && !f.isTargetForeign()
		return isCleanupRefused || f.isMigratingSinceRestore() ||
			control.IsPrimary(f.target.Name) && control.Configuration.Mode == replication.ModeStandalone &&
				control.Configuration.Epoch > decided && !f.isTargetForeign()
	}
	for _, cluster := range []*observedCluster{f.source, f.target} {
		// An unverified cluster at a later epoch was restored from a history that has been abandoned since.
		control := &cluster.latest.Control
		if !f.isForeign(cluster, cluster.latest) &&
			(control.Generation > f.record.Generation || control.IsUsable() && control.Configuration.Epoch > decided) {
			return true
		}
	}
	return false
}

// isSolePrimary reports whether status shows that no later epoch exists. From sync mode
// either cluster can advance without the other, and an unverified one may have lost epochs.
func (f *observedSite) isSolePrimary(cluster *observedCluster, status *replication.Status) bool {
	if status == nil || f.isForeign(cluster, status) {
		return false
	}
	own, other := status.Control.Configuration, f.getOtherCluster(cluster)
	// A standalone primary resumes unaided, so it may come from a backup too.
	isOtherNewer := other.getEpoch() > own.Epoch && other.getPhase() == replication.PhaseReady &&
		!f.isForeign(other, other.latest) &&
		(!other.latest.Control.IsUnverified() || own.Mode == replication.ModeStandalone)
	isPrimary := status.Control.IsPrimary(cluster.Name) || cluster == f.source && f.isUnmigratedSource(status)
	return isPrimary && own.Mode != replication.ModeSync && !isOtherNewer &&
		(own.Epoch >= f.record.Transition.To.Epoch || f.isExpectedPrimary(cluster, status))
}

// checkReconciliation says why the site's current epoch cannot be determined, or returns nil if the clusters can tell.
func (f *observedSite) checkReconciliation() *refusal {
	if failed := cmp.Or(f.source.checkSingleInstance(), f.target.checkSingleInstance(), f.checkSingleName(),
		f.checkPlanIsCurrent()); failed != nil {
		return failed
	}
	if f.isSolePrimary(f.source, f.source.latest) && f.source.isHealthy() ||
		f.isSolePrimary(f.target, f.target.latest) && f.target.isHealthy() {
		return nil
	}
	for _, cluster := range []*observedCluster{f.source, f.target} {
		if failed := cluster.checkHealth(); failed != nil {
			return refuseTemporarily(failed.next, "the site's current epoch cannot be determined: %s", failed.reason)
		}
	}
	if f.record.Transition.To.Epoch == 0 && f.target.isRestored() && f.source.getPhase() == replication.PhaseEmpty {
		return refusePermanently("write a plan with cluster "+string(f.target.Name)+" as its source",
			"cluster %s %s, and is a standalone primary", f.target.Name,
			DescribeRestore(f.target.latest.Control.Restore))
	}
	if observed := f.getObservedConfiguration(); f.record.Transition.To.Epoch == 0 &&
		observed.Primary != f.source.Name && observed.Primary != f.target.Name {
		return refuseTemporarily("check whether the plan swaps source and target; a new source needs `cutover init`",
			"cluster %s is %s with primary %q, expected it to be the primary", f.source.Name, f.source.getPhase(),
			observed.Primary)
	}
	return nil
}

// getRecordedEpoch returns the highest epoch that an earlier plan's record or a fenced cluster proves, or 0.
func (f *observedSite) getRecordedEpoch() (epoch replication.Epoch) {
	if f.record.EarlierKeyspace == f.getKeyspace() {
		epoch = f.record.EarlierEpoch
	}
	for _, cluster := range []*observedCluster{f.source, f.target} {
		control := &cluster.latest.Control
		if control.Phase != replication.PhaseFenced || f.isForeign(cluster, cluster.latest) {
			continue
		}
		epoch = max(epoch, control.LaterEpoch)
	}
	return epoch
}

// checkPlanIsCurrent fails if the keyspace's primary may be a cluster that the plan lacks.
func (f *observedSite) checkPlanIsCurrent() *refusal {
	if failed := f.checkNoLaterMigration(); failed != nil || !f.needsReconciliation() {
		return failed
	}
	describeRemedy := func(cluster *observedCluster) string {
		return "bring back that cluster, and run cutover resume --replace-plan with a plan that names it; only if " +
			"it is lost for good, restore a later backup, or run " + f.describeOverride(cluster)
	}
	if recorded := f.getRecordedEpoch(); recorded > max(f.record.Transition.To.Epoch,
		f.getObservedConfiguration().Epoch) {
		holder := cmp.Or(f.compareCopies(f.source.latest, f.target.latest), f.source)
		return refuseTemporarily(describeRemedy(holder),
			"the site has reached epoch %d, and no cluster of this plan answers as the primary of that epoch", recorded)
	}
	for _, cluster := range []*observedCluster{f.source, f.target} {
		link, other := cluster.getLink(), f.getOtherCluster(cluster)
		if f.holdsCopy(cluster, cluster.latest) && !cluster.latest.CanWriteAlone() &&
			f.holdsCopy(other, other.latest) &&
			other.getLink().SeedID < link.SeedID && link.CheckMember(other.Name, other.getInstance()) != nil &&
			!f.isLinkedToEndpoints(link, other) {
			return refuseTemporarily(describeRemedy(cluster),
				"cluster %s is linked to another cluster named %s than the one in this plan", cluster.Name, other.Name)
		}
	}
	return nil
}

// isLinkedToEndpoints reports whether the log saw the instance that link names at the planned endpoints of cluster.
// Another instance there has then overwritten it, so it cannot be a primary elsewhere.
func (f *observedSite) isLinkedToEndpoints(link *replication.Link, cluster *observedCluster) bool {
	return f.record.Seed > f.record.EarlierPlanSeed &&
		link.GetMember(cluster.Name).Instance == f.record.Instances[cluster.role]
}

// checkNoLaterMigration fails if the cluster at the newest epoch is linked to one that is not in the plan.
// That epoch means something else under this plan, so a decision based on it would disrupt the other migration.
func (f *observedSite) checkNoLaterMigration() *refusal {
	for _, cluster := range []*observedCluster{f.source, f.target} {
		control, other := &cluster.latest.Control, f.getOtherCluster(cluster)
		peer := control.FindUnplannedCluster(cluster.Name, other.Name)
		isNewest := cluster.getEpoch() > max(other.getEpoch(), f.record.Transition.To.Epoch)
		if isNewest && f.holdsCopy(cluster, cluster.latest) && peer != "" {
			if f.predatesPreviousRetire() {
				return refuseTemporarily(
					"use the plan of that migration; or, if it was retired, stop its source and run "+
						f.formatRecoverCommand(cluster),
					"cluster %s has restarted at epoch %d of its migration from cluster %s", cluster.Name,
					cluster.getEpoch(), peer)
			}
			return refuseTemporarily(
				"use the plan of that migration; if the orchestrator refuses it, restart its replicas with empty "+
					"data directories and run cutover resume",
				"cluster %s is at epoch %d of a later migration, with cluster %s", cluster.Name, cluster.getEpoch(),
				peer)
		}
	}
	return nil
}

// predatesPreviousRetire reports whether the plan's only copy is a source that has restarted as the promoted target of
// another migration.
func (f *observedSite) predatesPreviousRetire() bool {
	control, members := &f.source.latest.Control, f.source.getLink().Members
	return control.IsUnverified() && control.ClaimsAuthority(f.source.Name) &&
		!f.holdsCopy(f.target, f.target.latest) &&
		len(members) > int(RoleTarget) && members[RoleTarget].Name == f.source.Name
}

// raiseGeneration returns an orchestrator generation that no earlier life of the log has used.
func (t *tick) raiseGeneration() replication.Generation {
	if seen := max(t.source.latest.Control.Generation,
		t.target.latest.Control.Generation); t.generation <= t.record.Generation || t.generation < seen {
		t.generation = max(t.record.Generation+1, seen+1, replication.Generation(t.now.UnixMicro()))
	}
	return t.generation
}

// reconcileLogWithClusters records the clusters' newest configuration as decided. They first accept
// a new orchestrator generation, so no decision that the log has forgotten can take effect afterwards.
func (t *tick) reconcileLogWithClusters() {
	if !t.needsReconciliation() || t.checkReconciliation() != nil {
		return
	}
	generation := t.raiseGeneration()
	source, target := &replication.Status{}, &replication.Status{}
	if !t.isForeign(t.source, t.source.latest) {
		source = t.probeCluster(t.source, generation)
		if t.record.ignoresSourceStatus(t.site, source) {
			source = nil
		}
	}
	if !t.isForeign(t.target, t.target.latest) {
		target = t.probeCluster(t.target, generation)
	}
	switch {
	case t.isSolePrimary(t.source, source):
		t.reconcileConfiguration(source.Control.Configuration, source, target)
	case t.isSolePrimary(t.target, target):
		t.reconcileConfiguration(target.Control.Configuration, source, target)
	case source != nil && target != nil &&
		max(source.Control.LaterEpoch, target.Control.LaterEpoch) <= t.getRecordedEpoch():
		t.reconcileConfiguration(t.getNewestConfiguration(source, target), source, target)
	}
}

// reconcileConfiguration keeps the log's own decision if it is at least as new as newest.
func (t *tick) reconcileConfiguration(newest replication.Configuration, source, target *replication.Status) {
	decided := t.record.Transition.To
	if newest.Epoch == 0 && decided.Epoch == 0 {
		return
	}
	if newest.Epoch >= decided.Epoch && newest != decided {
		source, target = cmp.Or(source, &replication.Status{}), cmp.Or(target, &replication.Status{})
		// A handover is still in the change stream if only its sender has reached it.
		t.next.Transition, t.next.Applied = replication.Transition{To: newest}, true
		switch {
		case newest.Primary == t.target.Name && newest.Mode == replication.ModeSync &&
			target.Control.Configuration != newest:
			t.next.Transition.From, t.next.Transition.Kind, t.next.Applied = newest.Epoch-1, replication.Promote, false
		case newest.Primary == t.source.Name && newest.Mode == replication.ModeAsync &&
			source.Control.Configuration != newest &&
			(source.Control.Configuration.Mode == replication.ModeSync || isAwaitingRelease(target)):
			t.next.Transition.From, t.next.Transition.Kind, t.next.Applied = newest.Epoch-1, replication.Rollback, false
		}
	}
	t.next.MayLackRollback = t.next.Transition.To.Mode == replication.ModeSync && source != nil &&
		!source.Control.IsUsable()
	t.requireBakeAfterReconciledMove(source, target)
	t.endReconciliation()
	t.decide(DecisionReconcile, "the clusters are at epoch %d (%s, %s)", newest.Epoch, newest.Primary, newest.Mode)
	lacksStep, lacksEpoch := t.reconcileLastStep(source, target, t.source.latest, t.target.latest),
		decided.Epoch != 0 && newest.Epoch > decided.Epoch
	restored := t.findUnreconciledRestore()
	if restored != nil && restored.latest.Control.Configuration == newest {
		t.recordRestore(restored)
		t.pauseAfterLostLog()
		return
	}
	if lacksEpoch && !t.record.isPlanConfirmed() {
		t.next.MayLackPlan = true
	}
	if operation := t.record.Operation; operation != nil &&
		(operation.PredatesRestart && (lacksStep || lacksEpoch) ||
			lacksEpoch && (operation.TaskStarted || operation.TaskIndex > 0)) {
		t.endOperation(OutcomeInterrupted, olderLogMessage)
	}
	t.pauseAfterLostLog()
}

// isAwaitingRelease reports whether the other cluster has yet to acknowledge a change that status shows.
func isAwaitingRelease(status *replication.Status) bool {
	return status.Visible.Sequence < status.GetCopy().History.Position.Sequence
}

func (t *tick) endReconciliation() {
	t.next.IsUnverified, t.next.Generation, t.next.Keyspace = false, t.generation, t.getKeyspace()
}
