package etcdapi

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func measureLiveHeap() int {
	var stats runtime.MemStats
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// It is not parallel, because it measures the whole process.
func TestResponseToALargeRevisionTakesLessThanHalfOfItsCharge(t *testing.T) {
	const eventCount = 100_000
	pair := kv.KeyValue{Key: []byte("key"), ModRevision: 7}
	event := kv.Event{Type: kv.EventDelete, KV: pair, Previous: &pair}
	update := &kv.Update{Watches: []kv.WatchEvents{{ID: 1, Events: slices.Repeat([]kv.Event{event}, eventCount)}}}
	table := newTestTable()
	table.handleRequest(newCreateRequest(2), 100, false)
	before := measureLiveHeap()
	testsupport.RequireNoError(t, table.handleUpdate(update))
	if size, limit := measureLiveHeap()-before, eventCount*event.GetSize()/2; size > limit {
		t.Fatalf("the response takes %d bytes; expected at most %d", size, limit)
	}
	runtime.KeepAlive(table)
	runtime.KeepAlive(update)
}

func TestRevisionsThatEachFitAMessageAreNotMergedBeyondIt(t *testing.T) {
	var events []kv.Event
	// The third revision alone exceeds the limit, and must stay whole.
	for index, eventCount := range []int{2, 7, 9, 1, 1} {
		pair := kv.KeyValue{Key: []byte("key"), Value: make([]byte, 500_000), ModRevision: kv.Revision(index + 2)}
		events = append(events, slices.Repeat([]kv.Event{{KV: pair}}, eventCount)...)
	}
	table := newTestTable()
	table.handleRequest(newCreateRequest(2), 100, false)
	table.responses = nil
	testsupport.RequireNoError(t, table.handleUpdate(&kv.Update{Watches: []kv.WatchEvents{{ID: 1, Events: events}}}))
	var responses []string
	for _, response := range table.responses {
		responses = append(responses, fmt.Sprintf("%d at %d", len(response.Events), response.Header.Revision))
	}
	if expected := []string{"2 at 2", "7 at 3", "9 at 4", "2 at 6"}; !slices.Equal(responses, expected) {
		t.Errorf("the responses have the event counts %q, expected %q", responses, expected)
	}
}
