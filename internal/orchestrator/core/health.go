package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	sampleInterval = 250 * time.Millisecond
	// recentSampleCount samples give the current rates, and all kept ones the baseline.
	recentSampleCount = 8
	maxSampleCount    = 120
	// minSampleCount samples span a second, the shortest period of a rate.
	minSampleCount = 5
)

// HealthLevels holds the measurements that a move must not raise.
type HealthLevels struct {
	ErrorsPerSecond   float64 `json:"errors_per_second"`
	ExpiriesPerSecond float64 `json:"expiries_per_second"`
	// ClientCount is the steady size of the moved group, or of all groups for a promote. A move must not lower it.
	ClientCount int64 `json:"client_count,omitempty"`
}

type counters struct{ errorCount, expiryCount int64 }

type sample struct {
	time time.Time
	counters
	clientCounts map[string]int64
	// uncountedServerCount is the number of nodes and gateways whose clients clientCounts may lack.
	uncountedServerCount int
}

// rateTracker turns the nodes' counters, which restart with their processes, into site-wide rates.
type rateTracker struct {
	// nodes holds the latest counters by node address. It is empty if the latest sample had none.
	nodes   map[string]sample
	samples []sample
}

func (r *rateTracker) addSample(now time.Time, observed *observedSite) {
	if len(r.nodes) == 0 {
		r.samples = nil // An interval without counters would count as one without errors.
	}
	var latest sample
	if len(r.samples) > 0 {
		latest = r.samples[len(r.samples)-1]
	}
	if now.Sub(latest.time) < sampleInterval {
		return
	}
	nodes := map[string]sample{}
	for _, cluster := range []*observedCluster{observed.source, observed.target} {
		for _, view := range cluster.views {
			if !cluster.isRecent(view) {
				continue
			}
			nodes[view.Address] = sample{
				time: now, counters: counters{view.Status.FailedRequestCount, view.Status.ExpiredLeaseCount},
			}
			increase := r.getIncrease(view.Address, nodes[view.Address])
			latest.errorCount += increase.errorCount
			// Every node applies each expiry.
			if view.Status == cmp.Or(observed.primary.leader, observed.primary.latest) {
				latest.expiryCount += increase.expiryCount
			}
		}
	}
	if !observed.capabilities.ServesClients {
		for _, view := range observed.listRecentGateways() {
			nodes[view.Address] = sample{time: now, counters: counters{errorCount: view.Status.FailedRequestCount}}
			latest.errorCount += r.getIncrease(view.Address, nodes[view.Address]).errorCount
		}
	}
	latest.time, latest.clientCounts = now, observed.countGroupClients()
	latest.uncountedServerCount = observed.countUncountedServers()
	if len(nodes) == 0 || len(r.nodes) == 0 {
		r.nodes = nodes
	}
	maps.Copy(r.nodes, nodes)
	r.samples = append(r.samples[max(0, len(r.samples)+1-maxSampleCount):], latest)
}

// getIncrease returns by how much the counters of the node at address have risen. After a gap in its statuses that is
// longer than the period of the current rates, only that period's share of the errors counts. The expiries of a gap
// have been counted on another node.
func (r *rateTracker) getIncrease(address string, current sample) (increase counters) {
	previous, found := r.nodes[address]
	if !found {
		return increase
	}
	share := min(1, float64(recentSampleCount*sampleInterval)/float64(current.time.Sub(previous.time)))
	increase.errorCount = int64(share * float64(max(0, current.errorCount-previous.errorCount)))
	if previous.time.Equal(r.samples[len(r.samples)-1].time) {
		increase.expiryCount = max(0, current.expiryCount-previous.expiryCount)
	}
	return increase
}

// computeRates returns the mean rates over the latest sampleCount intervals.
func (r *rateTracker) computeRates(sampleCount int) HealthLevels {
	first, last := r.samples[max(0, len(r.samples)-1-sampleCount)], r.samples[len(r.samples)-1]
	seconds := max(last.time.Sub(first.time), time.Second).Seconds()
	return HealthLevels{
		ErrorsPerSecond:   float64(last.errorCount-first.errorCount) / seconds,
		ExpiriesPerSecond: float64(last.expiryCount-first.expiryCount) / seconds,
	}
}

func (r *rateTracker) getBaseline() HealthLevels {
	overall, recent := r.computeRates(maxSampleCount), r.computeRates(recentSampleCount)
	return HealthLevels{
		ErrorsPerSecond:   max(overall.ErrorsPerSecond, recent.ErrorsPerSecond),
		ExpiriesPerSecond: max(overall.ExpiriesPerSecond, recent.ExpiriesPerSecond),
	}
}

func (r *rateTracker) hasRates() bool { return len(r.samples) >= minSampleCount }

// waitForRates reports whether too few samples exist to judge the site, as after an election of the orchestrator.
func (t *tick) waitForRates() bool {
	isWaiting := !t.rates.hasRates()
	if isWaiting {
		t.reportActivity("measuring the rates of failed requests and lease expiries")
	}
	return isWaiting
}

// recordBaseline adds the present levels to the next decision. It returns false while they are unknown.
func (t *tick) recordBaseline() bool {
	if t.waitForRates() {
		return false
	}
	operation, baseline := t.next.Operation, t.rates.getBaseline()
	baseline.ClientCount = t.countSteadyClients(operation.Tasks[operation.TaskIndex].Group)
	operation.Baseline = &baseline
	return true
}

// findHealthProblem says why a move to the target should not continue, or returns "".
// isKnown is false if the task must wait for more samples, or for a decision of this tick.
func (t *tick) findHealthProblem() (problem string, isKnown bool) {
	operation := t.next.Operation
	switch failed := t.checkMove(t.target); {
	case failed != nil:
		return failed.reason, true
	case !t.rates.hasRates() && operation.isAtTask(taskMove) && !operation.ExceedsBaseline:
		return "", true
	case t.waitForRates():
		return "", false
	case operation.Baseline == nil: // A reconciliation added the bake, or the log had format 2.
		t.recordBaseline()
		t.next.LacksBaseline = true
		if operation.hasTask(taskBake) {
			t.recordPendingBake(operation.Tasks[operation.TaskIndex].Group)
		}
		t.decide(DecisionAdvance, "measured the baseline of the gates")
		return "", false
	}
	problem = cmp.Or(t.findRateProblem(), t.findClientLoss())
	if operation.ExceedsBaseline != (problem != "") {
		operation.ExceedsBaseline = problem != ""
		t.decide(DecisionAdvance, "%s",
			cmp.Or(problem, "failed requests, lease expiries and clients are within their gates again"))
		return "", false
	}
	if problem != "" || !operation.isAtTask(taskBake) {
		return problem, true
	}
	failed, isKnown := t.pollHooks()
	if failed != nil {
		problem = failed.reason
	}
	return problem, isKnown
}

func (t *tick) findRateProblem() string {
	recent, baseline, gates := t.rates.computeRates(recentSampleCount), t.record.Operation.Baseline, t.settings.Gates
	if recent.ErrorsPerSecond > baseline.ErrorsPerSecond+*gates.MaxErrorRate {
		return fmt.Sprintf("failed requests rose from %.0f/s to %.0f/s, by more than gates.max_error_rate %g",
			baseline.ErrorsPerSecond, recent.ErrorsPerSecond, *gates.MaxErrorRate)
	}
	if recent.ExpiriesPerSecond > baseline.ExpiriesPerSecond+*gates.MaxLeaseExpiryRate {
		return fmt.Sprintf("lease expiries rose from %.0f/s to %.0f/s, by more than gates.max_lease_expiry_rate %g",
			baseline.ExpiriesPerSecond, recent.ExpiriesPerSecond, *gates.MaxLeaseExpiryRate)
	}
	return ""
}

// pauseIfUnhealthy reports whether the current task must wait. If the problem
// persists, it replaces the remaining tasks with a move of group back to the source.
func (t *tick) pauseIfUnhealthy(group string) bool {
	problem, isKnown := t.findHealthProblem()
	if problem == "" {
		return !isKnown
	}
	paused := t.measureDuration(t.getTaskTimer(timerFailedHealthGate))
	t.reportActivity("paused for %s of %s because %s", paused.Round(time.Second), *t.settings.Gates.RollbackAfter,
		problem)
	if paused < *t.settings.Gates.RollbackAfter {
		return true
	}
	failure := fmt.Sprintf("%s, and that persisted for gates.rollback_after %s", problem,
		*t.settings.Gates.RollbackAfter)
	if group == "" {
		t.recordPendingBake("") // A log of format 2 records no pending bake.
		t.endOperation(OutcomeInterrupted,
			fmt.Sprintf("%s; cluster %s is still the primary; next: cutover rollback all, or cutover run", failure,
				t.primary.Name))
		return true
	}
	operation := t.next.Operation
	operation.Failure, operation.TaskStarted = failure, false
	operation.TaskIndex++
	t.next.StepSerial++ // No delayed admission may follow the move back.
	operation.Tasks = append(slices.Clip(operation.Tasks[:operation.TaskIndex]), Task{Kind: taskMoveBack, Group: group})
	t.setLastRecovery("decided to move group %q back: %s", group, failure)
	t.decide(DecisionAdvance, "%s", t.next.LastRecovery)
	return true
}

// GroupBake is the bake after the move of Group. Baseline, if known, precedes that move.
type GroupBake struct {
	Group    string        `json:"group"`
	Baseline *HealthLevels `json:"baseline,omitempty"`
	// Next continues an immutable list, which has each group at most once.
	Next *GroupBake `json:"next,omitempty"`
}

// removeGroups returns the list from b without the groups that shouldRemove selects. b may be nil.
func (b *GroupBake) removeGroups(shouldRemove func(group string) bool) *GroupBake {
	if b == nil {
		return nil
	}
	next := b.Next.removeGroups(shouldRemove)
	if shouldRemove(b.Group) {
		return next
	}
	return &GroupBake{Group: b.Group, Baseline: b.Baseline, Next: next}
}

// findPendingBake reports whether the bake of group, or of the promote if group is empty, has yet to pass.
func (r Record) findPendingBake(group string) (baseline *HealthLevels, isPending bool) {
	for bake := r.PendingGroupBake; bake != nil; bake = bake.Next {
		if bake.Group == group {
			return bake.Baseline, true
		}
	}
	if group != "" {
		return nil, false
	}
	return r.PendingBakeBaseline, r.HasPendingBake
}

func (t *tick) recordPendingBake(group string) {
	if group == "" {
		t.next.HasPendingBake, t.next.PendingBakeBaseline = true, t.next.Operation.Baseline
	} else {
		t.recordGroupBake(group, t.next.Operation.Baseline)
	}
}

// recordGroupBake replaces the pending bake of group, and drops those of groups that have left the plan.
func (t *tick) recordGroupBake(group string, baseline *HealthLevels) {
	others := t.record.PendingGroupBake.removeGroups(func(other string) bool {
		return other == group || !slices.Contains(t.site.ListGroups(), other)
	})
	t.next.PendingGroupBake = &GroupBake{Group: group, Baseline: baseline, Next: others}
}

func (t *tick) clearPendingBake(group string) {
	if group == "" {
		t.next.HasPendingBake, t.next.PendingBakeBaseline = false, nil
	} else {
		t.next.PendingGroupBake = t.record.PendingGroupBake.removeGroups(func(other string) bool {
			return other == group
		})
	}
}

// requireBakeAfterPromote adds the pending bake to the decision that makes the target the primary, so that no
// interruption skips it.
func (t *tick) requireBakeAfterPromote() {
	switch {
	case t.record.Transition.To.Primary == t.target.Name || t.next.Transition.To.Primary != t.target.Name:
	case t.record.Transition.To.Epoch == 0 && t.record.HasPendingBake: // The site's earlier name recorded the promote.
	case t.decision.Kind == DecisionReconcile: // The log has lost the promote, and the outcome of its bake.
		t.next.HasPendingBake, t.next.PendingBakeBaseline = true, nil
	case t.record.Operation.hasTask(taskBake):
		t.recordPendingBake("")
	}
}

func (r Record) getMovedRoutes() replication.Routes {
	return *cmp.Or(r.MovedRoutes, &replication.Routes{})
}

func (t *tick) recordMovedRoute(group string) {
	routes, planned := t.record.getMovedRoutes().With(t.getRoute(group)), t.site.ListGroups()
	routes.Groups = slices.DeleteFunc(routes.Groups, func(route replication.Route) bool {
		return !slices.Contains(planned, route.Group)
	})
	t.next.MovedRoutes = &routes
}

// requireBakeAfterReconciledMove adds a pending bake if statuses show a move that the log lacks, because the outcome of
// its bake is lost too. The baselines are lost as well, so the last such group's bake suffices. A status may be nil.
func (t *tick) requireBakeAfterReconciledMove(statuses ...*replication.Status) {
	for _, group := range slices.Backward(t.site.ListGroups()) {
		for _, status := range statuses {
			if status == nil {
				continue
			}
			if route := status.Control.Routes.Get(group); route.Home == t.target.Name &&
				route.Epoch != t.record.getMovedRoutes().Get(group).Epoch {
				if _, isPending := t.record.findPendingBake(group); !isPending {
					t.recordGroupBake(group, nil)
				}
				return
			}
		}
	}
}

// runBake waits until the site has been healthy for the bake time. group is the
// group that has just moved, or empty after the promote.
func (t *tick) runBake(group string) {
	if _, isPending := t.record.findPendingBake(group); !isPending { // The log had format 2 when the task started.
		t.recordPendingBake(group)
		t.decide(DecisionAdvance, "the bake has yet to pass")
		return
	}
	if t.pauseIfUnhealthy(group) {
		return
	}
	remaining := *t.settings.BakeTime - t.measureDuration(t.getTaskTimer(timerBake))
	if remaining > 0 {
		change := "the promote"
		if group != "" {
			change = fmt.Sprintf("the move of group %q", group)
		}
		t.reportActivity("observing %s for bake_time %s", change, *t.settings.BakeTime)
		t.output.Progress.Remaining = remaining
		return
	}
	t.clearPendingBake(group)
	t.finishTask("")
}
