package client

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
)

// During a move, one session delivers revision 7 of a history that is then lost. The other is on
// a restored cluster, which bumped its revision from revision 5 to 70,000. That cluster must get to judge the cursor.
func TestWatchDoesNotJoinEventsOfTwoHistories(t *testing.T) {
	newEvents := func(id kv.WatchID, revision kv.Revision) []kv.WatchEvents {
		return []kv.WatchEvents{
			{ID: id, Events: []kv.Event{{KV: kv.KeyValue{Key: []byte("a"), ModRevision: revision}}}},
		}
	}
	for name, update := range map[string]*kv.Update{
		"event after the gap":    {Watches: newEvents(2, 70_001), CaughtUp: []kv.WatchID{2}, Progress: 70_001},
		"progress after the gap": {CaughtUp: []kv.WatchID{2}, Progress: 70_000},
	} {
		t.Run(name, func(t *testing.T) {
			stale, restored := &session{sending: true, attachments: map[kv.WatchID]*attachment{}},
				&session{sending: true, attachments: map[kv.WatchID]*attachment{}}
			c := &Client{
				router: route.New(nil, 0), watches: map[*Watch]struct{}{}, sessions: []*session{stale, restored},
			}
			w, _ := c.Watch(t.Context(), kv.SingleKey("a"), WatchOptions{StartRevision: 5})
			restored.takeMessage()
			_, _ = c.applyUpdate(stale, &kv.Update{Watches: newEvents(1, 7), CaughtUp: []kv.WatchID{1}, Progress: 7},
				nil)
			_, _ = c.applyUpdate(restored, update, nil)
			c.detachWatches(stale)
			if events, _ := w.Poll(); len(events) != 1 || w.GetCursor() != 7 {
				t.Errorf("the watch delivered %v and has cursor %d, expected only revision 7", events, w.GetCursor())
			}
			message := restored.takeMessage()
			if message == nil || !slices.Contains(message.Cancel, 2) || len(message.Attach) != 1 ||
				message.Attach[0].StartRevision != 8 {
				t.Errorf("the restored cluster got %+v, expected the watch to restart at revision 8", message)
			}
		})
	}
}
