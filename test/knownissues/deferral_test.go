package knownissues_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// An overload delays the renewals of four leases. Three arrive at the end of the TTL, and the last one 3 s after them.
func TestLastDelayedRenewalOfAGroupFindsItsLease(t *testing.T) {
	table := lease.NewTable(0)
	for id := range kv.LeaseID(4) {
		table.Put(table.NewLease(id, 10))
	}
	table.SetClock(replication.LeaseTime(10 * time.Second))
	for id := range kv.LeaseID(3) {
		table.Renew(kv.LeaseRenewal{Lease: id, SendClock: 10 * time.Second})
	}
	table.SetClock(replication.LeaseTime(13 * time.Second))
	hasExpired := false
	for range table.DrainExpired(table.GetDeferral()) {
		hasExpired = true
		break
	}
	testsupport.ExpectFailure(t, "bug-overload-loses-live-lease", hasExpired,
		"a lease expired, because the deferral had ended")
}
