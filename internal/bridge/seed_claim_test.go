package bridge

import (
	"slices"
	"testing"
)

func TestBridgesDivideOnlyALargeSeed(t *testing.T) {
	for _, test := range []struct {
		name            string
		dataBytes       int64
		expectedIndexes []int
	}{
		{"a", minDividedSeedBytes - 1, []int{0, 1, 2, 3, 4}},
		{"b", minDividedSeedBytes - 1, nil},
		{"a", minDividedSeedBytes, []int{0, 2, 4}},
		{"b", minDividedSeedBytes, []int{1, 3}},
	} {
		d := direction{name: test.name, plannedNames: []string{"a", "b"}}
		indexes := slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(index int) bool {
			return d.getClaimDelay(index, test.dataBytes) > 0
		})
		if !slices.Equal(indexes, test.expectedIndexes) {
			t.Errorf("with %d bytes, bridge %s first claims the nodes %v, expected %v", test.dataBytes, test.name,
				indexes, test.expectedIndexes)
		}
	}
}
