package pagedmap

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMapAndItsCapturesMatchABuiltinMap(t *testing.T) {
	type capture struct {
		values   iter.Seq[int]
		expected []int
	}
	var actual Map[int, int]
	var captures []capture
	expected, random := map[int]int{}, rand.New(rand.NewPCG(1, 2))
	for step := range 20_000 {
		key := random.IntN(5 * pageLength)
		// The share of deletions changes, so that the map grows and shrinks.
		switch choice := random.IntN(100); {
		case choice == 0:
			captures = append(captures, capture{actual.Capture(), slices.Sorted(maps.Values(expected))})
		case choice < 10+step/2000%2*80:
			actual.Delete(key)
			delete(expected, key)
		default:
			actual.Set(key, step)
			expected[key] = step
		}
		key = random.IntN(5 * pageLength)
		expectedValue, expectedFound := expected[key]
		if value, found := actual.Get(key); value != expectedValue || found != expectedFound ||
			actual.GetCount() != len(expected) {
			t.Fatalf("step %d: key %d of %d is %d, %v; expected %d, %v of %d", step, key, actual.GetCount(), value,
				found, expectedValue, expectedFound, len(expected))
		}
	}
	for index, captured := range captures {
		if values := slices.Sorted(captured.values); !slices.Equal(values, captured.expected) {
			t.Fatalf("capture %d has %v, expected %v", index, values, captured.expected)
		}
	}
	if len(actual.pages) > 5 {
		t.Errorf("the map has %d pages, expected at most 5", len(actual.pages))
	}
}
