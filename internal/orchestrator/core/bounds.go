package core

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// discountBulkWrite returns the part of stall that follows the last progress of a bulk write on either cluster.
// Such a write delays confirmations and all other writes, first on the primary and then on the standby.
func (f *observedSite) discountBulkWrite(stall time.Duration) time.Duration {
	for _, status := range slices.Concat(f.source.recent, f.target.recent) {
		if status.BulkProgressAge > 0 && !status.Recovering {
			stall = min(stall, status.BulkProgressAge)
		}
	}
	return stall
}

// checkMemory refuses a seed that would exhaust the standby's memory, and whose limit would stop the primary's writes.
func (f *observedSite) checkMemory() *refusal {
	size := f.primary.latest.DatabaseBytes
	count := f.standby.countNodes(func(status *replication.Status) bool {
		return status.MaxDatabaseBytes > 0 && status.MaxDatabaseBytes <= size
	})
	if f.isSeedOpen() || count == 0 {
		return nil
	}
	return refuseTemporarily(
		"compact, or give those nodes more memory or a higher --max-database-bytes, then cutover preflight",
		"the database of %s has reached the size limit of %d nodes of cluster %s", FormatBytes(size), count,
		f.standby.Name)
}
