package mux

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestCallTableBehavesAsMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table CallTable[CallID]
		expected := map[CallID]*CallID{}
		for _, id := range rapid.SliceOf(rapid.Map(rapid.IntRange(0, 4), func(id int) CallID {
			return CallID(id)
		})).Draw(t, "ids") {
			if table.FindCall(id) != expected[id] || table.IsEmpty() != (len(expected) == 0) {
				t.Fatalf("the table %+v differs from %v", table, expected)
			}
			if expected[id] == nil && rapid.Bool().Draw(t, "add") {
				expected[id] = &id
				table.AddCall(id, &id)
				continue
			}
			if table.RemoveCall(id) != expected[id] {
				t.Fatalf("RemoveCall(%d) returned another call than %v", id, expected[id])
			}
			delete(expected, id)
		}
		var taken []CallID
		for _, id := range table.TakeCalls() {
			taken = append(taken, *id)
		}
		slices.Sort(taken)
		if !slices.Equal(taken, slices.Sorted(maps.Keys(expected))) || !table.IsEmpty() {
			t.Fatalf("TakeCalls returned %v and left %+v; expected the keys of %v and an empty table", taken, table,
				expected)
		}
	})
}
