package watch

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/kv"
)

// deleteManyKeys puts keyCount keys under "k", and returns the revision that deletes them all.
func (n *node) deleteManyKeys(keyCount int) kv.Revision {
	for index := range keyCount {
		executeOp(n.t, n.store, kv.Op{Put: &kv.PutRequest{Key: fmt.Appendf(nil, "k%07d", index)}})
	}
	executeOp(n.t, n.store, kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("k")}})
	return n.store.GetRevision()
}

func TestRevisionWithoutRoomStaysInHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, poolBytes = 40_000, 8 << 20
		n, shared := newNode(t), budget.New(budget.Limits{budget.Updates: poolBytes})
		request := []kv.WatchRequest{{ID: 1, Keys: kv.Prefix("k"), StartRevision: 2, SkipPuts: true}}
		var unpolled []*Stream
		for range 5 {
			stream := n.hub.NewStream(func() {})
			stream.SetAccount(shared.OpenAccount(func() {}))
			requireEqual(t, "Attach error", stream.Attach(request), nil)
			unpolled = append(unpolled, stream)
		}
		revision := n.deleteManyKeys(keyCount)
		n.advance()
		n.stream.SetAccount(shared.OpenAccount(func() {}))
		n.attach(request[0], makeWatch(2, "small", 2, false))
		queuedCount := 0
		for _, stream := range append(unpolled, n.stream) {
			for _, queued := range stream.outputs {
				queuedCount += len(queued.changes)
			}
		}
		requireEqual(t, "queued events", queuedCount, keyCount)

		for _, stream := range unpolled {
			stream.Close()
		}
		synctest.Wait()
		n.putThrough("small", revision+1)
		all := n.drain()
		requireEqual(t, "event count", len(all.revisions[1]), keyCount)
		requireEqual(t, "revisions of the other watch", all.revisions[2], []kv.Revision{revision + 1})
		n.stream.Close()
		requireEqual(t, "usage", shared.GetUsage().Used, budget.Limits{})
	})
}

func TestOversizedRevisionEndsOnlyItsWatch(t *testing.T) {
	const keyCount = 10
	n := newNode(t)
	n.hub.maxRevisionBytes = keyCount * kv.KeyValueOverheadBytes
	n.attach(kv.WatchRequest{ID: 1, Keys: kv.Prefix("k"), StartRevision: 2}, makeWatch(2, "k0000000", 2, false))
	revision := n.deleteManyKeys(keyCount)
	n.advance()
	all := n.drain()
	requireEqual(t, "events before the end", len(all.revisions[1]), keyCount)
	requireEqual(t, "code", all.ended[1][0].Code, kv.CodeCompacted)
	requireEqual(t, "restart revision", all.ended[1][0].CompactRevision, revision+1)
	requireEqual(t, "revisions of the other watch", all.revisions[2], []kv.Revision{2, revision})
}
