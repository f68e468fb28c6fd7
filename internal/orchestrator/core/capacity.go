package core

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
)

// maxCPUPercent is the share of the surviving servers' cores that their load may take. The rest is for the
// reconnections after a failure, and for a migration's own work.
const maxCPUPercent = 60

// tierCapacity sums the capacity of servers that share a load. Its limits leave out the largest server.
type tierCapacity struct {
	replication.Capacity
	serverCount int
}

// sumCapacity ignores the statuses of v0.2.0, which reports none.
func sumCapacity(statuses []*replication.Status) (tier tierCapacity) {
	var largestConnectionLimit, largestCPULimit int64
	for _, status := range statuses {
		if capacity := status.Capacity; capacity.MaxConnectionCount > 0 {
			tier.serverCount++
			tier.ConnectionCount += capacity.ConnectionCount
			tier.MaxConnectionCount += capacity.MaxConnectionCount
			tier.Millicores += capacity.Millicores
			tier.MaxMillicores += capacity.MaxMillicores
			largestConnectionLimit = max(largestConnectionLimit, capacity.MaxConnectionCount)
			largestCPULimit = max(largestCPULimit, capacity.MaxMillicores)
		}
	}
	if tier.serverCount > 1 {
		tier.MaxConnectionCount -= largestConnectionLimit
		tier.MaxMillicores -= largestCPULimit
	}
	return tier
}

// listShortages says what the tier, called name, would lack under load.
func (t tierCapacity) listShortages(name string, load replication.Capacity) (shortages []string) {
	if t.serverCount > 1 {
		name += ", with one server down,"
	}
	if t.serverCount > 0 && load.ConnectionCount > t.MaxConnectionCount {
		shortages = append(shortages, fmt.Sprintf(
			"%s can hold %d of the %d client connections; add gateways, or raise the descriptor limit",
			name, t.MaxConnectionCount, load.ConnectionCount))
	}
	if t.serverCount > 0 && load.Millicores*100 > t.MaxMillicores*maxCPUPercent {
		shortages = append(shortages, fmt.Sprintf(
			"%s would use %s of %s cores, and writes can wait over 2 s past %d%%; add gateways or cores",
			name, FormatCores(load.Millicores), FormatCores(t.MaxMillicores), maxCPUPercent))
	}
	return shortages
}

// FormatCores returns millicores as a number of cores.
func FormatCores(millicores int64) string { return fmt.Sprintf("%.1f", float64(millicores)/1000) }

// listCapacityShortages compares each cluster with the load of the busier one, which it must be able to take over.
func (f *observedSite) listCapacityShortages() (shortages []string) {
	source, target := sumCapacity(f.source.recent), sumCapacity(f.target.recent)
	load := replication.Capacity{
		ConnectionCount: max(source.ConnectionCount, target.ConnectionCount),
		Millicores:      max(source.Millicores, target.Millicores),
	}
	shortages = append(shortages, source.listShortages("cluster "+string(f.source.Name), load)...)
	shortages = append(shortages, target.listShortages("cluster "+string(f.target.Name), load)...)

	var statuses []*replication.Status
	for _, view := range listAnswering(f.listDedicatedGateways()) {
		statuses = append(statuses, view.Status)
	}
	if len(statuses) == 1 {
		shortages = append(shortages,
			"only one gateway answers, and its failure would send all its clients to the nodes")
	}
	gateways := sumCapacity(statuses)
	return append(shortages, gateways.listShortages("the gateways", gateways.Capacity)...)
}
