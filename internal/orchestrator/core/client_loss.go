package core

import (
	"fmt"
	"slices"
)

// countGroupClients returns the responsive clients of each planned group on both clusters, and their sum under "".
func (f *observedSite) countGroupClients() map[string]int64 {
	counts, hosts := map[string]int64{}, f.listEtcdHosts()
	for _, group := range f.site.ListGroups() {
		sourceCount, targetCount := f.countClients(group, hosts)
		counts[group] = sourceCount + targetCount
		counts[""] += counts[group]
	}
	return counts
}

// countSteadyClients returns the fewest clients that group had in any sample, so that short-lived ones do not count.
func (r *rateTracker) countSteadyClients(group string) int64 {
	var counts []int64
	for _, taken := range r.samples {
		counts = append(counts, taken.clientCounts[group])
	}
	return slices.Min(counts)
}

// findClientLoss says that too many clients of the current task's group have vanished, or returns "".
// After the promote the group is "", which stands for all.
func (t *tick) findClientLoss() string {
	operation := t.record.Operation
	group, baseline := operation.Tasks[operation.TaskIndex].Group, operation.Baseline.ClientCount
	count, isCounted := t.rates.samples[len(t.rates.samples)-1].clientCounts[group]
	limit := t.settings.Gates.GetMaxClientLoss()
	// The missing clients may be on a node that the orchestrator does not reach.
	if !isCounted || float64(baseline-count) <= limit*float64(baseline) ||
		len(t.source.uncountedNodes)+len(t.target.uncountedNodes) > 0 {
		return ""
	}
	subject := "the site's"
	if group != "" {
		subject = fmt.Sprintf("group %q's", group)
	}
	return fmt.Sprintf("%s responsive clients fell from %d to %d, by more than gates.max_client_loss %g", subject,
		baseline, count, limit)
}
