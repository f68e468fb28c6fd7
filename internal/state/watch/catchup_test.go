package watch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// largeKeyCount events exceed maxDispatchedBytes.
const largeKeyCount = 40_000

// writeLargeRevision puts largeKeyCount keys under prefix, and dispatches nothing.
func (n *node) writeLargeRevision(prefix string) kv.Revision {
	events := make([]kv.Event, largeKeyCount)
	for index := range events {
		events[index].KV = kv.KeyValue{Key: fmt.Append(nil, prefix, index), Version: 1}
	}
	n.store.Apply(events)
	return n.store.GetRevision()
}

// countingHistory counts the scans that return a large revision.
type countingHistory struct {
	*mvcc.Store
	largeScanCount int
}

func (h *countingHistory) ScanChanges(buffer []mvcc.Change, keys kv.KeyRange, after, through kv.Revision, maxBytes int,
) ([]mvcc.Change, kv.Revision, error) {
	changes, last, err := h.Store.ScanChanges(buffer, keys, after, through, maxBytes)
	if len(changes) >= largeKeyCount {
		h.largeScanCount++
	}
	return changes, last, err
}

func TestWatchersOfALargeRevisionDelayNoOtherWatch(t *testing.T) {
	for name, test := range map[string]struct {
		group             string
		keys              kv.KeyRange
		maxLargeScanCount int
	}{
		"one key of the same group":         {"busy", kv.SingleKey("quiet"), 0},
		"a prefix of the same group":        {"busy", kv.Prefix("q"), 0},
		"a large revision of another group": {"other", kv.Prefix("data/"), 2},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			history := &countingHistory{Store: n.store}
			n.hub.ReplaceStore(history)
			start := n.writeLargeRevision("data/")
			n.putThrough("quiet", start+1)
			attach := func(group string, keys kv.KeyRange) *Stream {
				stream := n.hub.NewStream(func() {})
				stream.SetGroup(group)
				requireEqual(t, "Attach error",
					stream.Attach([]kv.WatchRequest{{ID: 1, Keys: keys, StartRevision: start}}), nil)
				return stream
			}
			for range 50 {
				attach("busy", kv.Prefix("data/"))
			}
			stream, worker := attach(test.group, test.keys), catchUpWorker{hub: n.hub}
			for len(stream.Poll().Watches) == 0 {
				requireEqual(t, "whether the worker had work", worker.runSlice(), true)
			}
			if history.largeScanCount > test.maxLargeScanCount {
				t.Fatalf("the watch waited for %d large scans; expected at most %d", history.largeScanCount,
					test.maxLargeScanCount)
			}
		})
	}
}

func TestLargeRevisionsAndBacklogsOfOneStreamAlternate(t *testing.T) {
	const largeWatchCount, backlogID = 3, 100
	n := newNode(t)
	n.hub.maxQueueBytes = 1
	n.putThrough("busy", 4)
	start := n.writeLargeRevision("data/")
	n.advance()
	requests := []kv.WatchRequest{makeWatch(backlogID, "busy", 2, false)}
	for id := range kv.WatchID(largeWatchCount) {
		requests = append(requests, kv.WatchRequest{ID: 1 + id, Keys: kv.Prefix("data/"), StartRevision: start})
	}
	n.attach(requests...)
	var ids []kv.WatchID
	for update := n.stream.Poll(); len(update.Watches) > 0; update = n.stream.Poll() {
		for _, delivery := range update.Watches {
			ids = append(ids, delivery.ID)
		}
		runUntilIdle(n.hub)
	}
	if expected := []kv.WatchID{backlogID, 1, backlogID, 2, backlogID, 3}; !slices.Equal(ids, expected) {
		t.Fatalf("the updates had the watches %v; expected %v", ids, expected)
	}
	requireEqual(t, "progress", n.stream.Poll().Progress, start)
}
