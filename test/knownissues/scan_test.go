//go:build knownissues

package knownissues_test

import (
	"fmt"
	"testing"

	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// A key that misses the CPU's cache takes about 0.5 µs to examine, so this write can stop all others for over 2 s.
// The test judges the count, because the duration depends on the machine.
func TestWriteThatExaminesMillionsOfKeysIsRefused(t *testing.T) {
	const keyCount, rangeCount = 50_000, 195
	store, environment := mvcc.New(), mvcc.Environment{MaxScanCount: kv.MaxWriteScanCount, ChargesAllWork: true}
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "/k/%07d", index) }
	for index := range keyCount {
		_, _, err := store.Execute(&kv.Op{Put: &kv.PutRequest{Key: formatKey(index)}}, environment)
		testsupport.RequireNoError(t, err)
	}
	ops := []kv.Op{{Put: &kv.PutRequest{Key: []byte("/other")}}}
	for range rangeCount {
		keys := kv.KeyRange{Key: formatKey(0), End: formatKey(keyCount)}
		ops = append(ops, kv.Op{Range: &kv.RangeRequest{Keys: keys, SortBy: kv.FieldValue, Limit: 1}})
	}
	_, _, err := store.Execute(&kv.Op{Txn: &kv.TxnRequest{Then: ops}}, environment)
	testsupport.ExpectFailure(t, "bug-repeated-scans-refused", err == nil, "a write that examines %d keys is accepted", keyCount*rangeCount)
}
