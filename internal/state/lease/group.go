package lease

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// HashGroupName returns the group of a lease whose grant has the kv.Request.Group name.
// Stock etcd clients name none, and are one group whether they use a node or a gateway.
func HashGroupName(name string) replication.LeaseGroup {
	return replication.LeaseGroup(xxh3.HashString(cmp.Or(name, kv.GatewayGroup)))
}

// group exists while a client group has leases.
type group struct {
	id replication.LeaseGroup
	// byDeadline has an entry for each lease, at or before its deadline. A renewal leaves
	// the entry alone, and the entry moves when the clock reaches it.
	byDeadline *btree.BTreeG[deadlineEntry]
	congestion congestion
}

type deadlineEntry struct {
	deadline replication.LeaseTime
	id       kv.LeaseID
}

func newGroup(id replication.LeaseGroup) *group {
	expiresFirst := func(a, b deadlineEntry) bool {
		return a.deadline < b.deadline || a.deadline == b.deadline && a.id < b.id
	}
	return &group{id: id, byDeadline: btree.NewBTreeGOptions(expiresFirst, btree.Options{NoLocks: true})}
}

// DrainExpired yields the leases that have expired under deferral. The caller deletes each before it takes the next.
// The groups take turns, each in deadline order, so that one group's mass expiry delays no other's.
func (t *Table) DrainExpired(deferral Deferral) iter.Seq[kv.LeaseID] {
	findExpired := func(g *group) (kv.LeaseID, bool) {
		return t.findFirstExpired(g, t.clock-deferral.getExpiryDelay(g.id))
	}
	return func(yield func(kv.LeaseID) bool) {
		var queue []*group
		for _, g := range t.groups {
			if _, found := findExpired(g); found {
				queue = append(queue, g)
			}
		}
		slices.SortFunc(queue, func(a, b *group) int { return cmp.Compare(a.id, b.id) })
		for ; len(queue) > 0; queue = queue[1:] {
			if id, found := findExpired(queue[0]); found {
				if !yield(id) {
					return
				}
				queue = append(queue, queue[0])
			}
		}
	}
}

// findFirstExpired returns the lease of g with the earliest deadline, if that is no later than cutoff.
func (t *Table) findFirstExpired(g *group, cutoff replication.LeaseTime) (kv.LeaseID, bool) {
	for {
		first, found := g.byDeadline.Min()
		if !found || first.deadline > cutoff {
			return 0, false
		}
		lease := t.byID.GetWritable(first.id)
		if lease.Deadline == first.deadline {
			return first.id, true
		}
		g.byDeadline.PopMin()
		t.indexLease(g, lease)
	}
}

// indexLease adds an entry for lease to g.byDeadline, up to a quarter of its remaining time early. Leases that are
// renewed together would otherwise all move in one tick. The entry is after the clock, or else at the deadline.
func (t *Table) indexLease(g *group, lease *record) {
	const minSpreadDuration, hashMultiplier, fractionBits = replication.LeaseTime(time.Second), 0x9e3779b97f4a7c15, 10
	lease.indexedDeadline = lease.Deadline
	if remaining := lease.Deadline - t.clock; remaining > minSpreadDuration {
		fraction := replication.LeaseTime(uint64(lease.ID) * hashMultiplier >> (64 - fractionBits))
		lease.indexedDeadline -= remaining / 4 >> fractionBits * fraction
	}
	g.byDeadline.Set(deadlineEntry{lease.indexedDeadline, lease.ID})
}
