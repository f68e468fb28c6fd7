package watch

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// newRecordingStreams returns streams whose onReady appends their index to notified.
func newRecordingStreams(count int, notified *[]int) []*Stream {
	streams := make([]*Stream, count)
	for index := range streams {
		streams[index] = &Stream{onReady: func() { *notified = append(*notified, index) }}
	}
	return streams
}

func TestFanOutNotifiesInOrderAtALimitedRate(t *testing.T) {
	for _, test := range []struct {
		deferredCount int
		elapsed       time.Duration
		expectedCount int
	}{
		{0, fanOutInterval, 0},
		{1, fanOutInterval, 1},
		{100, 10 * notifyInterval, 10},
		{10_000, maxFanOutDelay / 50, 200},
		{10_000, time.Hour, 10_000},
	} {
		var queue fanOutQueue
		var notified []int
		queue.notifyStreams(newRecordingStreams(maxImmediateCount+test.deferredCount, &notified))
		requireEqual(t, "immediate notification count", len(notified), maxImmediateCount)
		requireEqual(t, "result of notifyDue", queue.notifyDue(test.elapsed), test.expectedCount < test.deferredCount)
		requireEqual(t, "due notification count", len(notified)-maxImmediateCount, test.expectedCount)
		for expected, actual := range notified {
			requireEqual(t, "stream index", actual, expected)
		}
	}
}

func TestFanOutQueueHoldsEachStreamOnceAndLosesNone(t *testing.T) {
	const streamCount = 1000
	var queue fanOutQueue
	var notified []int
	streams, random := newRecordingStreams(streamCount, &notified), rand.New(rand.NewPCG(1, 2))
	for range 20 {
		// pending holds the streams that have not been notified since their last dispatch.
		pending := map[int]bool{}
		removeNotified := func() {
			for _, index := range notified {
				delete(pending, index)
			}
			notified = nil
		}
		for range 10 {
			var ready []*Stream
			for _, index := range random.Perm(streamCount)[:random.IntN(streamCount)] {
				ready, pending[index] = append(ready, streams[index]), true
			}
			queue.notifyStreams(ready)
			requireEqual(t, "queue length is at most streamCount", len(queue.streams) <= streamCount, true)
			queue.notifyDue(time.Duration(random.IntN(5)) * fanOutInterval)
			removeNotified()
		}
		for stepCount := 0; queue.notifyDue(fanOutInterval); stepCount++ {
			requireEqual(t, "stepCount is below streamCount", stepCount < streamCount, true)
		}
		removeNotified()
		requireEqual(t, "pending stream count", len(pending), 0)
	}
}

func TestRunningHubNotifiesEveryStreamOfALargeFanOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := mvcc.New()
		hub := NewHub(store)
		hub.Advance(store.GetRevision(), 0)
		go hub.Run(t.Context())
		streams := make([]*Stream, 2000)
		isReady := make([]atomic.Bool, len(streams))
		for index := range streams {
			streams[index] = hub.NewStream(func() { isReady[index].Store(true) })
			requireEqual(t, "Attach error",
				streams[index].Attach([]kv.WatchRequest{makeWatch(1, "a", store.GetRevision()+1, false)}), nil)
		}
		time.Sleep(time.Second)
		for index, stream := range streams {
			isReady[index].Store(false)
			stream.Poll()
		}
		for range 3 {
			executeOp(t, store, kv.Op{Put: &kv.PutRequest{Key: []byte("a")}})
			hub.Advance(store.GetRevision(), 0)
			time.Sleep(time.Second)
			for index, stream := range streams {
				requireEqual(t, "stream was notified", isReady[index].Swap(false), true)
				update := stream.Poll()
				requireEqual(t, "watch count", len(update.Watches), 1)
				requireEqual(t, "Progress", update.Progress, store.GetRevision())
			}
		}
	})
}
