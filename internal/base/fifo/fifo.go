// Package fifo holds a first-in, first-out queue.
package fifo

import "slices"

// maxIdleLength is the largest capacity that an empty queue keeps.
const maxIdleLength = 1024

// Queue reuses its array. The zero value is empty.
type Queue[T any] struct {
	items []T
	head  int
}

// IsEmpty reports whether q has no item.
func (q *Queue[T]) IsEmpty() bool { return q.head == len(q.items) }

// PushBack adds item after all others.
func (q *Queue[T]) PushBack(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	q.items = append(q.items, item)
}

// PushFront adds items, in their order, before all others.
func (q *Queue[T]) PushFront(items []T) { q.items = slices.Insert(q.items, q.head, items...) }

// PopFront removes the first item of q, which must not be empty.
func (q *Queue[T]) PopFront() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	q.head++
	if q.IsEmpty() {
		q.items, q.head = q.items[:0], 0
		if cap(q.items) > maxIdleLength {
			q.items = nil
		}
	}
	return item
}

// DeleteFunc removes the items for which shouldDelete, which is called once for each, returns true.
func (q *Queue[T]) DeleteFunc(shouldDelete func(T) bool) {
	q.items = q.items[:q.head+len(slices.DeleteFunc(q.items[q.head:], shouldDelete))]
}
