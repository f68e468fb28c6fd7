package consensus

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// maxUnappliedReadBatches bounds the batches that wait for a stalled applier.
// Past it, new barriers all join one open batch.
const maxUnappliedReadBatches = 1024

// readQueue groups read barriers into batches. A batch is open until the loop
// seals it and asks for a read index, and is released when that index is applied.
type readQueue struct {
	wakeLoop     chan<- struct{}
	appliedIndex atomic.Uint64

	mutex     sync.Mutex
	open      chan struct{}
	unapplied []indexedBatch
}

type indexedBatch struct {
	index uint64
	done  chan struct{}
}

func newReadQueue(wakeLoop chan<- struct{}) *readQueue {
	return &readQueue{wakeLoop: wakeLoop}
}

// join returns the channel that is closed when the open batch is released.
func (q *readQueue) join() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == nil {
		q.open = make(chan struct{})
		wakeup.SendSignal(q.wakeLoop)
	}
	return q.open
}

func (q *readQueue) isOpen() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.open != nil
}

// seal returns the open batch, or nil if there is none or too many wait for the applier.
func (q *readQueue) seal() chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.unapplied) >= maxUnappliedReadBatches {
		return nil
	}
	batch := q.open
	q.open = nil
	return batch
}

// releaseAt releases a sealed batch once index has been applied.
func (q *readQueue) releaseAt(index uint64, batch chan struct{}) {
	q.mutex.Lock()
	isApplied := index <= q.appliedIndex.Load()
	if !isApplied {
		q.unapplied = append(q.unapplied, indexedBatch{index: index, done: batch})
	}
	q.mutex.Unlock()
	if isApplied {
		close(batch)
	}
}

// advance records that index has been applied and releases the batches that waited for it.
func (q *readQueue) advance(index uint64) {
	var released []chan struct{}
	q.mutex.Lock()
	q.appliedIndex.Store(index)
	q.unapplied = slices.DeleteFunc(q.unapplied, func(batch indexedBatch) bool {
		if batch.index <= index {
			released = append(released, batch.done)
		}
		return batch.index <= index
	})
	q.mutex.Unlock()
	for _, batch := range released {
		close(batch)
	}
}
