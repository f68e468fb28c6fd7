package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// Retire is irreversible, so its gate must hold for longer than any client count can be out of date.
	retireGateDuration = 500 * time.Millisecond
	// Clients learn of a retire with their next progress notice.
	idleCloseTimeout = kv.ProgressInterval + kv.MaxHeartbeatInterval
	// retireRecordTimeout bounds the wait for the source to record its retire.
	retireRecordTimeout = 10 * time.Second
)

func (t *tick) runRetire() {
	if t.isRetired() {
		t.waitForRetiredSource()
		return
	}
	if t.isRetireWaitingForGateways() {
		operation := t.next.Operation
		move := Task{Kind: taskMove, Group: kv.GatewayGroup}
		operation.Tasks = slices.Insert(slices.Clone(operation.Tasks), operation.TaskIndex, move)
		t.task.operation = "" // The index is the same, but the task is new.
		t.decide(DecisionAdvance, "group %q must move before retire", kv.GatewayGroup)
		return
	}
	gate := t.checkRetire()
	if uncounted := t.source.describeUncountedNodes(); gate == nil && uncounted != "" {
		t.reportActivity("waiting up to %s because %s", clientFailoverDuration, uncounted)
		return
	}
	if t.isWithin(t.getTaskTimer(timerRetireGate), gate == nil, retireGateDuration) {
		t.reportActivity("confirming that no client depends on cluster %s", t.source.Name)
		return
	}
	t.startTransition(gate, replication.Retire, t.target, replication.ModeStandalone)
}

// waitForRetiredSource ends a retire when the source has recorded it, and clients have closed their idle sessions there.
func (t *tick) waitForRetiredSource() {
	idleCount := t.source.countIdleSessions()
	forwardingCount, readyCount := t.countForwardingNodes()
	switch {
	case t.waitForCleanup():
	case !t.capabilities.ServesClients && t.target.Version != codec.Etcd:
		t.finishTask("cluster %s is retired; stop its nodes and the bridges; library clients may now use cluster %s; "+
			"for etcd clients, replace each gateway by one whose plan has no source", t.source.Name, t.target.Name)
	case !t.capabilities.ServesClients:
		t.finishTask("cluster %s is retired; stop its nodes and the bridges; clients may now use cluster %s directly, "+
			"and each gateway can stop once it has none", t.source.Name, t.target.Name)
	case t.isWithin(t.getTaskTimer(timerRetireFence), t.isSourceUnawareOfRetire(), retireRecordTimeout):
		t.reportActivity("waiting for cluster %s to record its retire", t.source.Name)
	case t.isWithin(t.getTaskTimer(timerRetireForwarding), forwardingCount < readyCount, retireRecordTimeout):
		t.reportActivity("waiting for %d nodes of cluster %s to forward their clients", readyCount-forwardingCount, t.source.Name)
	case t.isWithin(t.getTaskTimer(timerIdleSessions), idleCount > 0, idleCloseTimeout):
		t.reportActivity("waiting for %d clients to close their idle sessions on cluster %s", idleCount, t.source.Name)
	default:
		t.finishTask("%s", t.describeRetiredSource())
	}
}

// isRetireWaitingForGateways reports whether the gateways are the last group on the source.
// An operator who moved each group by name has not moved them.
func (f *siteFacts) isRetireWaitingForGateways() bool {
	return f.capabilities.ServesClients && len(f.site.ListGateways()) > 0 && f.primary == f.target && f.checkPrimary() == nil &&
		!f.isRoutedTo(kv.GatewayGroup, f.target) &&
		!slices.ContainsFunc(f.source.listActiveGroups(), func(group string) bool { return group != kv.GatewayGroup })
}

func (f *siteFacts) checkRetire() *refusal {
	if f.primary == f.source {
		return refusePermanently("cutover promote", "cluster %s is still the primary", f.source.Name)
	}
	if failed := cmp.Or(f.checkPrimary(), f.checkQuarantine(), f.checkClientCounts(f.source)); failed != nil {
		return failed
	}
	if groups := f.source.listActiveGroups(); len(groups) > 0 {
		next := "cutover move all"
		if !slices.Contains(f.site.ListGroups(), groups[0]) {
			next = formatMoveCommand(groups[0])
		}
		return refuseTemporarily(next, "responsive clients remain on cluster %s, expected none: %s",
			f.source.Name, formatList(f.source.describeGroups()))
	}
	if f.isMismatched() {
		return f.checkVerified()
	}
	return cmp.Or(f.source.checkNodesObserved(), f.checkSourceIsNotSilent(), f.checkForwarding())
}
