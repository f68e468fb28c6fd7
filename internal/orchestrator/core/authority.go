package core

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	operatorReason = "requested by the operator"
	retiredNote    = "the source is retired"
)

// startTransition starts the current task with a transition, if its gate passes.
func (t *tick) startTransition(
	gate *refusal, kind replication.TransitionKind, primary *observedCluster, mode replication.Mode,
) {
	if gate != nil {
		t.blockTask(gate)
		return
	}
	t.startTask()
	t.decideTransition(kind, t.configuration.Epoch, primary, mode, operatorReason)
}

func (t *tick) runPromote() {
	switch {
	case t.isRetired():
		t.finishTask(retiredNote)
	case t.isDetachedByPlan():
		t.finishTask("cluster %s is the primary at epoch %d; %s", t.target.Name, t.configuration.Epoch,
			t.describeAsyncRisk())
	case t.isDetached():
		t.waitForReattach()
	case t.primary == t.target && t.settings.AsyncReverseMirror:
		t.reportActivity("waiting for cluster %s to be detached, because the plan sets async_reverse_mirror",
			t.source.Name)
	case t.primary == t.target && t.source.countNodes(hasSpaceAlarm) > 0:
		t.finishTask("cluster %s is the primary at epoch %d; warning: cluster %s has etcd's NOSPACE alarm, so it "+
			"replays nothing, and rollback is unavailable until that is disarmed", t.target.Name, t.configuration.Epoch,
			t.source.Name)
	case t.primary == t.target:
		t.finishTask("cluster %s is the primary at epoch %d, in sync mode", t.target.Name, t.configuration.Epoch)
	case !t.record.Operation.TaskStarted && t.record.Operation.hasTask(taskBake) && t.checkCutover() == nil &&
		!t.recordBaseline():
	case t.checkCutover() == nil && !t.prepareHandover():
	default:
		t.startTransition(t.checkCutover(), replication.Promote, t.target, replication.ModeSync)
	}
}

func (f *observedSite) describeAsyncRisk() string {
	return fmt.Sprintf("the reverse mirror is asynchronous, so the loss of cluster %s cannot be rolled back",
		f.target.Name)
}

// waitForReattach waits while maintainLink can bring the source back into sync mode.
func (t *tick) waitForReattach() {
	if failed := t.checkReattach(); failed != nil {
		t.blockTask(failed)
		return
	}
	t.reportActivity("waiting for cluster %s to be reattached", t.source.Name)
	if failed := t.checkCutover(); failed != nil {
		t.reportActivity("waiting for cluster %s to be reattached: %s", t.source.Name, failed.reason)
	}
}

func (f *observedSite) checkNotRetired() *refusal {
	if f.isRetired() {
		return refusePermanently("write a plan with this target as its source",
			"cluster %s was retired at epoch %d, which is irreversible", f.source.Name, f.configuration.Epoch)
	}
	return nil
}

func (t *tick) runReturnAuthority() {
	epoch := t.configuration.Epoch
	switch failed := t.checkRollback(); {
	case failed != nil:
		t.blockTask(failed)
	case t.primary == t.source:
		t.finishTask("cluster %s is the primary at epoch %d", t.source.Name, epoch)
	case t.isDetached():
		t.waitForReattach()
	case t.target.isHealthy():
		// Once the target has sealed, nothing proves that a source which has lost its disks acknowledged no write.
		if source := t.probeCluster(t.source, t.record.Generation); source == nil || !t.isUsable(t.source, source) {
			t.waitForConfirmation("cluster %s has not confirmed that it is ready", t.source.Name)
			return
		}
		if t.prepareHandover() {
			t.startTransition(nil, replication.Rollback, t.source, replication.ModeAsync)
		}
	case t.measureDuration(t.getTaskTimer(timerUnhealthyTarget)) >= extendedStallTimeout:
		t.startTask()
		t.forceRollback(epoch, operatorReason+", and "+t.target.checkHealth().reason)
	default:
		t.reportActivity("%s; the rollback will be forced unless it recovers", t.target.checkHealth().reason)
	}
}

// runCloseLink follows taskReturnAuthority.
func (t *tick) runCloseLink() {
	if t.primary != t.source {
		t.blockTask(refusePermanently("cutover cancel", "cluster %s has taken over since the rollback", t.target.Name))
		return
	}
	if t.isStandalone() {
		if _, isDue := t.getDueRegistration(); isDue {
			t.reportActivity("waiting for cluster %s to stop depending on the orchestrator for its restarts%s",
				t.source.Name, t.registrationSender.describeError())
		} else if !t.waitForCleanup() {
			t.next.IsCancelled, t.next.LastRecovery, t.next.LastRecoveryUnixSeconds = true, "", 0
			t.finishTask("the migration is cancelled, and cluster %s is standalone", t.source.Name)
		}
		return
	}
	t.startTransition(t.checkPrimary(), replication.Retire, t.source, replication.ModeStandalone)
}
