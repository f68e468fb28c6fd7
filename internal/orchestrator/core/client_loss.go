package core

import (
	"cmp"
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

// countUncountedServers returns the number of nodes and gateways that may have clients, and have no recent status.
func (f *observedSite) countUncountedServers() int {
	return len(f.source.uncountedNodes) + len(f.target.uncountedNodes) + len(f.gateways) - len(f.listRecentGateways())
}

// countSteadyClients returns the fewest clients that group had in the most complete samples, so that short-lived ones
// do not count, and a missing status does not count as no clients.
func (t *tick) countSteadyClients(group string) int64 {
	// The missing statuses may have arrived since the latest sample.
	present := sample{clientCounts: t.countGroupClients(), uncountedServerCount: t.countUncountedServers()}
	return slices.MinFunc(append(slices.Clip(t.rates.samples), present), func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.uncountedServerCount, b.uncountedServerCount),
			cmp.Compare(a.clientCounts[group], b.clientCounts[group]))
	}).clientCounts[group]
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
