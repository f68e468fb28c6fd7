package watch

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const testGapEnd = 1 << 20

func TestUncertainCursorNeedsTheGapEndOfThisHistory(t *testing.T) {
	n := newNode(t)
	n.putThrough("a", 5)
	n.store.Jump(testGapEnd, 3)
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
	n.store.Jump(testGapEnd, 2)
	n.advance()
	requireEqual(t, "progress during the backlog", n.stream.Poll().Progress, 1)
	requireEqual(t, "last progress", n.drain().progress, testGapEnd)
}

func TestEventsCarryTheGapEndBeforeAndAcrossTheJump(t *testing.T) {
	n := newNode(t)
	n.store.AnnounceGap(replication.Gap{From: 5, To: testGapEnd, FirstUncertain: 3})
	n.putThrough("a", 5)
	n.attach(makeWatch(1, "a", 2, false))
	update := n.stream.Poll()
	requireEqual(t, "GapEnd before the jump", update.Watches[0].GapEnd, testGapEnd)
	requireEqual(t, "progress before the jump", update.Progress, 0)

	n.stream.Cancel([]kv.WatchID{1})
	n.store.Jump(testGapEnd, 3)
	n.putThrough("a", testGapEnd+1)
	n.attach(makeWatch(2, "a", 2, false))
	requireEqual(t, "GapEnd of events on both sides of the gap", n.stream.Poll().Watches[0].GapEnd, testGapEnd)
}

func TestUncertainCursorIsCheckedBeforeTheJump(t *testing.T) {
	gap := replication.Gap{From: 7, To: testGapEnd, FirstUncertain: 3}
	// A store that was loaded from a checkpoint learns of the gap only with its next change.
	for name, isAnnounced := range map[string]bool{"announced gap": true, "loaded checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			if isAnnounced {
				n.store.AnnounceGap(gap)
			}
			if n.putThrough("a", 4); !isAnnounced {
				n.hub.ReplaceStore(n.store)
				n.advance()
			}
			proven := makeWatch(2, "a", 5, true)
			proven.GapEnd = testGapEnd
			n.attach(makeWatch(1, "a", 5, true), proven, makeWatch(3, "a", 3, true))
			before := n.drain()
			n.store.AnnounceGap(gap)
			n.putThrough("a", 5)
			after := n.drain()
			requireEqual(t, "ends of the watch without GapEnd", len(before.ended[1])+len(after.ended[1]), 1)
			requireEqual(t, "events of the watch without GapEnd", len(after.revisions[1]), 0)
			requireEqual(t, "events of the watch with GapEnd", len(after.revisions[2]), 1)
			requireEqual(t, "events of the watch with a certain cursor", len(after.revisions[3]), 1)
		})
	}
}
