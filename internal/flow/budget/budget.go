// Package budget bounds the memory that a server holds for its connections. It does no I/O.
//
// A Budget has one pool for each Kind, and one Account for each connection. An account within its
// allowance uses no pool and no shared lock, so it is never refused and never waits. Beyond that:
//
//   - a request is refused if its account would hold more than the pool has left;
//   - a large reply or watch event waits, before it is built, and the smallest goes first, unless one is overdue;
//   - while a pool is short, the connections that hold part of it and do not read are evicted.
//     Of an HTTP/2 connection, the streams that do not read are reset first, and also if they delay its others.
//
// journal/memory-budgets.md has the alternatives.
package budget

import (
	"sync"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// Kind selects a pool.
type Kind uint8

// The kinds.
const (
	// Requests covers requests in progress, and small replies that are not sent yet. Nothing waits for it.
	Requests Kind = iota
	// Replies covers each reply of more than SmallReplyBytes until it is sent.
	Replies
	// Updates covers watch events from their queue until they are sent.
	Updates
	kindCount
)

func (k Kind) String() string { return [...]string{"requests", "replies", "updates"}[k] }

// Limits holds the size of each pool in bytes.
type Limits [kindCount]int64

// DefaultLimits leaves room for other connections beside the largest reply and the largest revision.
var DefaultLimits = Limits{
	Requests: 512 << 20, Replies: kv.MaxReadReplyBytes * 3 / 2, Updates: kv.MaxWatchRevisionBytes * 3 / 2,
}

// An allowance is what each account may hold outside the pools. Only nodes and
// bridges forward, each over one connection that has hundreds of calls in flight.
var (
	clientAllowances    = Limits{Requests: 128 << 10, Updates: 32 << 10}
	forwardedAllowances = Limits{Requests: 4 << 20}
)

const (
	// An account that holds its pool's size over shareDivisor waits for its own bytes to be released.
	shareDivisor = 24
	// A reservation leaves its size over headroomDivisor free for smaller ones.
	headroomDivisor = 8
)

// Budget is the pools of one group of connections.
type Budget struct {
	limits, allowances Limits

	mutex sync.Mutex
	// used sums what the accounts hold beyond their allowances.
	used Limits
	// holders has the accounts that count in used, and waiting those that have a waiter.
	holders map[*Account]struct{}
	waiting [kindCount]map[*Account]struct{}
	overdue [kindCount]overdueState
	// lastTicket numbers the waiters.
	lastTicket   uint64
	evictedCount int64
	// isCheckScheduled is true while a timer will call checkProgress.
	isCheckScheduled bool
	// callbacks run when the mutex is released.
	callbacks []func()
	// scheduleCheck is time.AfterFunc, apart from tests.
	scheduleCheck func(check func())
}

// New returns a budget with the given pools. It needs no Close: its timer stops when no account holds anything.
func New(limits Limits) *Budget {
	b := &Budget{limits: limits, allowances: clientAllowances, holders: map[*Account]struct{}{}}
	b.scheduleCheck = func(check func()) { time.AfterFunc(checkInterval, check) }
	for kind := range b.waiting {
		b.waiting[kind] = map[*Account]struct{}{}
	}
	return b
}

// Set is the budgets of a process. Forwarded requests have their own: in the clients',
// two clusters that forward to each other could deadlock. Replication has the decoded forms of the other calls of
// bridges, orchestrators and operators, which no client may delay.
type Set struct{ Clients, Forwarded, Replication *Budget }

// NewSet returns budgets with the given pools.
func NewSet(limits Limits) *Set {
	set := &Set{Clients: New(limits), Forwarded: New(limits)}
	// An account may hold half of a pool, and one bridge can be the only caller.
	set.Replication = New(Limits{Requests: 2 * limits[Requests]})
	set.Forwarded.allowances, set.Replication.allowances = forwardedAllowances, forwardedAllowances
	return set
}

// ProcessSet is shared by the listeners of this process.
var ProcessSet = NewSet(DefaultLimits)

// Usage describes a Budget at one moment.
type Usage struct {
	// Used is what the accounts hold beyond their allowances.
	Used, Limits Limits
	EvictedCount int64
}

// GetUsage returns the current usage.
func (b *Budget) GetUsage() Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return Usage{Used: b.used, Limits: b.limits, EvictedCount: b.evictedCount}
}

// unlock releases the mutex, and runs the callbacks that became due under it.
func (b *Budget) unlock() {
	callbacks := b.callbacks
	b.callbacks = nil
	b.mutex.Unlock()
	if len(callbacks) > 0 {
		// The caller may hold a lock that a callback needs. No callback blocks for longer than such a lock is held.
		go func() {
			for _, callback := range callbacks {
				callback()
			}
		}()
	}
}

// The remaining methods need b.mutex.

// addBytes changes what a holds by size, which may be negative.
func (b *Budget) addBytes(a *Account, kind Kind, size int64) {
	held := a.held[kind].Add(size)
	change := max(0, held-b.allowances[kind]) - max(0, held-size-b.allowances[kind])
	wasHolder := a.pooled != Limits{}
	b.recordChange(a, kind, change)
	b.used[kind] += change
	a.pooled[kind] += change
	if max(size, -size) > maxSmallBytes {
		a.largeHolding[kind] += change
	}
	a.largeHolding[kind] = min(max(a.largeHolding[kind], 0), a.pooled[kind])
	switch {
	case a.pooled == Limits{}:
		delete(b.holders, a)
		a.progress = progressWindow{}
	case !wasHolder:
		b.holders[a] = struct{}{}
		b.ensureCheckScheduled()
	}
}

func (b *Budget) isWithinShare(a *Account, kind Kind) bool {
	return a.pooled[kind] < b.limits[kind]/shareDivisor
}

// hasRoom admits a reservation of any size to an empty pool.
func (b *Budget) hasRoom(kind Kind, size int64) bool {
	return b.used[kind] == 0 || b.used[kind]+size+size/headroomDivisor <= b.limits[kind]
}

// canReserve reports whether a may take size bytes without waiting.
func (b *Budget) canReserve(a *Account, kind Kind, size int64) bool {
	if kind == Requests {
		return a.pooled[kind]+size <= b.limits[kind]-b.used[kind]
	}
	return (a.waiters[kind].Len() == 0 && b.isWithinShare(a, kind) || b.mayPassLargeHolding(a, kind, size)) &&
		b.hasRoom(kind, size) && b.mayPassOverdue(kind, size)
}

// findNextWaiter returns the first waiter of the account that would then hold the least, or nil.
func (b *Budget) findNextWaiter(kind Kind) (next *waiter) {
	var nextTotal int64
	for a := range b.waiting[kind] {
		first := b.findAdmissibleWaiter(a, kind)
		if first == nil || first != b.overdue[kind].waiter && !b.mayPassOverdue(kind, first.size) {
			continue
		}
		if first == b.overdue[kind].waiter && b.hasRoom(kind, first.size) {
			return first
		}
		if total := a.pooled[kind] + first.size; next == nil || total < nextTotal ||
			total == nextTotal && first.ticket < next.ticket {
			next, nextTotal = first, total
		}
	}
	return next
}

func (b *Budget) grantWaiters(kind Kind) {
	for next := b.findNextWaiter(kind); next != nil && b.hasRoom(kind, next.size); next = b.findNextWaiter(kind) {
		b.removeWaiter(next)
		b.addBytes(next.account, kind, next.size)
		next.isGranted = true
		b.callbacks = append(b.callbacks, next.onEnd)
	}
}

func (b *Budget) removeWaiter(w *waiter) {
	waiters := &w.account.waiters[w.kind]
	waiters.Remove(w.element)
	if waiters.Len() == 0 {
		delete(b.waiting[w.kind], w.account)
	}
	w.element = nil
	if b.overdue[w.kind].waiter == w {
		b.overdue[w.kind] = overdueState{}
	}
}

// closeAccount releases all that a holds, and ends its waits.
func (b *Budget) closeAccount(a *Account) {
	a.isClosed = true
	delete(b.holders, a)
	for kind := range kindCount {
		for a.waiters[kind].Len() > 0 {
			first := a.waiters[kind].Front().Value.(*waiter)
			b.removeWaiter(first)
			b.callbacks = append(b.callbacks, first.onEnd)
		}
		a.held[kind].Store(closedBytes)
		b.recordChange(a, kind, -a.pooled[kind])
		b.used[kind] -= a.pooled[kind]
		a.pooled[kind] = 0
		b.grantWaiters(kind)
	}
}
