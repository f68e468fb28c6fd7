package watch

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestNodeLimitSpansStreamsAndCountsLongKeys(t *testing.T) {
	n := newNode(t)
	n.hub.maxTotalWeight = 5
	other := n.hub.NewStream(func() {})
	requireEqual(t, "Attach error",
		other.Attach([]kv.WatchRequest{makeWatch(1, strings.Repeat("k", 3*bytesPerWatch), 2, false)}), nil)
	n.attach(makeWatch(1, "a", 2, false), makeWatch(2, "a", 2, false))
	n.putThrough("a", 2)
	all := n.drain()
	requireEqual(t, "revisions", all.revisions, map[kv.WatchID][]kv.Revision{1: {2}})
	requireEqual(t, "code", all.ended[2][0].Code, kv.CodeLimitExceeded)

	other.Close()
	n.attach(makeWatch(2, "a", 2, false))
	requireEqual(t, "revisions after a close", n.drain().revisions, map[kv.WatchID][]kv.Revision{2: {2}})
}

func TestFullNodeRefusesOnlyNewWatches(t *testing.T) {
	n := newNode(t)
	n.hub.maxTotalWeight = 4
	n.attach(makeWatch(1, strings.Repeat("k", 3*bytesPerWatch), 2, false))
	gateway := n.hub.NewStream(func() {})
	defer gateway.Close()
	gateway.RemoveWatchLimit()
	requireEqual(t, "Attach error", gateway.Attach([]kv.WatchRequest{makeWatch(1, "b", 2, false)}), nil)
	requireEqual(t, "the gateway's ended watches", len(gateway.Poll().Ended), 0)

	resumed := kv.WatchRequest{ID: 3, Keys: kv.SingleKey("a"), StartRevision: 2, Resume: true}
	n.attach(makeWatch(2, "a", 2, false), resumed)
	n.putThrough("a", 2)
	all := n.drain()
	requireEqual(t, "revisions", all.revisions, map[kv.WatchID][]kv.Revision{3: {2}})
	requireEqual(t, "code", all.ended[2][0].Code, kv.CodeLimitExceeded)

	// This step is expected to fail, and then skips; see journal/bugs/bug-full-node-ends-established-watches.md.
	resumed.ID = 4
	n.attach(resumed)
	ended := n.drain().ended[resumed.ID]
	t.Run("the reserve is full too", func(t *testing.T) {
		testsupport.ExpectFailure(t, "bug-full-node-ends-established-watches", len(ended) == 1 &&
			ended[0].Code == kv.CodeLimitExceeded,
			"the established watch ends with CodeLimitExceeded; it got %v", ended)
	})
}
