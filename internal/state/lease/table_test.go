package lease

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// A 10 s lease is granted at grantClock, and a renewal is executed at 20 s.
func TestDelayedRenewalIsBackdated(t *testing.T) {
	for name, test := range map[string]struct{ grantClock, sendClock, expectedStart time.Duration }{
		"no send clock":             {11 * time.Second, 0, 20 * time.Second},
		"lease clock has stalled":   {11 * time.Second, 25 * time.Second, 20 * time.Second},
		"delayed":                   {11 * time.Second, 17 * time.Second, 17 * time.Second},
		"delayed past half the TTL": {11 * time.Second, 12 * time.Second, 15 * time.Second},
		"deadline is already later": {19 * time.Second, 17 * time.Second, 19 * time.Second},
	} {
		table := NewTable(replication.LeaseTime(test.grantClock))
		table.Put(table.NewLease(1, 10))
		table.SetClock(replication.LeaseTime(20 * time.Second))
		table.Renew(kv.LeaseRenewal{Lease: 1, SendClock: test.sendClock})
		renewed, _ := table.Get(1)
		if start := time.Duration(renewed.Deadline) - deadlineMargin - 10*time.Second; start != test.expectedStart {
			t.Errorf("%s: TTL starts at %v, expected %v", name, start, test.expectedStart)
		}
	}
}

func hasExpiredLease(table *Table) bool {
	for range table.DrainExpired(Deferral{}) {
		return true
	}
	return false
}

// A table that is rebuilt from the leases stands for a replica that has loaded a checkpoint.
func TestGroupsTakeTurnsToExpireInDeadlineOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := NewTable(0)
		drawID := func(t *rapid.T) kv.LeaseID { return kv.LeaseID(rapid.IntRange(1, 8).Draw(t, "id")) }
		drawGroup := rapid.SampledFrom([]replication.LeaseGroup{0, 1, 2})
		t.Repeat(map[string]func(*rapid.T){
			"grant": func(t *rapid.T) {
				granted := table.NewLease(drawID(t), rapid.Int64Range(2, 20).Draw(t, "ttl"))
				granted.Group = drawGroup.Draw(t, "group")
				table.Put(granted)
			},
			"renew":  func(t *rapid.T) { table.Renew(kv.LeaseRenewal{Lease: drawID(t)}) },
			"revoke": func(t *rapid.T) { table.Delete(drawID(t)) },
			"tick":   func(*rapid.T) { table.SetClock(table.GetClock() + replication.LeaseTime(9*time.Second)) },
			"expire": func(t *rapid.T) {
				leases, rebuilt := table.Capture()(), NewTable(table.GetClock())
				for _, lease := range leases {
					rebuilt.Put(lease)
				}
				if rebuilt.GetDigest() != table.GetDigest() || len(rebuilt.groups) != len(table.groups) {
					t.Fatalf("leases %+v have digest %x and %d groups; expected %x and %d", leases, table.GetDigest(),
						len(table.groups), rebuilt.GetDigest(), len(rebuilt.groups))
				}
				deferral := Deferral{Groups: []replication.LeaseGroup{drawGroup.Draw(t, "deferred")}}
				leases = slices.DeleteFunc(leases, func(lease replication.Lease) bool {
					return lease.Deadline > table.GetClock() || lease.Group == deferral.Groups[0] &&
						time.Duration(table.GetClock()-lease.Deadline) < MaxExpiryDelay
				})
				slices.SortStableFunc(leases, func(a, b replication.Lease) int {
					return cmp.Compare(a.Deadline, b.Deadline)
				})
				turns, counts := map[kv.LeaseID]int{}, map[replication.LeaseGroup]int{}
				for _, lease := range leases {
					turns[lease.ID] = counts[lease.Group]
					counts[lease.Group]++
				}
				slices.SortFunc(leases, func(a, b replication.Lease) int {
					return cmp.Or(turns[a.ID]-turns[b.ID], cmp.Compare(a.Group, b.Group))
				})
				for _, replica := range []*Table{table, rebuilt} {
					var expired []replication.Lease
					for id := range replica.DrainExpired(deferral) {
						lease, _ := replica.Get(id)
						expired = append(expired, lease)
						replica.Delete(id)
					}
					if !slices.Equal(expired, leases) {
						t.Fatalf("the leases %+v expired at %d, expected %+v", expired, table.GetClock(), leases)
					}
				}
			},
		})
	})
}

// BenchmarkRenew renews 60,000 leases of 10 s at 18,000 a second of the lease clock.
func BenchmarkRenew(b *testing.B) {
	const leaseCount, renewalsPerTick = 60_000, 1800
	table, ids := NewTable(0), make([]kv.LeaseID, leaseCount)
	for i := range ids {
		ids[i] = kv.LeaseID(rand.Int64())
		table.Put(table.NewLease(ids[i], 10))
	}
	for i := 0; b.Loop(); i++ {
		table.Renew(kv.LeaseRenewal{Lease: ids[i%leaseCount]})
		if i%renewalsPerTick == 0 {
			table.SetClock(table.GetClock() + replication.LeaseTime(100*time.Millisecond))
		}
	}
}
