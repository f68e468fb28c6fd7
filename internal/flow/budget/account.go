package budget

import (
	"container/list"
	"context"
	"math"
	"sync/atomic"

	"github.com/zorvanne/cutover/kv"
)

// closedBytes is what a closed account appears to hold, so that no change to it passes as within the allowance.
const closedBytes = math.MaxInt64 / 2

var errClosed = kv.NewError(kv.CodeUnavailable, "the connection is closed")

// Account is what one connection holds of a Budget. Its methods are safe for concurrent use.
type Account struct {
	budget *Budget
	evict  func()
	// held changes without budget.mutex only within the allowance.
	held [kindCount]atomic.Int64

	transferCount, transferredBytes atomic.Int64
	// wasDrained is set whenever transferCount falls to 0.
	wasDrained atomic.Bool
	// bufferCount counts the open Buffers.
	bufferCount atomic.Int32

	// budget.mutex guards the fields below. pooled is the part of held beyond the allowance.
	pooled          Limits
	waiters         [kindCount]list.List
	progress        progressWindow
	isClosed        bool
	earlierHoldings [kindCount]earlierHolding
	// streams is nil unless the connection has independent ones.
	streams Streams
	// largeHolding is the part of pooled that changes of over maxSmallBytes have left.
	largeHolding Limits
}

// waiter is a reservation that had no room.
type waiter struct {
	account *Account
	kind    Kind
	size    int64
	ticket  uint64
	// onEnd is called after the grant, or after the account is closed.
	onEnd func()
	// element is nil once the wait has ended.
	element   *list.Element
	isGranted bool
	// buffer is nil for a call's reservation. starvedCheckCount counts the latest checks at which isStarved was true.
	buffer            *Buffer
	starvedCheckCount int
}

// OpenAccount returns the account of a new connection. If the budget closes
// the account, it calls evict, which must close the connection without waiting for its calls.
func (b *Budget) OpenAccount(evict func()) *Account { return &Account{budget: b, evict: evict} }

// Close releases all that the account holds. Later reservations fail, and later charges and releases have no effect.
func (a *Account) Close() {
	a.budget.mutex.Lock()
	defer a.budget.unlock()
	a.budget.closeAccount(a)
}

// IsClosed reports whether the account has been closed or evicted.
func (a *Account) IsClosed() bool { return a.held[Requests].Load() >= closedBytes }

// addWithinAllowance adds size, which may be negative, if that involves no pool.
func (a *Account) addWithinAllowance(kind Kind, size int64) bool {
	for {
		held := a.held[kind].Load()
		if max(held, held+size) > a.budget.allowances[kind] {
			return false
		}
		if a.held[kind].CompareAndSwap(held, held+size) {
			return true
		}
	}
}

// TryReserve takes size bytes if there is room for them now.
func (a *Account) TryReserve(kind Kind, size int64) bool {
	if a.addWithinAllowance(kind, size) {
		return true
	}
	b := a.budget
	b.mutex.Lock()
	defer b.unlock()
	if a.isClosed || !b.canReserve(a, kind, size) {
		return false
	}
	b.addBytes(a, kind, size)
	return true
}

// Reserve waits until it has taken size bytes of Replies or Updates.
func (a *Account) Reserve(ctx context.Context, kind Kind, size int64) error {
	if a.TryReserve(kind, size) {
		return nil
	}
	ended := make(chan struct{})
	w := a.startWait(kind, size, func() { close(ended) })
	select {
	case <-ended:
	case <-ctx.Done():
	}
	switch {
	case w.stopWait():
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return errClosed
}

// startWait calls onEnd on another goroutine when the reservation is granted or the account is closed.
func (a *Account) startWait(kind Kind, size int64, onEnd func()) *waiter {
	return a.addWaiter(&waiter{account: a, kind: kind, size: size, onEnd: onEnd})
}

func (a *Account) addWaiter(w *waiter) *waiter {
	b, kind := a.budget, w.kind
	b.mutex.Lock()
	defer b.unlock()
	b.lastTicket++
	w.ticket = b.lastTicket
	if a.isClosed {
		b.callbacks = append(b.callbacks, w.onEnd)
		return w
	}
	w.element = a.waiters[kind].PushBack(w)
	b.waiting[kind][a] = struct{}{}
	b.grantWaiters(kind)
	return w
}

func (w *waiter) hasGrant() bool {
	w.account.budget.mutex.Lock()
	defer w.account.budget.mutex.Unlock()
	return w.isGranted
}

// stopWait reports whether the reservation was granted. If not, it never will be.
func (w *waiter) stopWait() bool {
	b := w.account.budget
	b.mutex.Lock()
	defer b.unlock()
	if w.element != nil {
		b.removeWaiter(w)
		b.grantWaiters(w.kind)
	}
	return w.isGranted
}

// Charge takes size bytes that are already allocated, with or without room. A negative size releases bytes.
func (a *Account) Charge(kind Kind, size int64) {
	if size == 0 || a.addWithinAllowance(kind, size) {
		return
	}
	b := a.budget
	b.mutex.Lock()
	defer b.unlock()
	if a.isClosed {
		return
	}
	b.addBytes(a, kind, size)
	if size < 0 {
		b.grantWaiters(kind)
	} else if kind == Requests {
		b.evictLargest()
	}
}

// Release returns size bytes that were reserved or charged.
func (a *Account) Release(kind Kind, size int64) { a.Charge(kind, -size) }

// BeginTransfer says that the server waits for the peer to read or write something, until EndTransfer.
func (a *Account) BeginTransfer() { a.transferCount.Add(1) }

// EndTransfer reverses BeginTransfer.
func (a *Account) EndTransfer() {
	if a.transferCount.Add(-1) == 0 && !a.wasDrained.Load() {
		a.wasDrained.Store(true)
	}
}

// RecordProgress counts size bytes of transfers that have passed the socket.
func (a *Account) RecordProgress(size int) { a.transferredBytes.Add(int64(size)) }

// Unsent is the charge for an encoded message. The zero value holds nothing.
type Unsent struct {
	account *Account
	kind    Kind
	size    int64
}

// ChargeUnsent charges for a message of size bytes, and begins its transfer.
func (a *Account) ChargeUnsent(kind Kind, size int) Unsent {
	a.Charge(kind, int64(size))
	a.BeginTransfer()
	return Unsent{a, kind, int64(size)}
}

// Release must be called at most once, when the message has been sent or dropped.
func (u Unsent) Release() {
	if u.account != nil {
		u.account.EndTransfer()
		u.account.Release(u.kind, u.size)
	}
}
