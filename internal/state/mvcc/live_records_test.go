package mvcc

import (
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestRepeatedScansOfAWriteUseItsLists(t *testing.T) {
	const keyCount, stride = 20_000, 8
	store := New()
	fillStore(t, store, keyCount, 0)
	filled := store.GetRevision()
	for index := 0; index < keyCount; index += stride {
		deleteKeys(t, store, kv.KeyRange{Key: formatWideKey(index + 1), End: formatWideKey(index + stride)})
	}
	e := execution{write: store.beginWrite()}
	defer store.writeMutex.Unlock()
	listKeys := func(scan *execution, keys kv.KeyRange, revision kv.Revision, descending bool) (visited []string) {
		scan.visitKeys(keys, revision, descending, func(r *record) bool {
			visited = append(visited, string(r.getKey()))
			return true
		})
		return visited
	}
	for _, deletedIndex := range []int{stride * 500, stride * 1500, 0} {
		for _, revision := range []kv.Revision{e.getRevision(), e.base, (filled + e.base) / 2, filled} {
			for _, keys := range []kv.KeyRange{allKeys, {Key: formatWideKey(777), End: formatWideKey(17_777)}} {
				for _, descending := range []bool{false, true} {
					read := &execution{write: write{store: store}}
					requireEqual(t, "the keys of a write's scan", listKeys(&e, keys, revision, descending),
						listKeys(read, keys, revision, descending))
				}
			}
		}
		e.deleteKey(formatWideKey(deletedIndex))
	}

	// Only a scan that descends finds keys once the lists are empty.
	listKeys(&e, allKeys, e.base, false)
	for subtree := range e.liveRecords {
		e.liveRecords[subtree] = []*record{}
	}
	if count := len(listKeys(&e, allKeys, e.base, false)); count > keyCount/stride/2 {
		t.Errorf("a repeated scan descended to %d of %d keys, expected at most half", count, keyCount/stride)
	}
}
