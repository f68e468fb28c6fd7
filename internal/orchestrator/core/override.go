package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// refutationPeriod is for how long nobody may contradict --destroyed. A new leader has polled every node by then.
const refutationPeriod = time.Second

// getOverrideEpoch returns the epoch of a takeover that is decided without knowing the site's current one.
func (f *observedSite) getOverrideEpoch(now time.Time, cluster *observedCluster) replication.Epoch {
	return replication.GetOverrideEpoch(now, f.getHighestEpoch(), replication.Epoch(cluster.role))
}

func (f *observedSite) getHighestEpoch() replication.Epoch {
	return max(f.record.Transition.To.Epoch, f.source.getEpoch(), f.target.getEpoch(), f.getRecordedEpoch())
}

// checkOverridePlan fails if a takeover by cluster could reach, or outrank, a cluster that the plan does not describe.
func (f *observedSite) checkOverridePlan(cluster *observedCluster) *refusal {
	if cluster == f.source && f.predatesPreviousRetire() {
		return cluster.checkSingleInstance()
	}
	return cmp.Or(cluster.checkSingleInstance(), f.checkNoLaterMigration(), f.checkTargetIsNotRetired())
}

// checkTargetIsNotRetired fails if the target was the source of a migration to a cluster that has the name of this
// plan's source. This plan's source is never the primary in sync mode, and has its own instance.
func (f *observedSite) checkTargetIsNotRetired() *refusal {
	control := &f.target.latest.Control
	if control.Phase != replication.PhaseFenced || control.Configuration.Primary != f.source.Name ||
		f.target.getEpoch() <= f.source.getEpoch() {
		return nil
	}
	isOtherSource := f.source.latest.Control.HoldsCopy() &&
		control.Link.CheckMember(f.source.Name, f.source.getInstance()) != nil
	// A restore also fences with a later epoch. The link lists the source of its migration first.
	wasTarget := f.source.latest.Control.HoldsCopy() && len(control.Link.Members) > 0 &&
		control.Link.Members[RoleSource].Name == f.source.Name
	isRetiredStandby := control.LaterEpoch > f.target.getEpoch() && !wasTarget
	if control.Configuration.Mode != replication.ModeSync && !isOtherSource && !isRetiredStandby {
		return nil
	}
	return refusePermanently("use the plan of the latest migration",
		"cluster %s was retired after epoch %d of another migration", f.target.Name, f.target.getEpoch())
}

// findCluster returns the source, with a refusal, if name is that of neither cluster.
func (f *observedSite) findCluster(name kv.ClusterName) (*observedCluster, *refusal) {
	switch name {
	case f.source.Name:
		return f.source, nil
	case f.target.Name:
		return f.target, nil
	}
	return f.source, refusePermanently("cutover status", "the site's clusters are %s and %s, not %q", f.source.Name,
		f.target.Name, name)
}

// runTakeover is the operator's override: the cluster named step.Primary becomes the sole primary, whatever it lacks.
func (t *tick) runTakeover(step Step) {
	cluster, unknown := t.findCluster(step.Primary)
	switch {
	case unknown != nil:
		t.blockTask(unknown)
		return
	case t.isWorkingPrimary(cluster) && (t.record.Operation.TaskStarted || !t.needsLongerLockDelay(cluster, step)):
		t.finishTask("cluster %s is the primary at epoch %d", cluster.Name, t.configuration.Epoch)
		return
	}
	if failed := t.checkOverride(cluster, step); failed != nil {
		t.blockTask(failed)
		return
	}
	if t.needsReconciliation() && replication.GetEpochDelay(t.now, t.getHighestEpoch()) > 0 {
		t.reportActivity("waiting until the clock has passed epoch %d", t.getHighestEpoch())
		return
	}
	if t.isWithin(t.getTaskTimer(timerUnrefutedStatement), step.Destroyed != "", refutationPeriod) {
		t.reportActivity("confirming that cluster %s does not answer", step.Destroyed)
		return
	}
	if other := t.getOtherCluster(cluster); other.isHealthy() && !t.fenceBeforeOverride(other) {
		return
	}
	reason := operatorReason
	if step.Destroyed != "" {
		reason += fmt.Sprintf(", who states that cluster %s is destroyed", step.Destroyed)
	}
	t.startTask()
	t.decideTakeover(cluster, reason)
	t.next.Transition.LongestTTL = step.getLongestTTL()
	if t.needsReconciliation() {
		t.raiseGeneration()
		t.next.Transition.To.Epoch = t.getOverrideEpoch(t.now, cluster)
		t.reconcileLastStep(t.source.latest, t.target.latest)
		t.endReconciliation()
		t.pauseAfterLostLog()
		t.recordRecovery(cluster, reason)
	}
}

func (f *observedSite) isWorkingPrimary(cluster *observedCluster) bool {
	return cluster == f.primary && !f.needsReconciliation() && f.checkPrimary() == nil &&
		!f.lacksWatermark(cluster.latest)
}

// checkOverride is the gate of a takeover by cluster.
func (t *tick) checkOverride(cluster *observedCluster, step Step) *refusal {
	quarantine, other := t.checkQuarantine(), t.getOtherCluster(cluster)
	if t.record.Operation.TaskStarted {
		return refuseTemporarily(commandStatus, "cluster %s has not taken over yet%s", cluster.Name,
			t.transitionSender.describeError())
	}
	if t.needsReconciliation() {
		// The other gates need the site's epoch, so an override replaces only a reconciliation that fails.
		hasEpoch := max(t.record.Transition.To.Epoch, t.getObservedConfiguration().Epoch) > 0
		switch failed := t.checkOverridePlan(cluster); {
		case failed != nil:
			return failed
		case hasEpoch && t.checkReconciliation() == nil:
			return refuseTemporarily(commandStatus, "the clusters have not confirmed their epoch yet")
		case other.acceptsWritesAlone() && !t.isForeign(other, other.latest):
			return refuseTemporarily("stop its nodes first", "cluster %s is running as the primary of epoch %d",
				other.Name, other.getEpoch())
		}
	}
	isServing := !t.needsReconciliation() && t.checkPrimary() == nil
	switch {
	case t.isWorkingPrimary(cluster):
	case isServing && quarantine != nil && !quarantine.permanent:
		return quarantine
	case isServing && cluster == t.primary:
		return refuseTemporarily(commandStatus, "cluster %s is being fenced", cluster.Name)
	case isServing && quarantine == nil:
		return refusePermanently("cutover promote, or cutover rollback all",
			"cluster %s is a working primary, and %s holds nothing that it lacks", t.primary.Name, cluster.Name)
	case !cluster.isHealthy():
		return cluster.checkHealth()
	case !t.holdsCopy(cluster, cluster.latest):
		return refusePermanently("cutover status", "cluster %s is %s, and holds no copy of the site's keyspace",
			cluster.Name, cluster.getPhase())
	}
	return cmp.Or(t.checkStatement(cluster, step.Destroyed), t.checkNoWitness(cluster, step.Destroyed),
		t.checkLockDelay(cluster, step))
}

// fenceBeforeOverride reports whether other is known to serve nothing, and to refuse every transition decided so far.
// Until then it fences other. The lock delay starts at the takeover, so no renewal may be acknowledged after that.
func (t *tick) fenceBeforeOverride(other *observedCluster) bool {
	if t.isForeign(other, other.latest) {
		return true
	}
	generation, decided := t.record.Generation, t.record.Transition.To.Epoch
	if t.needsReconciliation() {
		generation = t.raiseGeneration()
	}
	switch status := t.probeCluster(other, generation); {
	case status == nil:
	case !status.Control.HoldsCopy() && !status.Control.IsRestoring():
		return true
	case status.Control.Phase == replication.PhaseFenced &&
		max(status.Control.Configuration.Epoch, status.Control.LaterEpoch) >= decided:
		return true
	case !t.record.Operation.HasEffect:
		t.next.Operation.HasEffect = true
		t.decide(DecisionAdvance, "fencing cluster %s before the takeover", other.Name)
		return false
	default:
		command := newOverrideFence(status, decided)
		command.Generation = generation
		t.executeCommand(&t.fenceSenders[other.role], 0, repeatInterval, other, *command)
	}
	t.waitForConfirmation("cluster %s has not confirmed its fence%s", other.Name,
		t.fenceSenders[other.role].describeError())
	return false
}

// newOverrideFence returns the command after which the cluster that reported status cannot become the primary up to
// epoch. It erases an unfinished restore, whose command may be suspended before its last step.
func newOverrideFence(status *replication.Status, epoch replication.Epoch) *replication.Command {
	if status.Control.IsRestoring() {
		return &replication.Command{Discard: new(status.GetCopy().History.Position)}
	}
	fence := status.Control.NewFence()
	fence.LaterEpoch = epoch
	return &replication.Command{Fence: fence}
}
