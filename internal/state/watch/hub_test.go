package watch

import (
	"errors"
	"reflect"
	"testing"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

func requireEqual[T any](t testing.TB, subject string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s: got %+v, expected %+v", subject, actual, expected)
	}
}

func executeOp(t testing.TB, store *mvcc.Store, op kv.Op) []kv.Event {
	_, events, err := store.Execute(&op, mvcc.Environment{})
	if err != nil {
		t.Fatal(err)
	}
	return events
}

// runUntilIdle does the work of Run on the calling goroutine.
func runUntilIdle(hub *Hub) {
	worker := catchUpWorker{hub: hub}
	for working := true; working; {
		working = hub.dispatchBatch() || worker.runSlice()
	}
}

// node is a store, a hub and one stream.
type node struct {
	t          *testing.T
	store      *mvcc.Store
	hub        *Hub
	ready      chan struct{}
	stream     *Stream
	compaction kv.Revision
}

func newNode(t *testing.T) *node {
	n := &node{t: t, store: mvcc.New(), ready: make(chan struct{}, 1)}
	n.hub = NewHub(n.store)
	n.stream = n.hub.NewStream(func() { wakeup.SendSignal(n.ready) })
	n.advance()
	return n
}

func (n *node) advance() {
	n.hub.Advance(n.store.GetRevision(), n.compaction)
	runUntilIdle(n.hub)
}

// putThrough writes 1 KiB values to key until the store is at revision.
func (n *node) putThrough(key string, revision kv.Revision) {
	for n.store.GetRevision() < revision {
		executeOp(n.t, n.store, kv.Op{Put: &kv.PutRequest{Key: []byte(key), Value: make([]byte, 1024)}})
	}
	n.advance()
}

func (n *node) compact(revision kv.Revision) {
	n.compaction = revision
	n.store.Trim(revision - 1)
	n.advance()
}

func (n *node) attach(requests ...kv.WatchRequest) {
	requireEqual(n.t, "Attach error", n.stream.Attach(requests), nil)
	runUntilIdle(n.hub)
}

// received is the sum of several Updates.
type received struct {
	revisions map[kv.WatchID][]kv.Revision
	ended     map[kv.WatchID][]kv.Error
	caughtUp  []kv.WatchID
	progress  kv.Revision
}

// drain polls at least once, and until ready is no longer signalled.
func (n *node) drain() received {
	all := received{revisions: map[kv.WatchID][]kv.Revision{}, ended: map[kv.WatchID][]kv.Error{}}
	for wakeup.SendSignal(n.ready); len(n.ready) > 0; runUntilIdle(n.hub) {
		<-n.ready
		update, size := n.stream.Poll(), 0
		for _, delivery := range update.Watches {
			for _, event := range delivery.Events {
				all.revisions[delivery.ID] = append(all.revisions[delivery.ID], event.KV.ModRevision)
				size += len(event.KV.Value)
			}
		}
		requireEqual(n.t, "update is within the queue limit and one revision", size <= n.hub.maxQueueBytes+1024, true)
		for _, end := range update.Ended {
			all.ended[end.ID] = append(all.ended[end.ID], end.Error)
		}
		all.caughtUp, all.progress = append(all.caughtUp, update.CaughtUp...), update.Progress
	}
	return all
}

func listRevisions(first, last kv.Revision) []kv.Revision {
	var revisions []kv.Revision
	for revision := first; revision <= last; revision++ {
		revisions = append(revisions, revision)
	}
	return revisions
}

func makeWatch(id kv.WatchID, key string, start kv.Revision, resume bool) kv.WatchRequest {
	return kv.WatchRequest{ID: id, Keys: kv.SingleKey(key), StartRevision: start, Resume: resume}
}

// https://github.com/etcd-io/etcd/issues/17529
func TestSlowWatcherNeverSkipsCompactedHistory(t *testing.T) {
	const watchCount, quietID = 300, 300
	for _, compaction := range []kv.Revision{2, 90} {
		n := newNode(t)
		for id := range kv.WatchID(watchCount) {
			n.attach(makeWatch(id, "a", 2, false))
		}
		n.putThrough("a", 100)
		n.attach(makeWatch(quietID, "quiet", 2, false))
		n.compact(compaction)
		all := n.drain()
		for id := range kv.WatchID(watchCount) {
			revisions, ended := all.revisions[id], all.ended[id]
			requireEqual(t, "revisions", revisions, listRevisions(2, kv.Revision(1+len(revisions))))
			if len(revisions) == 99 {
				requireEqual(t, "errors of a complete watch", ended, nil)
			} else {
				requireEqual(t, "errors", ended, []kv.Error{*kv.NewCompactedError(kv.Revision(2+len(revisions)), 90)})
			}
		}
		requireEqual(t, "some watches were compacted", len(all.ended) > 0, compaction == 90)
		requireEqual(t, "errors of the quiet watch", all.ended[quietID], nil)
		requireEqual(t, "progress", all.progress, 100)
	}
}

// https://github.com/etcd-io/etcd/issues/18089
func TestQueuedEventsAreCopiedAfterCompaction(t *testing.T) {
	n := newNode(t)
	n.attach(kv.WatchRequest{ID: 1, Keys: kv.SingleKey("a"), StartRevision: 2, WithPrevious: true})
	var expected []kv.Event
	for _, value := range []string{"first", "second", "third"} {
		event := executeOp(t, n.store, kv.Op{Put: &kv.PutRequest{Key: []byte("a"), Value: []byte(value)}})[0]
		if len(expected) > 0 {
			event.Previous = new(expected[len(expected)-1].KV)
		}
		expected = append(expected, event)
		n.advance()
		n.compact(n.store.GetRevision())
		requireEqual(t, "compaction signals", len(n.hub.compacted), 1)
		<-n.hub.compacted
		n.hub.cloneQueuedChanges()
	}
	events := n.stream.Poll().Watches[0].Events
	requireEqual(t, "events", events, expected)
	for i, event := range events {
		if &event.KV.Key[0] == &expected[i].KV.Key[0] ||
			i > 0 && &event.Previous.Key[0] == &expected[i].Previous.Key[0] {
			t.Errorf("the event of revision %d aliases the store", event.KV.ModRevision)
		}
	}
}

func TestDeleteAtCompactionBoundaryIsDelivered(t *testing.T) {
	n := newNode(t)
	n.putThrough("a", 4)
	deletion := executeOp(t, n.store, kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey("a")}})
	n.compact(5)
	n.attach(makeWatch(1, "a", 5, false))
	requireEqual(t, "update", n.stream.Poll(),
		kv.Update{Watches: []kv.WatchEvents{{ID: 1, Events: deletion}}, CaughtUp: []kv.WatchID{1}, Progress: 5})

	// A copy whose base revision is the delete cannot deliver it.
	n.store = mvcc.NewLoader(5).Finish()
	n.hub.ReplaceStore(n.store)
	n.putThrough("a", 6)
	n.attach(makeWatch(2, "a", 5, true))
	all := n.drain()
	requireEqual(t, "revisions", all.revisions, map[kv.WatchID][]kv.Revision{1: {6}})
	requireEqual(t, "errors", all.ended, map[kv.WatchID][]kv.Error{2: {*kv.NewCompactedError(5, 6)}})
}

// https://github.com/etcd-io/etcd/issues/15220
func TestProgressNeverOvertakesEvents(t *testing.T) {
	first, second := newNode(t), newNode(t)
	first.attach(makeWatch(1, "a", 2, false))
	first.drain()
	first.putThrough("a", 3000)
	second.putThrough("a", 3000)
	update := first.stream.Poll()
	events := update.Watches[0].Events
	requireEqual(t, "events remain", len(events) < 2999, true)
	requireEqual(t, "progress", update.Progress, events[len(events)-1].KV.ModRevision)

	second.attach(makeWatch(1, "a", update.Progress+1, true))
	requireEqual(t, "revisions after the resume", second.drain().revisions[1], listRevisions(update.Progress+1, 3000))
	second.putThrough("other", 3010)
	requireEqual(t, "signals for a quiet key", len(second.ready), 0)
	requireEqual(t, "update for a quiet key", second.stream.Poll(), kv.Update{Progress: 3010})
}

// https://github.com/etcd-io/etcd/issues/20221
func TestResumeOnLaggingNodeReplaysNothing(t *testing.T) {
	for _, snapshotLowerBound := range []kv.Revision{950, 1000, 1001} {
		n, peer := newNode(t), newNode(t)
		n.putThrough("a", 900)
		n.attach(makeWatch(1, "a", 1001, true))
		n.putThrough("a", 999)
		requireEqual(t, "update before the resume point", n.stream.Poll(), kv.Update{Progress: 999})

		peer.putThrough("a", 1010)
		peer.store.Trim(snapshotLowerBound)
		n.store = peer.store
		n.hub.ReplaceStore(n.store)
		runUntilIdle(n.hub)
		requireEqual(t, "update before Advance", n.stream.Poll(), kv.Update{})
		n.advance()
		if all := n.drain(); snapshotLowerBound <= 1000 {
			requireEqual(t, "revisions", all.revisions[1], listRevisions(1001, 1010))
			requireEqual(t, "caught up", all.caughtUp, []kv.WatchID{1})
		} else {
			requireEqual(t, "revisions", all.revisions[1], nil)
			requireEqual(t, "errors", all.ended[1], []kv.Error{*kv.NewCompactedError(1001, 1002)})
		}
	}
}

func TestOnlyResumeMayStartBeforeCompaction(t *testing.T) {
	n := newNode(t)
	n.compaction = 8
	n.putThrough("a", 10)
	n.attach(makeWatch(1, "a", 7, false), makeWatch(2, "a", 8, false), makeWatch(3, "a", 1, true))
	all := n.drain()
	requireEqual(t, "errors", all.ended, map[kv.WatchID][]kv.Error{1: {*kv.NewCompactedError(7, 8)}})
	requireEqual(t, "revisions", all.revisions,
		map[kv.WatchID][]kv.Revision{2: listRevisions(8, 10), 3: listRevisions(2, 10)})
}

func TestInvalidWatchesAreRefused(t *testing.T) {
	n := newNode(t)
	emptyRange := kv.WatchRequest{ID: 3, Keys: kv.KeyRange{Key: []byte("a"), End: []byte("a")}, StartRevision: 1}
	n.attach(makeWatch(1, "a", 1, false), makeWatch(1, "b", 1, false), makeWatch(2, "a", 0, false), emptyRange)
	n.putThrough("a", 2)
	all := n.drain()
	for id := kv.WatchID(1); id <= 3; id++ {
		requireEqual(t, "code", all.ended[id][0].Code, kv.CodeInvalidRequest)
	}
	requireEqual(t, "revisions", all.revisions, map[kv.WatchID][]kv.Revision{1: {2}})
	n.stream.Close()
	n.attach(makeWatch(4, "a", 1, false))
	requireEqual(t, "watch count after Close", n.stream.GetWatchCount(), 0)
}

func TestWatchLimit(t *testing.T) {
	n := newNode(t)
	requests := make([]kv.WatchRequest, MaxWatchesPerStream+2*maxEndedPerUpdate)
	for i := range requests {
		requests[i] = makeWatch(kv.WatchID(i), "a", 2, false)
	}
	n.attach(requests...)
	all := n.drain()
	requireEqual(t, "caught up", len(all.caughtUp), MaxWatchesPerStream)
	requireEqual(t, "refused", len(all.ended), 2*maxEndedPerUpdate)
	requireEqual(t, "code", all.ended[MaxWatchesPerStream][0].Code, kv.CodeLimitExceeded)

	n.attach(requests...)
	err := n.stream.Attach(requests)
	requireEqual(t, "too many unpolled refusals", errors.Is(err, &kv.Error{Code: kv.CodeLimitExceeded}), true)
}

// The scan covers revisions that the new store has yet to dispatch, so keeping it would repeat them.
func TestScanOfReplacedStoreIsDiscarded(t *testing.T) {
	n := newNode(t)
	n.putThrough("a", 10)
	requireEqual(t, "Attach error", n.stream.Attach([]kv.WatchRequest{makeWatch(1, "a", 2, false)}), nil)
	stream, kind := n.hub.catchUpQueue.pop(smallScan)
	staleScan, _ := stream.beginScan(kind)

	n.store = mvcc.New()
	n.hub.ReplaceStore(n.store)
	n.putThrough("a", 5)
	(&catchUpWorker{hub: n.hub}).runScan(staleScan)
	stream.endSlice(kind)
	n.putThrough("a", 12)
	requireEqual(t, "revisions", n.drain().revisions[1], listRevisions(2, 12))
}
