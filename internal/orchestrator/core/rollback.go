package core

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
)

// RollbackState says what "rollback all" would do now.
type RollbackState string

// The rollback states.
const (
	// RollbackAvailable means that it would be accepted, and lose no acknowledged write.
	RollbackAvailable RollbackState = "available"
	// RollbackDelayed means that it would be accepted, and then wait until the source has caught up, or is safe.
	RollbackDelayed RollbackState = "delayed"
	// RollbackUnavailable means that it would be refused.
	RollbackUnavailable RollbackState = "unavailable"
	// RollbackUnnecessary means that it would change nothing: the source is the primary, and has every group.
	RollbackUnnecessary RollbackState = "unnecessary"
)

// checkRollback is the gate of "rollback all". The step and the status both use it.
func (f *observedSite) checkRollback() *refusal {
	epoch := f.configuration.Epoch
	switch {
	case f.needsReconciliation() && f.checkReconciliation() != nil:
		return f.checkReconciliation()
	case f.isRetired():
		return f.checkNotRetired()
	case f.primary == f.source && f.isTransitionPending(), f.isPending(replication.Promote):
		// The source executes that transition, or a forced rollback that supersedes it.
		return cmp.Or(f.source.checkHealth(), f.checkProof())
	case f.primary == f.source:
		return f.checkPrimary()
	case f.isDetached():
		return f.checkReattach()
	case f.source.isRewound:
		return refuseTemporarily(commandStatus,
			"cluster %s is at sequence %d, but had acknowledged %d, so a rollback would lose writes",
			f.source.Name, f.source.latest.Position.Sequence, f.target.latest.Acknowledged.Sequence)
	case !f.canForceRollback(epoch):
		// Once a rollback is decided only the source can resume writes, so it must be able to.
		return cmp.Or(f.source.checkHealth(),
			refuseTemporarily(commandStatus, "cluster %s is %s at epoch %d, expected ready at epoch %d",
				f.source.Name, describePhase(f.source.latest), f.source.getEpoch(), epoch))
	}
	return nil
}

// checkReattach passes if a detached source can return to sync mode without the operator.
func (f *observedSite) checkReattach() *refusal {
	failed := f.checkClusters()
	if failed == nil {
		failed = cmp.Or(f.checkQuarantine(), f.checkReseed(), f.checkContact())
	}
	if failed == nil && f.isMismatched() {
		failed = f.checkVerified()
	}
	if failed != nil {
		failed.reason = fmt.Sprintf(
			"the source is detached, so rollback is unavailable until cluster %s is reattached, and %s", f.source.Name,
			failed.reason)
	}
	return failed
}

// hasRunningStep is false for a step that waits for other sites, because it has changed nothing.
func (f *observedStatus) hasRunningStep() bool {
	running := f.orchestrator.Orchestration
	return running != nil && running.Running != nil && !running.Running.IsQueued
}

// hasChangesToUndo reports whether "rollback all" would interrupt a step, or return write authority, a route or a
// client.
func (f *observedStatus) hasChangesToUndo() bool {
	isMoved := func(group string) bool {
		return !f.isRoutedTo(group, f.source) || f.target.sumClients(group).ActiveCount > 0
	}
	return f.primary == f.target || f.isTransitionPending() || f.hasRunningStep() ||
		slices.ContainsFunc(slices.Concat(f.site.ListGroups(), f.listUnplannedRoutes()), isMoved)
}

// describeRollback returns the state, and the reason for RollbackDelayed or RollbackUnavailable.
func (f *observedStatus) describeRollback() (state RollbackState, reason string) {
	switch failed := f.checkRollback(); {
	case f.isRetired():
		return RollbackUnavailable, "the source is retired"
	case failed != nil:
		return RollbackUnavailable, failed.reason
	case f.isStandalone() && !f.hasRunningStep():
		return RollbackUnnecessary, ""
	case f.orchestrator.describeOutage() != "":
		return RollbackUnavailable, f.orchestrator.describeOutage()
	case !f.hasChangesToUndo():
		return RollbackUnnecessary, ""
	case f.isDetached() && f.checkMirror() != nil:
		return RollbackDelayed, fmt.Sprintf("cluster %s must catch up first: %s", f.source.Name, f.checkMirror().reason)
	case f.primary == f.target && f.source.latest.Adapter.Obstacle != "":
		return RollbackDelayed, f.source.latest.Adapter.Obstacle
	}
	return RollbackAvailable, ""
}
