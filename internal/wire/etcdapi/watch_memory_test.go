package etcdapi

import (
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
