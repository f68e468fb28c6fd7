package lease

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Every write waits while a tick moves entries of the index.
func TestLeasesThatAreRenewedTogetherMoveInDifferentTicks(t *testing.T) {
	const leaseCount, maxMovedCount, tick = 2000, 200, replication.LeaseTime(100 * time.Millisecond)
	table, indexed := NewTable(0), map[kv.LeaseID]replication.LeaseTime{}
	for id := kv.LeaseID(1); id <= leaseCount; id++ {
		table.Put(table.NewLease(id, 10))
	}
	for tickCount := range 400 {
		table.SetClock(table.GetClock() + tick)
		movedCount := 0
		for id := kv.LeaseID(1); id <= leaseCount; id++ {
			if tickCount%33 == 0 {
				table.Renew(kv.LeaseRenewal{Lease: id})
			}
			stored, _ := table.byID.Get(id)
			if tickCount > 0 && stored.indexedDeadline != indexed[id] {
				movedCount++
			}
			indexed[id] = stored.indexedDeadline
		}
		if movedCount > maxMovedCount {
			t.Fatalf("tick %d moved %d of %d entries, expected at most %d", tickCount, movedCount, leaseCount,
				maxMovedCount)
		}
	}
}
