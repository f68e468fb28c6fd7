package mvcc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func formatWideKey(index int) []byte { return fmt.Appendf(nil, "k%07d", index) }

func fillStore(t *testing.T, store *Store, keyCount, valueBytes int) {
	value := strings.Repeat("v", valueBytes)
	for index := range keyCount {
		putKey(t, store, formatWideKey(index), value)
	}
}

// repeatRange returns count copies of request. No two have the same range, and each covers the keys of fillStore.
func repeatRange(count int, request kv.RangeRequest) (ops []kv.Op) {
	for index := range count {
		request.Keys = kv.KeyRange{Key: []byte("k"), End: fmt.Append(nil, "l", index)}
		ops = append(ops, kv.Op{Range: new(request)})
	}
	return ops
}

func TestSmallDeletesAddUpToBulkProgress(t *testing.T) {
	store := New()
	fillStore(t, store, 1000, 0)
	for index := 0; index < 1000; index += 100 {
		deleteKeys(t, store, kv.KeyRange{Key: formatWideKey(index), End: formatWideKey(index + 100)})
	}
	if store.GetBulkProgress() == 0 {
		t.Fatal("ten deletes of 100 keys reported no progress")
	}
}

func TestSortReportsBulkProgress(t *testing.T) {
	store := New()
	for index := range 10_000 {
		putKey(t, store, formatWideKey(index*7919%10_000), "")
	}
	measureProgress := func(field kv.Field) uint64 {
		before := store.GetBulkProgress()
		executeOp(t, store, kv.Op{Range: &kv.RangeRequest{Keys: allKeys, SortBy: field}})
		return store.GetBulkProgress() - before
	}
	if unsorted, sorted := measureProgress(kv.FieldKey), measureProgress(kv.FieldModRevision); sorted < 4*unsorted {
		t.Fatalf("progress is %d with a sort and %d without, expected that each comparison counts", sorted, unsorted)
	}
}

func TestScanLimitChargesAllWork(t *testing.T) {
	store := New()
	fillStore(t, store, 100, 8<<10)
	valueCompare := kv.Compare{Keys: allKeys, Field: kv.FieldValue, Value: []byte(strings.Repeat("v", 8<<10))}
	var separateDeletes []kv.Op
	for index := range 100 {
		separateDeletes = append(separateDeletes,
			kv.Op{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: formatWideKey(index)}}})
	}
	for name, test := range map[string]struct {
		txn      kv.TxnRequest
		expected error
	}{
		"two ranges before the keys": {kv.TxnRequest{Then: repeatRange(2, kv.RangeRequest{Revision: 1})}, nil},
		"three ranges before the keys": {
			kv.TxnRequest{Then: repeatRange(3, kv.RangeRequest{Revision: 1})}, errReplyTooLarge,
		},
		"sort by version": {
			kv.TxnRequest{Then: repeatRange(1, kv.RangeRequest{SortBy: kv.FieldVersion, Limit: 1})}, nil,
		},
		"sort by value": {
			kv.TxnRequest{Then: repeatRange(1, kv.RangeRequest{SortBy: kv.FieldValue, Limit: 1})}, errReplyTooLarge,
		},
		"compare of values": {kv.TxnRequest{If: []kv.Compare{valueCompare}}, errReplyTooLarge},
		"ranges over separate deletes": {
			kv.TxnRequest{Then: append(separateDeletes, repeatRange(30, kv.RangeRequest{Limit: 1})...)},
			errReplyTooLarge,
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, err := store.Execute(&kv.Op{Txn: &test.txn},
				Environment{MaxScanCount: 250, MaxReplyBytes: kv.MaxWriteReplyBytes, ChargesAllWork: true})
			requireError(t, err, test.expected)
		})
	}
}

// The ranges of one op share counts of subtrees. Each must equal a separate count, on a replica with any history lower
// bound.
func TestCountsDependOnlyOnTheHistory(t *testing.T) {
	const keyCount = 3000
	random, whole, trimmed := rand.New(rand.NewPCG(1, 2)), New(), New()
	var revisions []kv.Revision
	for range 40 {
		low := random.IntN(keyCount)
		high, isDelete := low+random.IntN(keyCount), random.IntN(3) > 0
		for _, store := range []*Store{whole, trimmed} {
			deleteKeys(t, store, kv.KeyRange{Key: formatWideKey(low), End: formatWideKey(high)})
			for index := low; index < high && !isDelete; index++ {
				putKey(t, store, formatWideKey(index), "")
			}
		}
		revisions = append(revisions, whole.GetRevision(), whole.GetRevision()+1)
	}
	revisions = slices.DeleteFunc(revisions[20:], func(revision kv.Revision) bool {
		return revision > whole.GetRevision()
	})
	trimmed.Trim(revisions[0])
	shared := execution{write: write{store: trimmed, base: trimmed.GetRevision()}}
	for range 1000 {
		keys, revision := kv.KeyRange{Key: formatWideKey(random.IntN(keyCount)), End: []byte{0}},
			revisions[random.IntN(len(revisions))]
		var liveCount, absentCount, changedCount, visitedCount int64
		whole.index.traverse(keys, &traversal{skip: func(*node, bool) bool {
			return false
		}, visit: func(latest *record) bool {
			if whole.log.findVersion(latest, revision).isLive() {
				liveCount++
			} else if latest.modRevision > revision {
				absentCount++
			}
			if latest.modRevision > revision {
				changedCount++
			}
			return true
		}})
		count := shared.countKeys(keys, revision)
		shared.visitKeys(keys, revision, false, func(*record) bool { visitedCount++; return true })
		requireEqual(t, "live, absent, changed and visited keys",
			[]int64{count.live, count.absent, count.changed, visitedCount},
			[]int64{liveCount, absentCount, changedCount, liveCount})
	}
	if len(shared.emptySubtrees) == 0 {
		t.Fatal("no count was shared")
	}
}

func TestProgressErrorEndsARead(t *testing.T) {
	store := New()
	fillStore(t, store, 10_000, 0)
	for _, request := range []kv.RangeRequest{
		{}, {SortBy: kv.FieldModRevision, Limit: 10}, {Revision: 1, CountOnly: true},
	} {
		callCount := 0
		_, err := store.ReadWithin(&kv.Op{Txn: &kv.TxnRequest{Then: repeatRange(3, request)}}, store.GetRevision(), 0,
			0, func() error {
				callCount++
				return context.Canceled
			})
		if !errors.Is(err, context.Canceled) || callCount != 1 {
			t.Fatalf("range %+v: error is %v after %d calls, expected the error of the first call", request, err,
				callCount)
		}
	}
}

func TestSortWithLimitHoldsFewRecords(t *testing.T) {
	store := New()
	fillStore(t, store, 10_000, 0)
	scan := &execution{write: write{store: store}}
	selected := selection{
		execution: scan, request: &kv.RangeRequest{SortBy: kv.FieldModRevision, Descending: true, Limit: 10},
		remainingBytes: 1 << 20,
	}
	scan.visitKeys(allKeys, store.GetRevision(), false, selected.addRecord)
	requireEqual(t, "first key", selected.listRecords()[0].getKey(), formatWideKey(9999))
	if capacity := cap(selected.records); capacity > 100 {
		t.Fatalf("the selection held %d records for a limit of 10", capacity)
	}
}

func TestScanLimitChargesRepeatedScansAndComparisons(t *testing.T) {
	store := New()
	fillStore(t, store, 1000, 0)
	earlierRevision := store.GetRevision()
	fillStore(t, store, 1000, 0)
	recentRevision := store.GetRevision()
	fillStore(t, store, 10, 0)
	deleteAll := []kv.Op{{Delete: &kv.DeleteRequest{Keys: allKeys}}}
	var disjoint []kv.Op
	for index := 0; index < 1000; index += 10 {
		disjoint = append(disjoint, kv.Op{
			Range: &kv.RangeRequest{
				Keys: kv.KeyRange{Key: formatWideKey(index), End: formatWideKey(index + 10)}, Revision: earlierRevision,
			},
		})
	}
	compare := kv.Compare{Keys: allKeys, Field: kv.FieldVersion, Operator: kv.Greater}
	for name, test := range map[string]struct {
		txn      kv.TxnRequest
		expected error
	}{
		"a hundred disjoint ranges": {kv.TxnRequest{Then: disjoint}, nil},
		"disjoint ranges after a wide one": {
			kv.TxnRequest{Then: append(repeatRange(1, kv.RangeRequest{Revision: earlierRevision}), disjoint...)}, nil,
		},
		"disjoint ranges after counts": {
			kv.TxnRequest{Then: append(repeatRange(5, kv.RangeRequest{CountOnly: true}), disjoint...)}, nil,
		},
		"four ranges over changed keys": {
			kv.TxnRequest{Then: repeatRange(4, kv.RangeRequest{Revision: earlierRevision})}, nil,
		},
		"five ranges over changed keys": {
			kv.TxnRequest{Then: repeatRange(5, kv.RangeRequest{Revision: earlierRevision})}, errReplyTooLarge,
		},
		"five ranges over the write's own deletes": {
			kv.TxnRequest{Then: append(deleteAll, repeatRange(5, kv.RangeRequest{Revision: recentRevision})...)},
			errReplyTooLarge,
		},
		"six ranges over few changed keys": {
			kv.TxnRequest{Then: repeatRange(6, kv.RangeRequest{Revision: recentRevision, Limit: 10})}, nil,
		},
		"a hundred limited ranges": {
			kv.TxnRequest{Then: repeatRange(100, kv.RangeRequest{Limit: 80})}, nil,
		},
		"eight overlapping compares": {kv.TxnRequest{If: slices.Repeat([]kv.Compare{compare}, 8)}, nil},
		"nine overlapping compares": {
			kv.TxnRequest{If: slices.Repeat([]kv.Compare{compare}, 9)}, errReplyTooLarge,
		},
		"sort for 10 keys": {
			kv.TxnRequest{Then: repeatRange(1, kv.RangeRequest{SortBy: kv.FieldVersion, Limit: 10})}, nil,
		},
		"sort for 500 keys": {
			kv.TxnRequest{Then: repeatRange(1, kv.RangeRequest{SortBy: kv.FieldVersion, Limit: 500})}, errReplyTooLarge,
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, err := store.Execute(&kv.Op{Txn: &test.txn}, Environment{MaxScanCount: 8000, ChargesAllWork: true})
			requireError(t, err, test.expected)
		})
	}
}

// Old deletes cannot be charged, because replicas trim them at different times.
func TestScanDoesNotVisitOldDeletes(t *testing.T) {
	const keyCount = 20_000
	for _, stride := range []int{16, 500} {
		store := New()
		fillStore(t, store, keyCount, 0)
		for index := 0; index < keyCount; index += stride {
			deleteKeys(t, store, kv.KeyRange{Key: formatWideKey(index + 1), End: formatWideKey(index + stride)})
		}
		recordCount, deadSubtreeCount := 0, 0
		store.index.traverse(allKeys, &traversal{
			liveAt: store.GetRevision(),
			skip: func(subtree *node, _ bool) bool {
				if subtree.liveCount.Load() == 0 {
					deadSubtreeCount++
				}
				return false
			},
			visit: func(*record) bool { recordCount++; return true },
		})
		requireEqual(t, "visited records and subtrees without a key", []int{recordCount, deadSubtreeCount},
			[]int{keyCount / stride, 0})

		scan := execution{write: write{store: store}}
		scan.visitKeys(kv.KeyRange{Key: formatWideKey(0), End: formatWideKey(10 * stride)}, store.GetRevision(), false,
			func(*record) bool {
				return true
			})
		requireEqual(t, "steps of a scan of 10 keys", scan.stepCount, 10)
	}
}
