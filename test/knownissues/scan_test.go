//go:build knownissues

package knownissues_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// See journal/bug-repeated-scans-refused.md. A pass is accepted, because the duration depends on the machine.
func TestWriteAtTheScanLimitTakesAtMostTwoSeconds(t *testing.T) {
	const recordCount, stride, rangeCount = 1_600_000, 32, 195
	store, environment := mvcc.New(), mvcc.Environment{MaxScanCount: 10_000_000, ChargesAllWork: true}
	execute := func(op kv.Op) {
		_, _, err := store.Execute(&op, environment)
		testsupport.RequireNoError(t, err)
	}
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "/k/%07d", index) }
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(recordCount) {
		execute(kv.Op{Put: &kv.PutRequest{Key: formatKey(index), Value: make([]byte, 100)}})
	}
	for index := 0; index < recordCount; index += stride {
		execute(kv.Op{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: formatKey(index + 1), End: formatKey(index + stride)}}})
	}
	ops := []kv.Op{{Put: &kv.PutRequest{Key: []byte("/other")}}}
	for range rangeCount {
		ops = append(ops, kv.Op{Range: &kv.RangeRequest{Keys: kv.KeyRange{Key: formatKey(0), End: formatKey(recordCount)}, SortBy: kv.FieldValue, Limit: 1}})
	}
	start := time.Now()
	execute(kv.Op{Txn: &kv.TxnRequest{Then: ops}})
	elapsed := time.Since(start)
	if elapsed > 2*time.Second {
		t.Skipf("expected failure: the write took %v", elapsed)
	}
	t.Logf("UNEXPECTED PASS: the write took %v", elapsed)
}
