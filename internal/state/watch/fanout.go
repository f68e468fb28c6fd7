package watch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// A message to each of thousands of clients at once would take every CPU from the writes
// in progress, so a large fan-out is spread over time. See journal/watch-fan-out.md.
const (
	// maxImmediateCount streams of a dispatch are notified at once.
	maxImmediateCount = 48
	fanOutInterval    = time.Millisecond
	// The others follow notifyInterval apart, or at the rate that would clear them in maxFanOutDelay if that is higher.
	// That rate falls with the queue's length, so maxFanOutDelay bounds the mean delay, not that of the last stream.
	notifyInterval = 100 * time.Microsecond
	maxFanOutDelay = 50 * time.Millisecond
)

// fanOutQueue holds the streams whose notification is deferred, each at most once.
type fanOutQueue struct {
	available chan struct{}
	mutex     sync.Mutex
	streams   []*Stream
}

func (q *fanOutQueue) notifyStreams(streams []*Stream) {
	count := min(len(streams), maxImmediateCount)
	for _, stream := range streams[:count] {
		stream.onReady()
	}
	if count == len(streams) {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, stream := range streams[count:] {
		if !stream.isDeferred {
			stream.isDeferred = true
			q.streams = append(q.streams, stream)
		}
	}
	wakeup.SendSignal(q.available)
}

// notifyDue notifies the streams that have become due within elapsed, and reports whether any remain.
func (q *fanOutQueue) notifyDue(elapsed time.Duration) bool {
	q.mutex.Lock()
	length := time.Duration(len(q.streams))
	due := slices.Clone(q.streams[:min(length, max(elapsed/notifyInterval, length*elapsed/maxFanOutDelay))])
	for _, stream := range due {
		stream.isDeferred = false
	}
	q.streams = slices.Delete(q.streams, 0, len(due))
	hasMore := len(q.streams) > 0
	q.mutex.Unlock()
	for _, stream := range due {
		stream.onReady()
	}
	return hasMore
}

func (q *fanOutQueue) run(ctx context.Context) {
	runSteps(ctx, q.available, func() bool {
		startedAt := time.Now()
		time.Sleep(fanOutInterval)
		return q.notifyDue(time.Since(startedAt))
	})
}
