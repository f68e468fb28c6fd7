package watch

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const testGapEnd = 1 << 20

func TestUncertainCursorNeedsTheGapEndOfThisHistory(t *testing.T) {
	n := newNode(t)
	n.putThrough("a", 5)
	n.store.Bump(testGapEnd, 3)
	n.advance()
	n.attach(makeWatch(1, "a", 2, false))
	requireEqual(t, "GapEnd of uncertain events", n.stream.Poll().Watches[0].GapEnd, testGapEnd)
	for index, gapEnd := range []kv.Revision{0, testGapEnd - 1, testGapEnd, testGapEnd + 1} {
		request := makeWatch(kv.WatchID(index+2), "a", 5, true)
		request.GapEnd = gapEnd
		n.attach(request)
		all := n.drain()
		requireEqual(t, "the watch continues", len(all.revisions[request.ID]) == 1, gapEnd == testGapEnd)
		requireEqual(t, "the watch ends", len(all.ended[request.ID]) == 1, gapEnd != testGapEnd)
	}
}

func TestProgressIsNeverUncertain(t *testing.T) {
	n := newNode(t)
	n.hub.maxQueueBytes = 1
	n.attach(makeWatch(1, "a", 2, false))
	requireEqual(t, "first progress", n.drain().progress, 1)
	for range 3 {
		executeOp(t, n.store, kv.Op{Put: &kv.PutRequest{Key: []byte("a")}})
	}
	n.store.Bump(testGapEnd, 2)
	n.advance()
	requireEqual(t, "progress during the backlog", n.stream.Poll().Progress, 1)
	requireEqual(t, "last progress", n.drain().progress, testGapEnd)
}

func TestEventsCarryTheGapEndBeforeAndAcrossTheBump(t *testing.T) {
	n := newNode(t)
	n.store.AnnounceGap(replication.Gap{From: 5, To: testGapEnd, FirstUncertain: 3})
	n.putThrough("a", 5)
	n.attach(makeWatch(1, "a", 2, false))
	update := n.stream.Poll()
	requireEqual(t, "GapEnd before the revision bump", update.Watches[0].GapEnd, testGapEnd)
	requireEqual(t, "progress before the revision bump", update.Progress, 0)

	n.stream.Cancel([]kv.WatchID{1})
	n.store.Bump(testGapEnd, 3)
	n.putThrough("a", testGapEnd+1)
	n.attach(makeWatch(2, "a", 2, false))
	requireEqual(t, "GapEnd of events on both sides of the gap", n.stream.Poll().Watches[0].GapEnd, testGapEnd)
}

func TestUncertainCursorIsCheckedBeforeTheBump(t *testing.T) {
	n := newNode(t)
	n.store.AnnounceGap(replication.Gap{From: 7, To: testGapEnd, FirstUncertain: 3})
	n.putThrough("a", 4)
	verified := makeWatch(2, "a", 5, true)
	verified.GapEnd = testGapEnd
	n.attach(makeWatch(1, "a", 5, true), verified, makeWatch(3, "a", 3, true))
	requireEqual(t, "ends of the watch without GapEnd", len(n.drain().ended[1]), 1)
	n.putThrough("a", 5)
	after := n.drain()
	requireEqual(t, "events of the watch without GapEnd", len(after.revisions[1]), 0)
	requireEqual(t, "events of the watch with GapEnd", len(after.revisions[2]), 1)
	requireEqual(t, "events of the watch with a certain cursor", len(after.revisions[3]), 1)
}

func TestReplacedStoreChecksTheCursorOfAnAttachedWatch(t *testing.T) {
	gap := replication.Gap{From: 4, To: testGapEnd, FirstUncertain: 3}
	for name, isSameHistory := range map[string]bool{"same history": true, "lost history": false} {
		t.Run(name, func(t *testing.T) {
			n, seeded := newNode(t), newNode(t)
			if isSameHistory {
				n.store.AnnounceGap(gap)
			}
			n.attach(makeWatch(1, "a", 2, false))
			n.putThrough("a", 3)
			requireEqual(t, "events before the seed", len(n.drain().revisions[1]), 2)
			seeded.putThrough("a", gap.From)
			seeded.store.Bump(gap.To, gap.FirstUncertain)
			n.hub.ReplaceStore(mvcc.New())
			n.store = seeded.store
			n.hub.ReplaceStore(n.store)
			n.advance()
			after := n.drain()
			requireEqual(t, "the watch has ended", len(after.ended[1]) > 0, !isSameHistory)
			requireEqual(t, "the watch has an event after the seed", len(after.revisions[1]) > 0, isSameHistory)
		})
	}
}
