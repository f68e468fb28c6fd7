package etcdapi

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/base/fifo"
	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// requestOverheadBytes is the memory of a queued request, apart from its encoded size.
	requestOverheadBytes = 240
	// maxCancelBytes is the most that a queued cancellation counts for.
	maxCancelBytes = requestOverheadBytes + 16
	// minQueueBytes is the capacity of the requestQueue of a stream without watches.
	minQueueBytes = 4 << 10
)

// requestQueue passes a stream's requests from its reader to its sender, and has room for a cancellation of every
// watch. clientv3 reads no response while it sends, so a server that read no request while it sends would deadlock with
// it.
type requestQueue struct {
	// ready permits one popRequest, and popped wakes pushRequest.
	ready, popped chan struct{}

	mutex                       sync.Mutex
	requests                    fifo.Queue[resolvedRequest]
	queuedBytes, peakWatchCount int
}

func newRequestQueue() *requestQueue {
	return &requestQueue{ready: make(chan struct{}, 1), popped: make(chan struct{}, 1)}
}

// pushRequest adds resolved, and waits until there is room for another. It returns false if ctx ends first.
func (q *requestQueue) pushRequest(ctx context.Context, resolved resolvedRequest) bool {
	q.mutex.Lock()
	if q.requests.IsEmpty() {
		wakeup.SendSignal(q.ready)
	}
	q.requests.PushBack(resolved)
	q.queuedBytes += requestOverheadBytes + proto.Size(resolved.request)
	q.mutex.Unlock()
	for q.isFull() {
		select {
		case <-q.popped:
		case <-ctx.Done():
			return false
		}
	}
	// Another pushRequest may be waiting too.
	wakeup.SendSignal(q.popped)
	return true
}

func (q *requestQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedBytes >= minQueueBytes+q.peakWatchCount*maxCancelBytes
}

// popRequest returns the oldest request. watchCount is the number of watches that the stream has now.
func (q *requestQueue) popRequest(watchCount int) resolvedRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	resolved := q.requests.PopFront()
	q.queuedBytes -= requestOverheadBytes + proto.Size(resolved.request)
	q.peakWatchCount = max(q.peakWatchCount, watchCount)
	if !q.requests.IsEmpty() {
		wakeup.SendSignal(q.ready)
	}
	wakeup.SendSignal(q.popped)
	return resolved
}
