package mvcc

import (
	"bytes"
	"slices"
	"testing"
)

func TestSplitKeysGivesPartsOfSimilarSize(t *testing.T) {
	const partCount, keyCount = 16, 50_000
	store := New()
	if bounds := store.SplitKeys(partCount); len(bounds) != 0 {
		t.Fatalf("an empty store has the bounds %q", bounds)
	}
	var keys [][]byte
	for index := range keyCount {
		keys = append(keys, formatBenchmarkKey(index*7919%keyCount))
		applyPut(store, keys[index])
	}
	slices.SortFunc(keys, bytes.Compare)
	start := 0
	for _, bound := range append(store.SplitKeys(partCount), []byte{0xff}) {
		end, _ := slices.BinarySearchFunc(keys, bound, bytes.Compare)
		if count := end - start; count < keyCount/partCount/3 || count > keyCount/partCount*3 {
			t.Errorf("the part before %q has %d keys, expected about %d", bound, count, keyCount/partCount)
		}
		start = end
	}
}
