package watch

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestDispatchToOverlappingRangesHasBoundedMemory(t *testing.T) {
	const keyCount, watchCount = 10_000, 1000
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "k%05d", index) }
	n := newNode(t)
	for index := range keyCount {
		executeOp(t, n.store, kv.Op{Put: &kv.PutRequest{Key: formatKey(index)}})
	}
	n.advance()
	revision := n.store.GetRevision() + 1
	for index := range watchCount {
		n.attach(kv.WatchRequest{
			ID: kv.WatchID(index), Keys: kv.KeyRange{Key: formatKey(index), End: []byte("l")}, StartRevision: revision,
			SkipDeletes: index > 0,
		})
	}
	n.drain()
	executeOp(t, n.store, kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("k")}})
	n.hub.Advance(revision, 0)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	n.hub.dispatchBatch()
	runtime.ReadMemStats(&after)
	if allocatedMiB := (after.TotalAlloc - before.TotalAlloc) >> 20; allocatedMiB > 128 {
		t.Fatalf("the dispatch allocated %d MiB, expected at most 128", allocatedMiB)
	}
	n.putThrough("kz", revision+1)
	all := n.drain()
	requireEqual(t, "events of the unfiltered watch", all.revisions[0],
		append(slices.Repeat([]kv.Revision{revision}, keyCount), revision+1))
	requireEqual(t, "events of a filtered watch", all.revisions[watchCount-1], []kv.Revision{revision + 1})
	requireEqual(t, "progress", n.stream.Poll().Progress, revision+1)
}
