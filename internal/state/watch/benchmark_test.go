package watch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const (
	siteKeyCount     = 2_000_000
	keysPerPrefix    = 200
	watchesPerStream = 10
)

// site is a store of 2M keys that writes and watches select with a Zipf exponent of 0.6.
type site struct {
	random *rand.Rand
	store  *mvcc.Store
	value  []byte
}

var getSite = sync.OnceValue(func() *site {
	s := &site{random: rand.New(rand.NewPCG(1, 0)), store: mvcc.New(), value: make([]byte, 470)}
	for index := range siteKeyCount {
		s.put(index)
	}
	s.store.Trim(s.store.GetRevision())
	s.write(300_000)
	return s
})

func formatPrefix(index int) string {
	return fmt.Sprintf("state/%05d/", index%(siteKeyCount/keysPerPrefix))
}

func formatSiteKey(index int) string { return fmt.Sprintf("%s%07d", formatPrefix(index), index) }

func (s *site) pickIndex() int { return int(siteKeyCount * math.Pow(s.random.Float64(), 1/0.4)) }

func (s *site) put(index int) {
	s.store.Apply([]kv.Event{{KV: kv.KeyValue{Key: []byte(formatSiteKey(index)), Value: s.value, Version: 1}}})
}

func (s *site) write(count int) {
	for range count {
		s.put(s.pickIndex())
	}
}

// makeRequests returns one stream's watches: eight keys and two prefixes.
func (s *site) makeRequests(start kv.Revision) []kv.WatchRequest {
	requests := make([]kv.WatchRequest, watchesPerStream)
	for i := range requests {
		requests[i] = makeWatch(kv.WatchID(i), formatSiteKey(s.pickIndex()), start, true)
		if i%5 == 0 {
			requests[i].Keys = kv.Prefix(formatPrefix(s.pickIndex()))
		}
	}
	return requests
}

// attachStreams attaches watchCount watches that are caught up and polled.
func (s *site) attachStreams(b *testing.B, watchCount int) (*Hub, []*Stream) {
	hub := NewHub(s.store)
	hub.Advance(s.store.GetRevision(), 0)
	streams := make([]*Stream, watchCount/watchesPerStream)
	for i := range streams {
		streams[i] = hub.NewStream(func() {})
		requireEqual(b, "Attach error", streams[i].Attach(s.makeRequests(s.store.GetRevision()+1)), nil)
		runUntilIdle(hub)
		streams[i].Poll()
	}
	return hub, streams
}

func countEvents(update kv.Update) int {
	count := 0
	for _, delivery := range update.Watches {
		count += len(delivery.Events)
	}
	return count
}

// BenchmarkDispatch times the dispatcher on batches of 8 revisions: 1 ms of writes at 8,000 a second.
func BenchmarkDispatch(b *testing.B) {
	const batchCount, batchLength = 500, 8
	for _, watchCount := range []int{8_000, 80_000, 800_000} {
		b.Run(fmt.Sprint("watches=", watchCount), func(b *testing.B) {
			s := getSite()
			hub, streams := s.attachStreams(b, watchCount)
			eventCount := 0
			b.StopTimer()
			b.ResetTimer()
			for range b.N {
				start := s.store.GetRevision()
				s.write(batchCount * batchLength)
				b.StartTimer()
				for batch := range kv.Revision(batchCount) {
					hub.Advance(start+(batch+1)*batchLength, 0)
					hub.dispatchBatch()
				}
				b.StopTimer()
				for _, stream := range streams {
					eventCount += countEvents(stream.Poll())
				}
			}
			revisionCount := float64(b.N * batchCount * batchLength)
			b.ReportMetric(float64(b.Elapsed())/revisionCount, "ns/revision")
			b.ReportMetric(float64(eventCount)/revisionCount, "deliveries/revision")
		})
	}
}

func BenchmarkIdlePoll(b *testing.B) {
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	s := getSite()
	before := measureHeap()
	_, streams := s.attachStreams(b, 80_000)
	heapBytes := measureHeap() - before
	for i := 0; b.Loop(); i++ {
		streams[i%len(streams)].Poll()
	}
	b.ReportMetric(heapBytes/80_000, "bytes/watch")
}

// BenchmarkHerd times 10,000 streams that attach 100,000 watches at once and poll until all are caught up.
func BenchmarkHerd(b *testing.B) {
	for _, age := range []kv.Revision{24_000, 240_000} {
		b.Run(fmt.Sprint("revisions=", age), func(b *testing.B) {
			s := getSite()
			requests := make([][]kv.WatchRequest, 10_000)
			for i := range requests {
				requests[i] = s.makeRequests(s.store.GetRevision() - age)
			}
			var eventCount atomic.Int64
			var longestDispatch time.Duration
			for b.Loop() {
				longestDispatch = max(longestDispatch, runHerd(b, s, requests, &eventCount))
			}
			b.ReportMetric(float64(eventCount.Load())/float64(b.N), "events/op")
			b.ReportMetric(longestDispatch.Seconds()*1000, "max-live-delay-ms")
		})
	}
}

// runHerd writes meanwhile, and returns the longest that a live watch waited for such a write.
func runHerd(b *testing.B, s *site, requests [][]kv.WatchRequest, eventCount *atomic.Int64) time.Duration {
	hub := NewHub(s.store)
	hub.Advance(s.store.GetRevision(), 0)
	startHub(b, hub)
	probeReady := make(chan struct{}, 1)
	probe := hub.NewStream(func() { wakeup.SendSignal(probeReady) })
	requireEqual(b, "Attach error",
		probe.Attach([]kv.WatchRequest{{Keys: kv.Prefix(""), StartRevision: s.store.GetRevision() + 1}}), nil)
	var pendingCount atomic.Int64
	pendingCount.Store(int64(len(requests)))
	go func() {
		for _, streamRequests := range requests {
			go func() {
				defer pendingCount.Add(-1)
				ready := make(chan struct{}, 1)
				stream := hub.NewStream(func() { wakeup.SendSignal(ready) })
				if err := stream.Attach(streamRequests); err != nil {
					b.Error(err)
				}
				for remaining := len(streamRequests); remaining > 0; {
					<-ready
					update := stream.Poll()
					remaining -= len(update.CaughtUp) + len(update.Ended)
					eventCount.Add(int64(countEvents(update)))
				}
			}()
		}
	}()
	delays := []time.Duration{0}
	for pendingCount.Load() > 0 {
		s.write(8)
		start := time.Now()
		hub.Advance(s.store.GetRevision(), 0)
		for <-probeReady; countEvents(probe.Poll()) == 0; {
			<-probeReady
		}
		delays = append(delays, time.Since(start))
		time.Sleep(time.Millisecond)
	}
	return slices.Max(delays)
}
