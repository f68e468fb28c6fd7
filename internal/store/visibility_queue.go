package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zorvanne/cutover/internal/replication"
)

// visibilityQueue wakes a request only when its own sequence is visible, so that the cost of
// a backlog does not grow with its age. The zero value is ready to use.
type visibilityQueue struct {
	mutex sync.Mutex
	// waits is ordered by sequence. It has at most one element for each change that is not visible.
	waits []releaseWait
}

type releaseWait struct {
	sequence replication.Sequence
	done     chan struct{}
}

// subscribe returns a channel that a later fire at or past sequence closes. Test the condition after the call.
func (q *visibilityQueue) subscribe(sequence replication.Sequence) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index, found := q.findWait(sequence)
	if !found {
		q.waits = slices.Insert(q.waits, index, releaseWait{sequence, make(chan struct{})})
	}
	return q.waits[index].done
}

// fire wakes the waiters of each sequence up to visible.
func (q *visibilityQueue) fire(visible replication.Sequence) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, found := q.findWait(visible)
	if found {
		count++
	}
	for _, wait := range q.waits[:count] {
		close(wait.done)
	}
	q.waits = slices.Delete(q.waits, 0, count)
}

func (q *visibilityQueue) findWait(sequence replication.Sequence) (index int, found bool) {
	return slices.BinarySearchFunc(q.waits, sequence, func(wait releaseWait, sequence replication.Sequence) int {
		return cmp.Compare(wait.sequence, sequence)
	})
}
