package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	operatorReason = "requested by the operator"
	retiredNote    = "the source is retired"
	// Retire is irreversible, so its gate must hold for longer than any client count can be out of date.
	retireGateDuration = 500 * time.Millisecond
	// Clients learn of a retire with their next progress notice.
	idleCloseTimeout = kv.ProgressInterval + kv.MaxHeartbeatInterval
	// etcdCloseTimeout outlasts gRPC's wait for a client that does not answer a GOAWAY.
	etcdCloseTimeout = 10 * time.Second
)

// startTransition starts the current task with a transition, if its gate passes.
func (t *tick) startTransition(gate *refusal, kind replication.TransitionKind, primary *clusterFacts, mode replication.Mode) {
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
		t.finishTask("cluster %s is the primary at epoch %d; %s", t.target.Name, t.configuration.Epoch, t.describeAsyncRisk())
	case t.isDetached():
		t.waitForReattach()
	case t.primary == t.target && t.settings.AsyncReverseMirror:
		t.reportActivity("waiting for cluster %s to be detached, because the plan sets async_reverse_mirror", t.source.Name)
	case t.primary == t.target:
		t.finishTask("cluster %s is the primary at epoch %d, in sync mode", t.target.Name, t.configuration.Epoch)
	case !t.record.Operation.TaskStarted && t.record.Operation.hasTask(taskBake) && t.checkCutover() == nil && !t.recordBaseline():
	default:
		t.startTransition(t.checkCutover(), replication.Promote, t.target, replication.ModeSync)
	}
}

func (f *siteFacts) describeAsyncRisk() string {
	return fmt.Sprintf("the reverse mirror is asynchronous, so the loss of cluster %s cannot be rolled back", f.target.Name)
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

func (f *siteFacts) checkNotRetired() *refusal {
	if f.isRetired() {
		return refusePermanently("write a plan with this target as its source", "cluster %s was retired at epoch %d, which is irreversible", f.source.Name, f.configuration.Epoch)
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
		t.startTransition(nil, replication.Rollback, t.source, replication.ModeAsync)
	case t.measureCondition("target unhealthy", t.task.serial) >= extendedStallTimeout:
		t.startTask()
		t.forceRollback(epoch, operatorReason+", and "+t.target.checkHealth().reason)
	default:
		t.reportActivity("%s; the rollback will be forced unless it recovers", t.target.checkHealth().reason)
	}
}

func (t *tick) runRetire() {
	if t.isRetired() {
		t.waitUntilSourceIsUnused()
		return
	}
	if t.isRetireWaitingForGateways() {
		operation := t.next.Operation
		operation.Tasks = slices.Insert(slices.Clone(operation.Tasks), operation.TaskIndex, Task{Kind: taskMove, Group: kv.GatewayGroup})
		t.task.operation = "" // The index is the same, but the task is new.
		t.decide(DecisionAdvance, "group %q must move before retire", kv.GatewayGroup)
		return
	}
	var pendingHostCount int
	t.passedEtcdHosts, pendingHostCount = t.findPassedEtcdHosts()
	gate := t.checkRetire()
	if uncounted := t.source.describeUncountedNodes(); gate == nil && uncounted != "" {
		t.reportActivity("waiting up to %s because %s", clientFailoverDuration, uncounted)
		return
	}
	if gate == nil && pendingHostCount > 0 {
		t.reportActivity("waiting up to %s for the streams of etcd clients on %d hosts to leave cluster %s", 2*streamMoveTimeout, pendingHostCount, t.source.Name)
		return
	}
	if gate == nil && t.measureCondition("retire gate", t.task.serial) < retireGateDuration {
		t.reportActivity("confirming that no client depends on cluster %s", t.source.Name)
		return
	}
	t.startTransition(gate, replication.Retire, t.target, replication.ModeStandalone)
}

// waitUntilSourceIsUnused ends a retire when the source has no connections to clients, so
// that stopping it interrupts no call and makes no client dial it again.
func (t *tick) waitUntilSourceIsUnused() {
	const note = "cluster %s is retired; stop its nodes, and the bridges unless their gateways have clients"
	switch count := countEtcdConnections(t.source.fresh); {
	case t.isSourceUnawareOfRetire() && t.measureCondition("retire fence", t.task.serial) < etcdCloseTimeout:
		t.reportActivity("waiting for cluster %s to record its retire", t.source.Name)
	case count == 0 && t.source.countIdleSessions() > 0 && t.measureCondition("idle sessions", t.task.serial) < idleCloseTimeout:
		t.reportActivity("waiting for %d clients to close their idle sessions on cluster %s", t.source.countIdleSessions(), t.source.Name)
	case count == 0:
		t.finishTask(note, t.source.Name)
	case t.measureCondition("etcd clients", t.task.serial) >= etcdCloseTimeout:
		t.finishTask(note+"; %d connections of etcd clients are still open after %s", t.source.Name, count, etcdCloseTimeout)
	default:
		t.reportActivity("waiting for cluster %s to close %d connections of etcd clients", t.source.Name, count)
	}
}

// isRetireWaitingForGateways reports whether the gateways are the last group on the source.
// An operator who moved each group by name has not moved them.
func (f *siteFacts) isRetireWaitingForGateways() bool {
	return len(f.site.ListGateways()) > 0 && f.primary == f.target && f.checkPrimary() == nil && !f.isRoutedTo(kv.GatewayGroup, f.target) &&
		!slices.ContainsFunc(f.source.listActiveGroups(), func(group string) bool { return group != kv.GatewayGroup })
}

// runCloseLink follows taskReturnAuthority.
func (t *tick) runCloseLink() {
	if t.primary != t.source {
		t.blockTask(refusePermanently("cutover cancel", "cluster %s has taken over since the rollback", t.target.Name))
		return
	}
	if t.isStandalone() {
		t.finishTask("the migration is cancelled, and cluster %s is standalone", t.source.Name)
		return
	}
	t.startTransition(t.checkPrimary(), replication.Retire, t.source, replication.ModeStandalone)
}
