package core

import (
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// StallTimeout is how long a handover or the sync confirmations may make no progress before one cluster is given
	// up. Evidence of a failure shortens it and evidence of load extends it; see getStallTimeout.
	StallTimeout = time.Second
	// idleTimeout replaces StallTimeout if one cluster does not hear from the other at all, which no slow disk or
	// backlog causes.
	idleTimeout = 700 * time.Millisecond
	// maxRecoveryDelay leaves time to recover and serve the backlog within the 2 s that a write may wait.
	maxRecoveryDelay = 1300 * time.Millisecond
	// From a delay of overloadDelay on, the target is overloaded, and its stalls have no useful bound.
	// overloadStallTimeout then only keeps a failure that the overload hides from blocking writes for good.
	overloadDelay        = 150 * time.Millisecond
	overloadStallTimeout = 30 * time.Second
	// extendedStallTimeout replaces StallTimeout during an election, and where no write is blocked.
	extendedStallTimeout = 3 * time.Second
	// confirmationPeriod is how long a stall must be seen in every tick. It is the last part
	// of StallTimeout, and filters the ages that a node reports just after its own pause.
	confirmationPeriod = 250 * time.Millisecond
	// electionSettlePeriod is the time that a new leader gets to clear its backlog.
	electionSettlePeriod = 500 * time.Millisecond
	// unobservedLeaderSettlePeriod is for how long followers may list a stopped leader in Status.ConnectedPeers.
	unobservedLeaderSettlePeriod = time.Second
)

// isElecting reports whether cluster has a quorum that is about to make progress again.
func (t *tick) isElecting(cluster *observedCluster) bool {
	if !cluster.isHealthy() {
		return cluster.hasQuorum()
	}
	if !cluster.isLeaderObserved() {
		return t.measureDuration(timerKey{
			kind: timerUnobservedLeader, subject: string(cluster.Name), value: cluster.term,
		}) < unobservedLeaderSettlePeriod
	}
	return t.measureDuration(timerKey{
		kind: timerLeader, subject: string(cluster.Name), value: cluster.term,
	}) < electionSettlePeriod
}

// detectRewind reports whether cluster stays behind what it acknowledged to the other one,
// as after a restore from a backup. The other has dropped those changes, so only a seed repairs it.
func (t *tick) detectRewind(cluster *observedCluster) bool {
	other, position := t.getOtherCluster(cluster), cluster.latest.Position.Sequence
	isBehind := cluster.isHealthy() && cluster.getPhase() == replication.PhaseReady &&
		other.getLink().State == replication.LinkFollowing &&
		cluster.getLink().SeedID == other.getLink().SeedID && position < other.latest.Acknowledged.Sequence
	return t.hasLasted(timerKey{kind: timerRewind, subject: string(cluster.Name), value: uint64(position)}, isBehind,
		confirmationPeriod)
}

// getStallTimeout returns the time without progress after which a recovery is due; see journal/busy-is-not-dead.md.
func (f *observedSite) getStallTimeout(stall time.Duration) time.Duration {
	timeout, isOneLost := StallTimeout, f.source.hasQuorum() != f.target.hasQuorum()
	isLinkUnresponsive := f.source.isLeaderObserved() && f.target.isLeaderObserved() &&
		min(f.source.getContactAge(), f.target.getContactAge()) >= min(stall, idleTimeout)-confirmationPeriod/2
	switch {
	case isOneLost && (f.source.isRefusing() || f.target.isRefusing()):
		return idleTimeout / 2 // The nodes have exited, and are not merely slow.
	case f.isOverloaded():
		return overloadStallTimeout
	case isOneLost || isLinkUnresponsive:
		timeout = idleTimeout
	}
	return min(timeout+replication.DelayFactor*max(f.source.getDelay(), f.target.getDelay()), maxRecoveryDelay)
}

// isOverloaded reports whether the target answers late or the source is behind the load, and both clusters and a bridge
// still answer. A recovery would then give up a cluster that has not failed, and leave all the load to the other.
func (f *observedSite) isOverloaded() bool {
	maxAge := max(maxRecoveryDelay-confirmationPeriod,
		replication.DelayFactor*max(f.source.getDelay(), f.target.getDelay()))
	return (f.target.getDelay() >= overloadDelay || f.source.isOverloaded) && f.source.hasAnsweredWithin(maxAge) &&
		f.target.hasAnsweredWithin(maxAge) && max(f.source.getRelayIdleTime(), f.target.getRelayIdleTime()) <= maxAge
}

// isRollingBack reports whether the operator has asked for the source to become the primary.
func (f *observedSite) isRollingBack() bool {
	operation := f.record.Operation
	return operation != nil &&
		operation.Step.getPriority() >= Step{Action: ActionRollback, Group: plan.AllGroups}.getPriority()
}

// getReportedContactAge is cluster.getContactAge as evidence for a recovery. The orchestrator's own contact with etcd
// counts only for a rollback that the operator has asked for.
func (f *observedSite) getReportedContactAge(cluster *observedCluster) time.Duration {
	if cluster.latest.Adapter.LacksGatewayReports && !f.isRollingBack() {
		return 0
	}
	return cluster.getContactAge()
}

// detectTransientStall notes a stall that etcd is expected to end by itself; see journal/evidence-of-loss.md.
func (t *tick) detectTransientStall() {
	stall := max(t.source.latest.Adapter.TransientStall, t.target.latest.Adapter.TransientStall)
	if stall > 0 && stall < overloadStallTimeout {
		t.transientStallAt = t.now
	}
}

// isOverdue reports whether stall, the time without progress, calls for recovery.
func (t *tick) isOverdue(kind timerKind, stall time.Duration) bool {
	stall = t.discountStall(stall)
	timeout := t.getStallTimeout(stall)
	if !t.hasLasted(timerKey{kind: kind}, stall >= timeout-confirmationPeriod, confirmationPeriod) {
		return false
	}
	return stall >= timeout && (!t.electing || stall >= extendedStallTimeout)
}

// measureWriteStall returns for how long cluster has had a waiting write and exposed
// nothing, once that exceeds extendedStallTimeout. It detects a hung disk or apply loop.
//
// A client's timeout ends its write's wait. The log write goes on, and a hung apply loop also answers no Confirm.
func (t *tick) measureWriteStall(cluster *observedCluster) time.Duration {
	unchanged := t.measureDuration(timerKey{
		kind: timerVisiblePosition, subject: string(cluster.Name), value: uint64(cluster.latest.Visible.Sequence),
	})
	waited := cluster.getWriteLatency()
	if waited >= diskStallAge {
		retried := t.measureDuration(timerKey{kind: timerWaitingWrites, subject: string(cluster.Name)})
		waited = max(waited, min(retried, t.getReportedContactAge(t.getOtherCluster(cluster))))
	}
	if stall := t.discountStall(min(unchanged, max(waited, cluster.getLogWriteAge()))); stall >= extendedStallTimeout {
		return stall
	}
	return 0
}

// recoverWrites gives up one cluster if writes are blocked or lost.
//
// A cluster that the orchestrator cannot reach is never evidence by itself: the
// stall must be measured by the cluster that is kept, or seen on both.
func (t *tick) recoverWrites() {
	switch {
	case t.needsReconciliation():
	case t.isPending(replication.Promote):
		t.recoverPromote()
	case t.isPending(replication.Rollback):
		t.recoverRollback()
	case t.record.Applied && t.configuration.Mode == replication.ModeSync:
		t.recoverSyncMode()
	}
}

func (t *tick) recoverPromote() {
	if !t.source.isHealthy() {
		return // The seal may yet reach the target, and a forced rollback would forbid Detach.
	}
	epoch := t.configuration.Epoch
	if t.source.getEpoch() < epoch {
		if !t.isSourceSufficient() {
			return
		}
		timeout := extendedStallTimeout
		if t.isOverloaded() {
			timeout = overloadStallTimeout
		}
		if waited := t.measureDuration(timerKey{kind: timerUnsealedPromote, value: uint64(epoch)}); t.discountStall(
			waited) >= timeout {
			t.forceRollback(epoch, fmt.Sprintf("cluster %s did not execute the promote in %s%s", t.source.Name,
				roundDuration(waited), t.transitionSender.describeError()))
		}
		return
	}
	stall := max(t.getReportedContactAge(t.source), t.measureWriteStall(t.source))
	if t.target.hasQuorum() {
		stall = max(stall, t.measureDuration(timerKey{kind: timerSealedPromote, value: uint64(epoch)}))
	}
	if t.canForceRollback(epoch) && t.isOverdue(timerOverduePromote, stall) {
		t.tryTakeover(epoch, fmt.Sprintf("cluster %s did not take over in %s", t.target.Name, roundDuration(stall)))
	}
}

// recoverRollback can only complete the rollback by force. The target may have
// sealed, so with the source lost too, writes wait for the source.
func (t *tick) recoverRollback() {
	syncEpoch := t.record.Transition.From
	if !t.canForceRollback(syncEpoch) {
		return
	}
	stall := t.source.getContactAge()
	if waited := t.measureDuration(timerKey{kind: timerPendingRollback,
		value: uint64(syncEpoch)}); t.target.hasQuorum() || waited >= extendedStallTimeout {
		stall = max(stall, waited)
	}
	if t.isOverdue(timerOverdueRollback, stall) {
		t.forceRollback(syncEpoch, fmt.Sprintf("the rollback made no progress for %s%s", roundDuration(stall),
			t.transitionSender.describeError()))
	}
}

func (t *tick) recoverSyncMode() {
	epoch := t.configuration.Epoch
	canForce := t.canForceRollback(epoch)
	if !t.target.isHealthy() {
		if age := t.getReportedContactAge(t.source); canForce && t.isOverdue(timerOverdueTarget, age) {
			t.tryTakeover(epoch,
				fmt.Sprintf("cluster %s has not answered %s for %s", t.target.Name, t.source.Name, roundDuration(age)))
		}
		return
	}
	if t.checkPrimary() != nil {
		// It restarted, perhaps on empty or old disks, and answers the source's probes although it serves nothing.
		if t.hasLasted(timerKey{kind: timerUnusableTarget}, canForce, confirmationPeriod) {
			t.tryTakeover(epoch, fmt.Sprintf("cluster %s is %s at epoch %d, expected the primary of epoch %d",
				t.target.Name, describePhase(t.target.latest), t.target.getEpoch(), epoch))
		}
		return
	}

	stall := max(t.getReportedContactAge(t.target), t.target.getLag())
	if writeStall := t.measureWriteStall(t.target); writeStall > stall && stall < StallTimeout && canForce &&
		(!t.isOverloaded() || writeStall >= overloadStallTimeout) {
		t.tryTakeover(epoch,
			fmt.Sprintf("cluster %s has completed no write for %s", t.target.Name, roundDuration(writeStall)))
		return
	}
	if !t.isOverdue(timerOverdueConfirmations, stall) {
		if canForce && t.isSourceNeeded() && t.isSourceCutOff() {
			t.tryTakeover(epoch, fmt.Sprintf("cluster %s has not reached %s for %s, and is still needed",
				t.source.Name, t.target.Name, roundDuration(t.source.getContactAge())))
		}
		return
	}
	reason := fmt.Sprintf("cluster %s has confirmed nothing for %s", t.source.Name, roundDuration(stall))
	// While the link works, the source is slow and not cut off. It forwards its clients' requests, and could not take
	// over the others.
	isSourceSlow := max(t.source.getContactAge(), t.target.getContactAge()) < stall/2
	// A takeover would block all clients until its obstacle has passed, and the target can serve them alone.
	if canForce && !isSourceSlow &&
		(t.isRollingBack() && t.source.latest.Adapter.Obstacle == "" || t.isSourceNeeded()) {
		t.tryTakeover(epoch, reason+", and is healthy and still needed")
		return
	}
	t.detachSource(reason)
}

// isSourceCutOff reports whether the source's own calls to the target are overdue. It then serves no client, even if it
// confirms every change. While a bridge answers it, the cause may be load.
func (t *tick) isSourceCutOff() bool {
	if idleTime := t.source.getRelayIdleTime(); idleTime >= replication.DelayFactor*t.source.getDelay() &&
		t.isOverdue(timerOverdueRelays, idleTime) {
		return true
	}
	age := t.discountBulkWrite(t.getReportedContactAge(t.source))
	return age >= overloadStallTimeout && t.isOverdue(timerOverdueContact, age)
}

func (t *tick) detachSource(reason string) {
	t.decideTransition(replication.Detach, t.configuration.Epoch, t.target, replication.ModeAsync, reason)
	if t.record.MayLackRollback || t.source.isHealthy() && !t.source.latest.Control.IsUsable() {
		t.next.Transition.Compared = t.target.latest.GetCopy().History.Position
	}
	t.setLastRecovery("detach at epoch %d: %s", t.next.Transition.To.Epoch, reason)
	if operation := t.record.Operation; operation != nil && operation.Step.Action == ActionRun {
		t.endOperation(OutcomeInterrupted,
			fmt.Sprintf("%s; cluster %s accepts writes alone, "+
				"and rollback is unavailable until %s follows again; next: %s",
				t.next.LastRecovery, t.target.Name, t.source.Name, commandStatus))
	}
}

// canForceRollback reports whether the source holds every write acknowledged up to and in syncEpoch.
func (f *observedSite) canForceRollback(syncEpoch replication.Epoch) bool {
	return f.source.isHealthy() && f.source.latest.Control.IsUsable() && !f.isForeign(f.source, f.source.latest) &&
		f.source.getEpoch() >= syncEpoch && !f.source.isRewound
}

// tryTakeover decides no forced rollback that the source cannot apply. The decision would end no outage, and would
// exclude a detach if the target returned.
func (t *tick) tryTakeover(syncEpoch replication.Epoch, reason string) {
	if !t.source.latest.Adapter.BlocksTakeover {
		t.forceRollback(syncEpoch, reason)
	}
}

func (t *tick) forceRollback(syncEpoch replication.Epoch, reason string) {
	t.decideTransition(replication.ForcedRollback, syncEpoch, t.source, replication.ModeAsync, reason)
	t.recordRecovery(t.source, reason)
}

// recordRecovery describes the decided transition, which gives authority to primary, and ends a step that it
// contradicts.
func (t *tick) recordRecovery(primary *observedCluster, reason string) {
	t.setLastRecovery("%s at epoch %d: %s", t.next.Transition.Kind, t.next.Transition.To.Epoch, reason)
	if operation := t.record.Operation; operation != nil && operation.Step.isForward() {
		t.endOperation(OutcomeInterrupted,
			fmt.Sprintf("%s; writes go to cluster %s; next: %s", t.next.LastRecovery, primary.Name, commandStatus))
	}
}
