package watch

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestNodeLimitSpansStreamsAndCountsLongKeys(t *testing.T) {
	n := newNode(t)
	n.hub.maxTotalWeight = 5
	other := n.hub.NewStream(func() {})
	requireEqual(t, "Attach error", other.Attach([]kv.WatchRequest{makeWatch(1, strings.Repeat("k", 3*bytesPerWatch), 2, false)}), nil)
	n.attach(makeWatch(1, "a", 2, false), makeWatch(2, "a", 2, false))
	n.putThrough("a", 2)
	all := n.drain()
	requireEqual(t, "revisions", all.revisions, map[kv.WatchID][]kv.Revision{1: {2}})
	requireEqual(t, "code", all.ended[2][0].Code, kv.CodeLimitExceeded)

	other.Close()
	n.attach(makeWatch(2, "a", 2, false))
	requireEqual(t, "revisions after a close", n.drain().revisions, map[kv.WatchID][]kv.Revision{2: {2}})
}
