// Package lease holds the leases of a store and the replicated clock that expires them.
//
// Renewals and clock ticks are log entries, so expiry is deterministic and needs
// no state on the leader. See journal/lease-clock.md.
package lease

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/pagedmap"
	"github.com/zorvanne/cutover/kv"
)

const (
	// MinTTLSeconds is that to which a shorter TTL is raised.
	MinTTLSeconds = replication.MinTTLSeconds
	// MinTTLSecondsBeforeVersion4 is etcd's minimum.
	MinTTLSecondsBeforeVersion4 = 2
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
	clock    replication.LeaseTime
	byID     pagedmap.Map[kv.LeaseID, record]
	groups   map[replication.LeaseGroup]*group
	digest   uint64
	deferral Deferral
	// countByTTL counts the leases of each TTL in seconds.
	countByTTL btree.Map[int64, int]
}

// record is a lease with the state that is not replicated.
type record struct {
	replication.Lease
	indexedDeadline replication.LeaseTime
	// previousRemaining is the time that the last renewal found remaining, or 0.
	previousRemaining time.Duration
}

// NewTable returns an empty table whose clock reads clock.
func NewTable(clock replication.LeaseTime) *Table {
	return &Table{clock: clock, groups: map[replication.LeaseGroup]*group{}}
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
	for _, g := range t.groups {
		t.findFirstExpired(g, clock)
	}
	t.updateDeferral()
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

// VisitIDs yields each of ids with its index, once that lease is in the cache.
func (t *Table) VisitIDs(ids []kv.LeaseID) iter.Seq2[int, kv.LeaseID] {
	return func(yield func(int, kv.LeaseID) bool) {
		for index, id := range ids {
			if index%pagedmap.PrefetchLength == 0 {
				t.byID.Prefetch(ids[index:])
			}
			if !yield(index, id) {
				return
			}
		}
	}
}

// Contains reports whether a lease with id exists.
func (t *Table) Contains(id kv.LeaseID) bool {
	_, found := t.byID.Get(id)
	return found
}

// NewLease returns a lease whose TTL starts now. It does not add it.
func (t *Table) NewLease(id kv.LeaseID, ttlSeconds int64) replication.Lease {
	return replication.Lease{
		ID: id, TTLSeconds: ttlSeconds, Deadline: t.GetDeadlineAfter(time.Duration(ttlSeconds) * time.Second),
	}
}

// GetDeadlineAfter returns a reading that the clock reaches no sooner than duration after the current command was sent.
func (t *Table) GetDeadlineAfter(duration time.Duration) replication.LeaseTime {
	return t.clock + min(replication.LeaseTime(duration+deadlineMargin), math.MaxInt64-t.clock)
}

// RestartTTLs gives every lease its whole TTL again.
func (t *Table) RestartTTLs() {
	for lease := range t.byID.Capture() {
		t.extendDeadline(t.byID.GetWritable(lease.ID), t.NewLease(lease.ID, lease.TTLSeconds).Deadline)
	}
}

// extendDeadline gives lease deadline, unless its own is later.
func (t *Table) extendDeadline(lease *record, deadline replication.LeaseTime) {
	t.digest -= hashLease(lease.Lease)
	lease.Deadline = max(lease.Deadline, deadline)
	t.digest += hashLease(lease.Lease)
}

// Put adds or replaces a lease.
func (t *Table) Put(lease replication.Lease) {
	t.Delete(lease.ID)
	stored, _ := t.byID.GetOrAdd(lease.ID)
	stored.Lease = lease
	if t.groups[lease.Group] == nil {
		t.groups[lease.Group] = newGroup(lease.Group)
	}
	t.indexLease(t.groups[lease.Group], stored)
	t.digest += hashLease(lease)
	t.countTTL(lease.TTLSeconds, 1)
}

func (t *Table) countTTL(ttlSeconds int64, difference int) {
	if count, _ := t.countByTTL.Get(ttlSeconds); count+difference == 0 {
		t.countByTTL.Delete(ttlSeconds)
	} else {
		t.countByTTL.Set(ttlSeconds, count+difference)
	}
}

// GetLongestTTL returns 0 if there is no lease.
func (t *Table) GetLongestTTL() time.Duration {
	ttlSeconds, _, _ := t.countByTTL.Max()
	return time.Duration(ttlSeconds) * time.Second
}

// Renew restarts the TTL of a lease, if it exists. It never shortens the lease. It ignores a renewal
// that its writer issued no later than the lease's LastRenewal, whose TTL already covers it.
func (t *Table) Renew(renewal kv.LeaseRenewal) {
	lease := t.byID.GetWritable(renewal.Lease)
	if lease == nil {
		return
	}
	last := lease.LastRenewal
	if renewal.ID.Writer != 0 && renewal.ID.Writer == last.Writer && renewal.ID.Sequence <= last.Sequence {
		return
	}
	ttl, remaining := time.Duration(lease.TTLSeconds)*time.Second, time.Duration(lease.Deadline-t.clock)
	t.groups[lease.Group].congestion.recordRenewal(isLate(ttl, remaining, lease.previousRemaining,
		renewal.SendClock > 0), t.clock)
	lease.previousRemaining = remaining
	deadline := t.NewLease(lease.ID, lease.TTLSeconds).Deadline
	if renewal.SendClock > 0 {
		// Half the TTL always remains, so a holder that renews every third of it survives any constant delay.
		delay := max(0, time.Duration(t.clock)-renewal.SendClock)
		deadline -= replication.LeaseTime(min(delay, ttl/2))
	}
	lease.LastRenewal = renewal.ID
	t.extendDeadline(lease, deadline)
}

// Delete removes the lease with id, if it exists.
func (t *Table) Delete(id kv.LeaseID) {
	if lease, found := t.byID.Get(id); found {
		t.byID.Delete(id)
		index := t.groups[lease.Group].byDeadline
		index.Delete(deadlineEntry{lease.indexedDeadline, id})
		if index.Len() == 0 {
			delete(t.groups, lease.Group)
		}
		t.digest -= hashLease(lease.Lease)
		t.countTTL(lease.TTLSeconds, -1)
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
