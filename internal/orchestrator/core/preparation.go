package core

import (
	"cmp"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// preparationTimeout covers a renewal of all leases on both clusters, and a wait of one TTL.
const preparationTimeout = 2 * time.Minute

// checkGatewayReach passes if the gateways, where all clients use them, could serve in sync mode.
func (f *observedSite) checkGatewayReach() *refusal {
	problem := cmp.Or(f.primary.latest.Adapter.GatewayProblem, f.standby.latest.Adapter.GatewayProblem)
	if problem != "" {
		return refuseTemporarily("check the gateways' logs, then "+commandStatus, "%s", problem)
	}
	return nil
}

// checkPreparation fails if writes wait for a standby that no recovery would give up, because sync mode is not decided.
func (f *observedSite) checkPreparation() *refusal {
	if lag := f.getLag(); f.primary.latest.Adapter.Preparation != replication.PreparationNone && lag > StallTimeout {
		return refuseTemporarily(commandStatus, "cluster %s has confirmed nothing for %s", f.standby.Name,
			roundDuration(lag))
	}
	return f.checkGatewayReach()
}

// prepareHandover reports whether a handover may be decided. The caller has checked its gate.
func (t *tick) prepareHandover() bool {
	t.needsPreparation = true
	if t.capabilities.IsAlwaysPrepared || t.primary.latest.Adapter.Preparation == replication.PreparationHandover {
		return true
	}
	t.sendPreparation(replication.PreparationHandover)
	t.reportActivity("preparing the handover: renewing the leases of both clusters%s",
		t.preparationSender.describeError())
	if t.measureDuration(t.getTaskTimer(timerPreparation)) >= preparationTimeout {
		t.blockTask(refusePermanently(commandStatus, "cluster %s has not prepared the handover in %s%s", t.primary.Name,
			preparationTimeout, t.preparationSender.describeError()))
	}
	return false
}

func (t *tick) sendPreparation(level replication.Preparation) {
	command := replication.PrepareCommand{Epoch: t.configuration.Epoch, Level: level}
	subject := uint64(command.Epoch)<<8 | uint64(level)
	t.executeCommand(&t.preparationSender, subject, repeatInterval, t.primary, replication.Command{Prepare: &command})
}

// undoPreparation returns the primary to its decided mode, unless this tick needs the preparation. It is the last
// stage.
func (t *tick) undoPreparation() {
	if !t.isSettled() && !t.needsPreparation && !t.needsReconciliation() && !t.isTransitionPending() &&
		t.checkPrimary() == nil {
		t.sendPreparation(replication.PreparationNone)
	}
}

// resumeRecovery sends a decided recovery while the cluster that it gives up prevents the reconciliation. The command
// has the log's old orchestrator generation, so it does only what a delayed copy of it could. Without an override
// nothing else would end this.
func (t *tick) resumeRecovery() {
	kind := t.record.Transition.Kind
	isRecovery := kind == replication.ForcedRollback || kind == replication.Detach
	if isRecovery && t.record.IsUnverified && !t.record.Applied && t.checkReconciliation() != nil {
		t.sendTransition()
	}
}

// isSettled reports whether the primary has no preparation to undo, and no cleanup left from its last transition.
func (f *observedSite) isSettled() bool {
	return f.primary.latest.Adapter.Preparation == replication.PreparationNone
}

// waitForCleanup reports whether the task must wait for the primary to remove what the migration has stored in it.
func (t *tick) waitForCleanup() bool {
	switch failed := t.checkPrimary(); {
	case t.capabilities.IsAlwaysPrepared || failed == nil && t.isSettled():
		return false
	case failed != nil:
		t.blockTask(failed)
	default:
		t.reportActivity("removing the migration's keys from cluster %s, after the leases that have ended; after a "+
			"promote that needs a running bridge%s",
			t.primary.Name, t.preparationSender.describeError())
	}
	return true
}
