// Package lease holds the leases of a store and the replicated clock that expires them.
//
// Renewals and clock ticks are log entries, so expiry is deterministic and needs
// no state on the leader. See journal/lease-clock.md.
package lease

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/pagedmap"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// MinTTLSeconds is etcd's minimum. A shorter TTL is raised to it.
	MinTTLSeconds = 2
	// MaxTTLSeconds is etcd's maximum.
	MaxTTLSeconds = 9_000_000_000

	// MaxTick is the most that one tick advances the clock. Time beyond it counts as a stall.
	MaxTick = 250 * time.Millisecond

	// deadlineMargin covers the two ticks after a renewal in the log: either may
	// count time from before the renewal was sent. The third is proposed later than that.
	deadlineMargin = 2 * MaxTick
)

// Table is the set of leases. It is not safe for concurrent use.
type Table struct {
	clock replication.LeaseTime
	byID  pagedmap.Map[kv.LeaseID, record]
	// byDeadline has an entry for each lease, at or before its deadline. A renewal leaves
	// the entry alone, and the entry moves when the clock reaches it.
	byDeadline *btree.BTreeG[deadlineEntry]
	digest     uint64

	renewalCounts RenewalCounts
	// lastCounted and lastLate identify the latest request in each count. A request's renewals are consecutive.
	lastCounted, lastLate kv.RequestID
}

type record struct {
	replication.Lease
	indexedDeadline replication.LeaseTime
}

type deadlineEntry struct {
	deadline replication.LeaseTime
	id       kv.LeaseID
}

// NewTable returns an empty table whose clock reads clock.
func NewTable(clock replication.LeaseTime) *Table {
	expiresFirst := func(a, b deadlineEntry) bool {
		return a.deadline < b.deadline || a.deadline == b.deadline && a.id < b.id
	}
	return &Table{
		clock:      clock,
		byDeadline: btree.NewBTreeGOptions(expiresFirst, btree.Options{NoLocks: true}),
	}
}

// Capture returns a function that lists the present leases in ID order. That function is safe for
// concurrent use, and its first call does the work.
func (t *Table) Capture() func() []replication.Lease {
	records, count := t.byID.Capture(), t.GetCount()
	return sync.OnceValue(func() []replication.Lease {
		leases := make([]replication.Lease, 0, count)
		for stored := range records {
			leases = append(leases, stored.Lease)
		}
		slices.SortFunc(leases, func(a, b replication.Lease) int { return cmp.Compare(a.ID, b.ID) })
		return leases
	})
}

// GetClock returns the lease clock.
func (t *Table) GetClock() replication.LeaseTime { return t.clock }

// SetClock advances the lease clock. It revokes nothing.
func (t *Table) SetClock(clock replication.LeaseTime) {
	t.clock = clock
	// A standby never asks for an expired lease, and must not leave all entries to move at its promote.
	t.GetFirstExpired()
}

// GetCount returns the number of leases.
func (t *Table) GetCount() int { return t.byID.GetCount() }

// GetDigest returns a multiset hash of the leases.
func (t *Table) GetDigest() uint64 { return t.digest }

// Get returns the lease with id.
func (t *Table) Get(id kv.LeaseID) (replication.Lease, bool) {
	stored, found := t.byID.Get(id)
	return stored.Lease, found
}

// Contains reports whether a lease with id exists.
func (t *Table) Contains(id kv.LeaseID) bool {
	_, found := t.byID.Get(id)
	return found
}

// NewLease returns a lease whose TTL starts now. It does not add it.
func (t *Table) NewLease(id kv.LeaseID, ttlSeconds int64) replication.Lease {
	lifetime := replication.LeaseTime(time.Duration(ttlSeconds)*time.Second + deadlineMargin)
	return replication.Lease{ID: id, TTLSeconds: ttlSeconds, Deadline: t.clock + min(lifetime, math.MaxInt64-t.clock)}
}

// Put adds or replaces a lease.
func (t *Table) Put(lease replication.Lease) {
	t.Delete(lease.ID)
	t.byID.Set(lease.ID, record{Lease: lease, indexedDeadline: lease.Deadline})
	t.byDeadline.Set(deadlineEntry{lease.Deadline, lease.ID})
	t.digest += hashLease(lease)
}

// Renew restarts the TTL of a lease, if it exists. It never shortens the lease. It ignores a renewal
// that its writer issued no later than the lease's LastRenewal, whose TTL already covers it.
func (t *Table) Renew(renewal kv.LeaseRenewal) {
	lease, found := t.byID.Get(renewal.Lease)
	last := lease.LastRenewal
	if !found || renewal.ID.Writer != 0 && renewal.ID.Writer == last.Writer && renewal.ID.Sequence <= last.Sequence {
		return
	}
	deadline := t.NewLease(lease.ID, lease.TTLSeconds).Deadline
	if renewal.SendClock > 0 {
		t.countRenewal(renewal.ID, lease.Lease)
		// Half the TTL always remains, so a holder that renews every third of it survives any constant delay.
		delay := max(0, time.Duration(t.clock)-renewal.SendClock)
		deadline -= replication.LeaseTime(min(delay, time.Duration(lease.TTLSeconds)*time.Second/2))
	}
	t.digest -= hashLease(lease.Lease)
	lease.Deadline, lease.LastRenewal = max(lease.Deadline, deadline), renewal.ID
	t.digest += hashLease(lease.Lease)
	t.byID.Set(lease.ID, lease)
}

// countRenewal counts the request with id, which is about to renew lease.
func (t *Table) countRenewal(id kv.RequestID, lease replication.Lease) {
	if id != t.lastCounted {
		t.lastCounted = id
		t.renewalCounts.Total++
	}
	if id != t.lastLate && time.Duration(lease.Deadline-t.clock) < time.Duration(lease.TTLSeconds)*time.Second/2 {
		t.lastLate = id
		t.renewalCounts.Late++
	}
}

// GetRenewalCounts returns the input of Congestion.
func (t *Table) GetRenewalCounts() RenewalCounts { return t.renewalCounts }

// Delete removes the lease with id, if it exists.
func (t *Table) Delete(id kv.LeaseID) {
	if lease, found := t.byID.Get(id); found {
		t.byID.Delete(id)
		t.byDeadline.Delete(deadlineEntry{lease.indexedDeadline, id})
		t.digest -= hashLease(lease.Lease)
	}
}

// GetFirstExpired returns the lease with the earliest deadline, if that has passed.
func (t *Table) GetFirstExpired() (kv.LeaseID, bool) {
	for {
		first, found := t.byDeadline.Min()
		if !found || first.deadline > t.clock {
			return 0, false
		}
		lease, _ := t.byID.Get(first.id)
		if lease.Deadline == first.deadline {
			return first.id, true
		}
		lease.indexedDeadline = lease.Deadline
		t.byID.Set(lease.ID, lease)
		t.byDeadline.PopMin()
		t.byDeadline.Set(deadlineEntry{lease.Deadline, lease.ID})
	}
}

// GetRemainingSeconds returns how long lease is certain to last, rounded down.
func (t *Table) GetRemainingSeconds(lease replication.Lease) int64 {
	return int64(max(0, time.Duration(lease.Deadline-t.clock)-deadlineMargin) / time.Second)
}

func hashLease(lease replication.Lease) uint64 {
	var fields [24]byte
	binary.LittleEndian.PutUint64(fields[0:], uint64(lease.ID))
	binary.LittleEndian.PutUint64(fields[8:], uint64(lease.TTLSeconds))
	binary.LittleEndian.PutUint64(fields[16:], uint64(lease.Deadline))
	return xxh3.Hash(fields[:])
}
