package budget

// Smaller reservations could pass a large one for ever. So once others have taken a pool's size over overdueDivisor,
// the oldest waiter is overdue: what is taken from then on must leave it room, which it gets as the earlier holdings
// are released. See journal/memory-budgets.md.
const overdueDivisor = 4

// overdueState belongs to one pool. The functions of this file need Budget.mutex.
type overdueState struct {
	// passedBytes have been taken while the pool had waiters, since the last overdue one.
	passedBytes int64
	// waiter is nil unless one is overdue. laterBytes is what the accounts hold apart from their earlierHolding.
	waiter     *waiter
	laterBytes int64
}

// earlierHolding is what an account has yet to release of what it held when the waiter with ticket became overdue.
type earlierHolding struct {
	ticket uint64
	size   int64
}

// recordChange precedes a change of a.pooled.
func (b *Budget) recordChange(a *Account, kind Kind, change int64) {
	switch state := &b.overdue[kind]; {
	case state.waiter != nil:
		earlier := &a.earlierHoldings[kind]
		if earlier.ticket != state.waiter.ticket {
			*earlier = earlierHolding{state.waiter.ticket, a.pooled[kind]}
		}
		releasedBytes := min(max(-change, 0), earlier.size)
		earlier.size, state.laterBytes = earlier.size-releasedBytes, state.laterBytes+change+releasedBytes
	case len(b.waiting[kind]) == 0:
		state.passedBytes = 0
	case change > 0:
		if state.passedBytes += change; state.passedBytes >= b.limits[kind]/overdueDivisor {
			*state = overdueState{waiter: b.findOldestWaiter(a, kind)}
		}
	}
}

// findOldestWaiter returns the oldest that lacks only room in the pool, and does not belong to excluded, or nil.
func (b *Budget) findOldestWaiter(excluded *Account, kind Kind) (oldest *waiter) {
	for a := range b.waiting[kind] {
		first := a.waiters[kind].Front().Value.(*waiter)
		if a != excluded && b.isWithinShare(a, kind) && (oldest == nil || first.ticket < oldest.ticket) {
			oldest = first
		}
	}
	return oldest
}

// mayPassOverdue reports whether size bytes may be taken before the overdue waiter, if there is one.
func (b *Budget) mayPassOverdue(kind Kind, size int64) bool {
	state := &b.overdue[kind]
	// A waiter whose account has since exceeded its share waits for its own client.
	if state.waiter == nil || !b.isWithinShare(state.waiter.account, kind) {
		return true
	}
	return state.laterBytes+size+state.waiter.size+state.waiter.size/headroomDivisor <= b.limits[kind]
}
