package workload

import (
	"bytes"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
)

func TestScanRangesCoverTheKeyspaceOnce(t *testing.T) {
	for _, test := range []struct{ keyCount, prefixCount, expectedCount scenario.Count }{
		{0, 50, 1}, {100_000, 3, 3}, {1_900_000, 10_000, 190},
	} {
		shapes := history.Keyspaces{{Name: "state", PrefixCount: uint64(test.prefixCount)}}
		keys := newKeyspace(0, &scenario.Keyspace{KeyCount: test.keyCount, PrefixCount: test.prefixCount,
			ValueBytes: map[scenario.Count]float64{16: 1}})
		ranges, whole := keys.listScanRanges(shapes), shapes.GetRange(keys.getWholeScope())
		end := whole.Key
		for _, scanned := range ranges {
			if !bytes.Equal(scanned.Key, end) || bytes.Compare(scanned.Key, scanned.End) >= 0 {
				t.Errorf("%+v: the range %q follows the end %q", test, scanned, end)
			}
			end = scanned.End
		}
		if !bytes.Equal(end, whole.End) || len(ranges) != int(test.expectedCount) {
			t.Errorf("%+v: %d ranges end at %q, expected %q", test, len(ranges), end, whole.End)
		}
	}
}
