package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	sampleInterval = 250 * time.Millisecond
	// recentSampleCount samples give the current rates, and all kept ones the baseline.
	recentSampleCount = 8
	maxSampleCount    = 120
)

// healthLevels holds the measurements that a move must not raise.
type healthLevels struct {
	errorsPerSecond, expiriesPerSecond float64
	// hasRates is false until enough samples exist, as just after an election of the orchestrator.
	hasRates bool
}

type counters struct{ errorCount, expiryCount int64 }

type sample struct {
	time time.Time
	counters
}

// rateTracker turns the nodes' counters, which restart with their processes, into site-wide rates.
type rateTracker struct {
	// nodes holds the latest counters by node address.
	nodes   map[string]counters
	samples []sample
}

func (r *rateTracker) addSample(now time.Time, facts *siteFacts) {
	var latest sample
	if len(r.samples) > 0 {
		latest = r.samples[len(r.samples)-1]
	}
	if now.Sub(latest.time) < sampleInterval {
		return
	}
	nodes := map[string]counters{}
	for _, cluster := range []*clusterFacts{facts.source, facts.target} {
		for _, view := range cluster.views {
			if !cluster.isFresh(view) {
				continue
			}
			current := counters{view.Status.FailedRequestCount, view.Status.ExpiredLeaseCount}
			nodes[view.Address] = current
			previous, found := r.nodes[view.Address]
			if !found {
				continue
			}
			latest.errorCount += max(0, current.errorCount-previous.errorCount)
			if view.Status == cmp.Or(facts.primary.leader, facts.primary.latest) { // Every node applies each expiry.
				latest.expiryCount += max(0, current.expiryCount-previous.expiryCount)
			}
		}
	}
	latest.time = now
	r.nodes = nodes
	r.samples = append(r.samples[max(0, len(r.samples)+1-maxSampleCount):], latest)
}

// computeRates returns the mean rates over the latest sampleCount intervals.
func (r *rateTracker) computeRates(sampleCount int) healthLevels {
	first, last := r.samples[max(0, len(r.samples)-1-sampleCount)], r.samples[len(r.samples)-1]
	seconds := max(last.time.Sub(first.time), time.Second).Seconds()
	return healthLevels{
		errorsPerSecond:   float64(last.errorCount-first.errorCount) / seconds,
		expiriesPerSecond: float64(last.expiryCount-first.expiryCount) / seconds,
	}
}

func (r *rateTracker) getBaseline() healthLevels {
	overall, recent := r.computeRates(maxSampleCount), r.computeRates(recentSampleCount)
	return healthLevels{
		errorsPerSecond:   max(overall.errorsPerSecond, recent.errorsPerSecond),
		expiriesPerSecond: max(overall.expiriesPerSecond, recent.expiriesPerSecond),
		hasRates:          len(r.samples) > recentSampleCount+1,
	}
}

// findHealthProblem says why a move to the target should not continue, or returns "".
func (t *tick) findHealthProblem() string {
	if failed := t.checkMove(t.target); failed != nil {
		return failed.reason
	}
	if !t.task.baseline.hasRates {
		t.task.baseline = t.rates.getBaseline()
	}
	recent, baseline, gates := t.rates.computeRates(recentSampleCount), t.task.baseline, t.settings.Gates
	if recent.errorsPerSecond > baseline.errorsPerSecond+*gates.MaxErrorRate {
		return fmt.Sprintf("failed requests rose from %.0f/s to %.0f/s, by more than gates.max_error_rate %g",
			baseline.errorsPerSecond, recent.errorsPerSecond, *gates.MaxErrorRate)
	}
	if recent.expiriesPerSecond > baseline.expiriesPerSecond+*gates.MaxLeaseExpiryRate {
		return fmt.Sprintf("lease expiries rose from %.0f/s to %.0f/s, by more than gates.max_lease_expiry_rate %g",
			baseline.expiriesPerSecond, recent.expiriesPerSecond, *gates.MaxLeaseExpiryRate)
	}
	return ""
}

// pauseIfUnhealthy reports whether the current task must wait. If the problem
// persists, it replaces the remaining tasks with a move of group back to the source.
func (t *tick) pauseIfUnhealthy(group string) bool {
	problem := t.findHealthProblem()
	if problem == "" {
		return false
	}
	paused := t.measureCondition("unhealthy", t.task.serial)
	t.reportActivity("paused for %s of %s because %s", paused.Round(time.Second), *t.settings.Gates.RollbackAfter, problem)
	if paused < *t.settings.Gates.RollbackAfter {
		return true
	}
	failure := fmt.Sprintf("%s, and that persisted for gates.rollback_after %s", problem, *t.settings.Gates.RollbackAfter)
	if group == "" {
		t.endOperation(OutcomeInterrupted, fmt.Sprintf("%s; cluster %s is still the primary; next: cutover rollback all, or cutover run", failure, t.primary.Name))
		return true
	}
	operation := t.next.Operation
	operation.Failure, operation.TaskStarted = failure, false
	operation.TaskIndex++
	if !t.state.HasEarlierRules {
		t.next.StepSerial++ // No delayed admission may follow the move back.
	}
	operation.Tasks = append(slices.Clip(operation.Tasks[:operation.TaskIndex]), Task{Kind: taskMoveBack, Group: group})
	t.next.LastRecovery = fmt.Sprintf("moved group %q back: %s", group, failure)
	t.decide(DecisionAdvance, "%s", t.next.LastRecovery)
	return true
}

// runBake waits until the site has been healthy for the bake time. group is the
// group that has just moved, or empty after the promote.
func (t *tick) runBake(group string) {
	if t.pauseIfUnhealthy(group) {
		return
	}
	remaining := *t.settings.BakeTime - t.measureCondition("bake", t.task.serial)
	if remaining > 0 {
		change := "the promote"
		if group != "" {
			change = fmt.Sprintf("the move of group %q", group)
		}
		t.reportActivity("observing %s for bake_time %s", change, *t.settings.BakeTime)
		t.output.Progress.Remaining = remaining
		return
	}
	t.finishTask("")
}
