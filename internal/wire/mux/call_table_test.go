package mux

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestCallTableBehavesAsMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table callTable[CallID]
		expected := map[CallID]*CallID{}
		for _, id := range rapid.SliceOf(rapid.Map(rapid.IntRange(0, 4), func(id int) CallID { return CallID(id) })).Draw(t, "ids") {
			if table.findCall(id) != expected[id] || table.isEmpty() != (len(expected) == 0) {
				t.Fatalf("the table %+v differs from %v", table, expected)
			}
			if expected[id] == nil && rapid.Bool().Draw(t, "add") {
				expected[id] = &id
				table.addCall(id, &id)
				continue
			}
			if table.removeCall(id) != expected[id] {
				t.Fatalf("removeCall(%d) returned another call than %v", id, expected[id])
			}
			delete(expected, id)
		}
		var taken []CallID
		for _, id := range table.takeCalls() {
			taken = append(taken, *id)
		}
		if slices.Sort(taken); !slices.Equal(taken, slices.Sorted(maps.Keys(expected))) || !table.isEmpty() {
			t.Fatalf("takeCalls returned %v and left %+v; expected the keys of %v and an empty table", taken, table, expected)
		}
	})
}
