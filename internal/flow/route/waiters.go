package route

import (
	"container/list"
	"time"
)

// Waiters orders the calls that wait for credit. The zero value is empty.
type Waiters[T any] struct{ calls list.List }

// Waiter is one call in a Waiters.
type Waiter[T any] struct {
	value T
	// staleAt is when half of the call's timeout has passed, or zero if it has none.
	staleAt time.Time
	element *list.Element
}

// GetCount returns the number of waiting calls.
func (w *Waiters[T]) GetCount() int { return w.calls.Len() }

// Add appends a call. deadline is zero if it has none.
func (w *Waiters[T]) Add(now, deadline time.Time, value T) *Waiter[T] {
	waiter := &Waiter[T]{value: value}
	if !deadline.IsZero() {
		waiter.staleAt = now.Add(deadline.Sub(now) / 2)
	}
	waiter.element = w.calls.PushBack(waiter)
	return waiter
}

// Remove drops waiter, if it is still waiting.
func (w *Waiters[T]) Remove(waiter *Waiter[T]) { w.calls.Remove(waiter.element) }

// TakeNext removes and returns the oldest call, or the newest while the oldest has used half of its timeout. In arrival
// order, a lasting overload would send every call just before its deadline, and none would finish; see
// journal/overload-simulation.md. There must be a call.
func (w *Waiters[T]) TakeNext(now time.Time) T {
	next := w.calls.Front()
	if staleAt := next.Value.(*Waiter[T]).staleAt; !staleAt.IsZero() && now.After(staleAt) {
		next = w.calls.Back()
	}
	return w.calls.Remove(next).(*Waiter[T]).value
}
