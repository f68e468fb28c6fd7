package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/kv"
)

// The keys share prefixes, differ after their abbreviations, and end in the bytes that pad those.
func TestSortByKeyIsAStableSort(t *testing.T) {
	parts := rapid.SampledFrom([]string{"\x00", "a", "\xff", "12345678"})
	rapid.Check(t, func(t *rapid.T) {
		var separate allocator
		var records []*record
		prefix := rapid.SampledFrom([]string{"", "/state/"}).Draw(t, "prefix")
		for _, keyParts := range rapid.SliceOf(rapid.SliceOfN(parts, 1, 4)).Draw(t, "keys") {
			key := []byte(prefix)
			for _, part := range keyParts {
				key = append(key, part...)
			}
			records = append(records, separate.newRecord(&kv.KeyValue{Key: key}, 0))
		}
		expected := slices.Clone(records)
		slices.SortStableFunc(expected, func(a, b *record) int { return bytes.Compare(a.getKey(), b.getKey()) })
		sortByKey(records)
		if !slices.Equal(records, expected) {
			t.Fatal("the order differs from that of slices.SortStableFunc")
		}
	})
}
