package kv

import "testing"

func TestTopologyCursorYieldsEachNewerVersionOnce(t *testing.T) {
	var unsubscribed TopologyCursor
	cursor := TopologyCursor{NextVersion: 3}
	for _, step := range []struct {
		version uint64
		isNew   bool
	}{{0, false}, {2, false}, {3, true}, {3, false}, {9, true}, {4, false}} {
		current := &Topology{Version: step.version}
		if isNew := cursor.Advance(current) != nil; isNew != step.isNew || unsubscribed.Advance(current) != nil {
			t.Errorf("step %+v yielded %t, or a topology without a subscription", step, isNew)
		}
	}
}
