package consensus

import (
	"sync"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// mailbox is a queue with one consumer, which takes everything at once. Adding
// never blocks; each use states what bounds it.
type mailbox[T any] struct {
	// wake holds a signal whenever push has added items since the last receive.
	wake  chan struct{}
	mutex sync.Mutex
	items []T
}

func newMailbox[T any]() *mailbox[T] {
	return &mailbox[T]{wake: make(chan struct{}, 1)}
}

// push adds items and wakes the consumer.
func (m *mailbox[T]) push(items ...T) {
	m.add(items...)
	wakeup.SendSignal(m.wake)
}

// add adds items for the consumer to find when it next wakes.
func (m *mailbox[T]) add(items ...T) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items = append(m.items, items...)
}

// take returns all items. It reuses spent, the result of the previous call.
func (m *mailbox[T]) take(spent []T) []T {
	clear(spent)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := m.items
	m.items = spent[:0]
	return items
}

func (m *mailbox[T]) getLength() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.items)
}
