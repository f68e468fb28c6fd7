package core

import (
	"cmp"
	"fmt"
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
	if t.isRetired() && !t.capabilities.ServesClients {
		t.waitForFrozenSource()
		return
	}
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

// waitForRetiredSource ends a retire when the source has recorded it, and clients have closed their idle sessions
// there.
func (t *tick) waitForRetiredSource() {
	idleCount := t.source.countIdleSessions()
	forwardingCount, readyCount := t.countForwardingNodes()
	switch {
	case t.isWithin(t.getTaskTimer(timerRetireFence), t.isSourceUnawareOfRetire(), retireRecordTimeout):
		t.reportActivity("waiting for cluster %s to record its retire", t.source.Name)
	case t.isWithin(t.getTaskTimer(timerRetireForwarding), forwardingCount < readyCount, retireRecordTimeout):
		t.reportActivity("waiting for %d nodes of cluster %s to forward their clients", readyCount-forwardingCount,
			t.source.Name)
	case t.isWithin(t.getTaskTimer(timerIdleSessions), idleCount > 0, idleCloseTimeout):
		t.reportActivity("waiting for %d clients to close their idle sessions on cluster %s", idleCount, t.source.Name)
	default:
		t.finishTask("%s", t.describeRetiredSource())
	}
}

// waitForFrozenSource ends the retire of a source that clients can write to directly. It tells the operator to stop
// that cluster only once it refuses writes, and holds none that the target lacks.
func (t *tick) waitForFrozenSource() {
	source, freezeSender := t.source.latest.Adapter, &t.restartSenders[RoleSource]
	isUnchecked := !source.IsFrozen || source.Strays.IsIncomplete
	clients := fmt.Sprintf("clients may now use cluster %s directly, and each gateway can stop once it has none",
		t.target.Name)
	if t.target.Version != codec.Etcd {
		clients = fmt.Sprintf("library clients may now use cluster %s; for etcd clients, replace each gateway by one "+
			"whose plan has no source", t.target.Name)
	}
	switch {
	case t.isWithin(t.getTaskTimer(timerRetireFence), isUnchecked, retireRecordTimeout):
		// A source that is not healthy may only be electing a leader, so the wait continues.
		if t.source.isHealthy() {
			t.executeCommand(freezeSender, 0, repeatInterval, t.source, replication.Command{Freeze: t.getKeyspace()})
		}
		t.reportActivity("making cluster %s refuse writes%s", t.source.Name, freezeSender.describeError())
	case t.waitForCleanup():
	case source.Strays.First != 0:
		t.finishTask("cluster %s is retired, but only it holds revisions %s, which bypassed the gateways (keys: %s); "+
			"copy what is needed before you stop its nodes and the bridges; %s", t.source.Name,
			RevisionRange{source.Strays.First, source.Strays.Last}, cmp.Or(formatList(source.Strays.Keys), "compacted"),
			clients)
	case isUnchecked:
		t.finishTask(
			"cluster %s is retired, but could not be checked for writes that bypassed the gateways; unless its "+
				"data is lost, start it and repeat cutover retire; then stop its nodes and the bridges; %s",
			t.source.Name,
			clients)
	default:
		t.finishTask("cluster %s is retired, and refuses writes; stop its nodes and the bridges; %s", t.source.Name,
			clients)
	}
}

// isRetireWaitingForGateways reports whether the gateways are the last group on the source.
// An operator who moved each group by name has not moved them.
func (f *observedSite) isRetireWaitingForGateways() bool {
	return f.capabilities.ServesClients && len(f.site.ListGateways()) > 0 && f.primary == f.target &&
		f.checkPrimary() == nil && !f.isRoutedTo(kv.GatewayGroup, f.target) &&
		!slices.ContainsFunc(f.source.listActiveGroups(), func(group string) bool { return group != kv.GatewayGroup })
}

func (f *observedSite) checkRetire() *refusal {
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
	return cmp.Or(f.source.checkNodesObserved(), f.checkSourceIsNotUnresponsive(), f.checkForwarding())
}
