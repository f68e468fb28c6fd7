package core

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// admissionInterval is the least time between two raises of Route.Admitted.
	admissionInterval = 30 * time.Millisecond
	// maxAdmissionLead bounds how far admission runs ahead of the route that the
	// primary reports, so that a stalled command is not followed by a large step.
	maxAdmissionLead = 250 * time.Millisecond
	// maxAdmissionBacklog is how much admission may be outstanding before the pace drops.
	maxAdmissionBacklog = 500 * time.Millisecond
	// maxProbingAdmission is the part of a group that adds too little load to have caused a rise in latency.
	maxProbingAdmission = replication.FullAdmission / 16
	// etcdConnectionCost is how many library clients one etcd connection counts for in the pace:
	// its watches are attached again on the node's pool, a gateway and a node of the target.
	etcdConnectionCost = 3
	// drainTimeout is how long a step waits for responsive clients after the fence.
	drainTimeout = 30 * time.Second
)

// runMove moves group to destination: gate, admit, fence, then wait for the last client.
// The route is the only record of how far the move is, so any leader can continue it.
func (t *tick) runMove(group string, destination *observedCluster) {
	origin := t.getOtherCluster(destination)
	isForward := destination == t.target
	if t.isRetired() && !isForward {
		t.blockTask(t.checkNotRetired())
		return
	}
	failed := t.checkPrimary()
	// A group that the step has listed or begun to move back may since have lost its clients or left the plan.
	if operation := t.record.Operation; isForward || operation.Step.Group == group && group != kv.AllGroups &&
		!operation.HasEffect {
		failed = cmp.Or(failed, t.checkGroup(group))
	}
	if failed != nil {
		t.blockTask(failed)
		return
	}
	if t.raiseRoute(group) {
		return
	}
	remaining := origin.sumClients(group).ActiveCount
	isFenced := t.isRoutedTo(group, destination)
	if isFenced && (remaining == 0 || t.isStandalone()) {
		t.completeMove(group, destination)
		return
	}
	if !t.record.Operation.TaskStarted {
		if failed := t.checkMove(destination); failed != nil {
			t.blockTask(failed)
			return
		}
		if isForward && !t.recordBaseline() {
			return
		}
		if isForward && t.record.Operation.hasTask(taskBake) {
			// The present levels include the effect of the clients that an interrupted move has admitted.
			if baseline, _ := t.record.findPendingBake(group); baseline != nil && !t.isRoutedTo(group, t.source) {
				t.next.Operation.Baseline = baseline
			}
			t.recordPendingBake(group)
		}
		t.startTask()
		t.decide(DecisionMove, "moving %d clients of group %q to cluster %s", t.countReportedClients(group, origin),
			group, destination.Name)
		return
	}

	if t.task.clientCount == 0 && origin.hasQuorum() {
		t.task.clientCount = remaining + destination.sumClients(group).ActiveCount
		t.task.reportedClientCount = t.countReportedClients(group, origin) + t.countReportedClients(group, destination)
		if isForward {
			t.task.clientCount += countEtcdConnections(origin.recent, group)
		}
	}
	t.reportActivity("moving group %q to cluster %s", group, destination.Name)
	if t.hasStockClients(group) && isForward && !isFenced {
		remaining = t.task.clientCount - t.task.clientCount*int64(t.getRoute(group).Admitted)/replication.FullAdmission
	}
	t.reportCount(t.task.reportedClientCount*max(0, t.task.clientCount-remaining)/max(1, t.task.clientCount),
		t.task.reportedClientCount, UnitClients)
	switch {
	case isForward && t.durable.Paused:
		t.reportPause()
		t.pauseIfUnhealthy(group)
	case isForward && t.pauseIfUnhealthy(group):
	case !isForward && t.checkMove(destination) != nil:
		t.blockTask(t.checkMove(destination))
	case isFenced && !isForward && t.hasRoutesToReturn():
		t.deferDrain()
	case isFenced:
		t.waitForDrain(group, origin)
	default:
		t.advanceRoute(group, origin, destination)
	}
}

// countReportedClients counts as the status does. The pace also counts the sessions that only carry stock clients.
func (f *observedSite) countReportedClients(group string, cluster *observedCluster) int64 {
	sourceCount, targetCount := f.countClients(group, f.listEtcdHosts())
	if cluster == f.source {
		return sourceCount
	}
	return targetCount
}

// raiseRoute reports whether a client of group holds an epoch that outranks the route, and then raises the route above
// it.
func (t *tick) raiseRoute(group string) bool {
	route, reported := t.getRoute(group),
		max(t.source.sumClients(group).ReportedEpoch, t.target.sumClients(group).ReportedEpoch)
	if !route.IsOutrankedBy(reported) {
		return false
	}
	t.reportActivity("raising the epoch of group %q from %d above %d, which its clients hold", group, route.Epoch,
		reported)
	update := replication.RouteUpdate{
		Group: group, ClusterEpoch: t.configuration.Epoch, GroupEpoch: route.Epoch, ReportedEpoch: reported,
	}
	subject := xxh3.HashString(fmt.Sprint(group, route.Epoch, "raise"))
	t.executeCommand(&t.routeSender, subject, repeatInterval, t.primary, replication.Command{Route: &update})
	return true
}

func (t *tick) completeMove(group string, destination *observedCluster) {
	origin := t.getOtherCluster(destination)
	uncounted := origin.describeUncountedNodes()
	if failed := t.checkClientCounts(origin); failed != nil && destination == t.target {
		t.blockTask(failed)
		return
	} else if failed != nil {
		uncounted = failed.reason
	}
	// An update of an earlier step may change the route until the primary has seen this one. It need not see a later
	// pause or resume.
	if !t.isPreview && t.lacksStep(t.primary, t.durable.getBaseSerial()) {
		t.blockTask(refuseTemporarily(commandStatus, "cluster %s has not confirmed this step%s", t.primary.Name,
			t.stepSenders[t.primary.role].describeError()))
		return
	}
	// A forward step takes no serial, so this leader's own updates are awaited too.
	if !t.record.Operation.TaskStarted && !t.routeSender.isQuiet(t.now) {
		return
	}
	if destination == t.source {
		t.clearPendingBake(group)
	} else {
		t.recordMovedRoute(group)
	}
	// The fence also applies to uncounted clients, and they must not block a rollback of the other groups.
	if uncounted != "" && !t.isStandalone() {
		t.finishTask("%q is routed to %s, but %s", group, destination.Name, uncounted)
		return
	}
	if group == kv.AllGroups {
		t.finishTask("new groups start on %s", destination.Name)
		return
	}
	t.finishTask("%q is on %s", group, destination.Name)
}

// hasRoutesToReturn reports whether a later task may still have to route a group to the source.
func (t *tick) hasRoutesToReturn() bool {
	operation := t.record.Operation
	return slices.ContainsFunc(operation.Tasks[operation.TaskIndex+1:], func(task Task) bool {
		return task.Kind == taskListUnplanned || task.Kind == taskMoveBack && !t.isRoutedTo(task.Group, t.source)
	})
}

// deferDrain repeats the current task after the other moves, so that its last clients hold up no other group.
func (t *tick) deferDrain() {
	operation := t.next.Operation
	index := len(operation.Tasks)
	if operation.hasTask(taskCloseLink) {
		index-- // Those clients need the link.
	}
	operation.Tasks = slices.Insert(slices.Clone(operation.Tasks), index, operation.Tasks[operation.TaskIndex])
	t.finishTask("")
}

func (t *tick) waitForDrain(group string, origin *observedCluster) {
	remaining := origin.sumClients(group).ActiveCount
	t.reportActivity("group %q is fenced; waiting for %d responsive clients to leave cluster %s", group, remaining,
		origin.Name)
	if t.measureDuration(t.getTaskTimer(timerDrain)) >= drainTimeout {
		t.endOperation(OutcomeInterrupted,
			fmt.Sprintf("%d responsive clients of group %q are still on cluster %s %s after the fence, expected "+
				"none; check that they can reach cluster %s; next: %s",
				remaining, group, origin.Name, drainTimeout, t.getOtherCluster(origin).Name,
				"cutover clients --problems"))
	}
}

func (t *tick) advanceRoute(group string, origin, destination *observedCluster) {
	route := t.getRoute(group)
	update := replication.RouteUpdate{
		Group: group, ClusterEpoch: t.configuration.Epoch, GroupEpoch: route.Epoch,
		Destination: destination.Name, Admitted: replication.FullAdmission,
	}
	interval := repeatInterval
	switch {
	case route.Home == destination.Name:
		update.Fence = true // This cancels the move in the other direction.
	case origin == t.target && t.isLost(origin):
		update.Fence = true // Its clients are falling back by themselves.
	case t.isWithin(t.getTaskTimer(timerUnknownClientCount), t.task.clientCount == 0 && !origin.hasQuorum(),
		*t.settings.Pace.FenceTimeout):
		return // The pace needs a count. A rollback must complete without one.
	case route.Admitted < replication.FullAdmission:
		update.Admitted, interval = t.computeAdmission(route, origin), admissionInterval
		if update.Admitted <= route.Admitted && route.MovingTo != "" {
			return
		}
	case !t.isWithin(t.getTaskTimer(timerFullAdmission), !hasDrained(origin, route), *t.settings.Pace.FenceTimeout):
		update.Fence = true
	default:
		return
	}
	subject := xxh3.HashString(fmt.Sprint(group, route.Epoch, update.Fence))
	t.executeCommand(&t.routeSender, subject, interval, t.primary, replication.Command{Route: &update})
}

// hasDrained reports whether no node of origin has, or would still accept, an active client of the group.
func hasDrained(origin *observedCluster, route replication.Route) bool {
	return origin.hasQuorum() && !slices.ContainsFunc(origin.recent, func(status *replication.Status) bool {
		return findClients(status, route.Group).ActiveCount > 0 ||
			status.Serving && status.Control.Routes.Get(route.Group) != route
	})
}

// computeAdmission advances the share of admitted clients by the time since the previous tick.
func (t *tick) computeAdmission(route replication.Route, origin *observedCluster) uint32 {
	pace := t.settings.Pace
	if pace.Unpaced || t.task.clientCount == 0 {
		return replication.FullAdmission
	}
	clientsPerSecond := float64(*pace.ClientsPerSecond)
	if t.hasStockClients(route.Group) && origin == t.source {
		clientsPerSecond /= etcdConnectionCost
	}
	backlog := origin.sumClients(route.Group).MisplacedCount
	// A move back is foreground: it gives load back, and a rollback waits for it.
	if origin == t.source {
		reading := t.readHeadroom(t.source, route)
		if other := t.readHeadroom(t.target, route); other.GetMoveShare() < reading.GetMoveShare() {
			reading = other
		}
		if share := reading.GetMoveShare(); share < 1 {
			clientsPerSecond = share.GetMoveRate(clientsPerSecond,
				max(t.task.clientCount, t.source.countActiveClients()+t.target.countActiveClients()))
			t.output.Progress.Message += fmt.Sprintf("; slowed to %.0f clients/s because the mean write latency is %s",
				clientsPerSecond, roundDuration(reading.Latency))
		}
	}
	if float64(backlog) > float64(*pace.ClientsPerSecond)*maxAdmissionBacklog.Seconds() {
		clientsPerSecond /= 4
		t.output.Progress.Message += fmt.Sprintf("; slowed because %d admitted clients have not switched yet", backlog)
	}
	sharePerSecond := clientsPerSecond / float64(t.task.clientCount) * replication.FullAdmission
	elapsed := t.elapsed
	if t.task.admitted == 0 {
		elapsed, t.task.admitted = admissionInterval, float64(route.Admitted)
	}
	t.task.admitted = min(t.task.admitted+sharePerSecond*elapsed.Seconds(),
		float64(route.Admitted)+1+sharePerSecond*maxAdmissionLead.Seconds())
	return uint32(min(math.Ceil(t.task.admitted), replication.FullAdmission))
}

// readHeadroom returns the load of cluster, with a limit that excuses the latency that the move of route found.
func (t *tick) readHeadroom(cluster *observedCluster, route replication.Route) headroom.Reading {
	reading := replication.GetHeadroom(cluster.recent)
	if t.task.admitted == 0 || route.Admitted < maxProbingAdmission {
		t.task.priorLatencies[cluster.role] = reading.Sustained
	}
	return reading.ExcuseLatency(t.task.priorLatencies[cluster.role])
}

func (t *tick) insertUnplannedGroups() {
	if failed := t.checkPrimary(); failed != nil {
		t.blockTask(failed)
		return
	}
	operation := t.next.Operation
	var tasks []Task
	for _, group := range t.listUnplannedRoutes() {
		if !t.isRoutedTo(group, t.source) || t.target.sumClients(group).ActiveCount > 0 {
			tasks = append(tasks, Task{Kind: taskMoveBack, Group: group})
		}
	}
	t.next.LacksBaseline = false // The source is the primary again, and has every planned group.
	operation.Tasks = slices.Concat(operation.Tasks[:operation.TaskIndex+1], tasks,
		operation.Tasks[operation.TaskIndex+1:])
	t.finishTask("")
}
