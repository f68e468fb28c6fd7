package backup

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestParallelSortEqualsSequential(t *testing.T) {
	for _, elements := range [][]int{
		nil, rand.Perm(minSplitCount), rand.Perm(10 * minSplitCount), make([]int, 10*minSplitCount),
	} {
		expected := slices.Sorted(slices.Values(elements))
		sortInParallel(elements, cmp.Compare[int], 5)
		if !slices.Equal(elements, expected) {
			t.Errorf("%d elements are not sorted", len(elements))
		}
	}
}
