package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

var errReplyTooLarge = &kv.Error{Code: kv.CodeReplyTooLarge}

// Each write is refused at one byte below the size of its reply, without an effect, and executed at that size.
func TestReplyLimitIsExact(t *testing.T) {
	refusedCount := 0
	for seed := range uint64(9) {
		g := generator{Rand: rand.New(rand.NewPCG(seed, 1)), keyCount: []int{4, 12, 100}[seed%3], head: 1}
		unlimited, limited, unrefused := New(), New(), New()
		for range 3000 {
			op := g.makeOp(0)
			expected, events, err := unlimited.Execute(&op, Environment{HasLease: hasTestLease})
			if err != nil {
				continue
			}
			size := expected.GetSize()
			environment := Environment{HasLease: hasTestLease, MaxReplyBytes: max(1, size-1)}
			if size > 0 {
				_, _, err = limited.Execute(&op, environment)
				requireError(t, err, errReplyTooLarge)
				requireEqual(t, "revision after a refusal", limited.GetRevision(), g.head)
				refusedCount++
			}
			_, unrefusedEvents, omittedBytes, err := unrefused.ExecuteUnrefused(&op, environment)
			requireError(t, err, nil)
			requireEqual(t, "omitted bytes", omittedBytes, size)
			requireEqual(t, "events without the reply", unrefusedEvents, events)

			environment.MaxReplyBytes = max(1, size)
			result, _, err := limited.Execute(&op, environment)
			requireError(t, err, nil)
			requireEqual(t, "result", result, expected)
			g.head = limited.GetRevision()

			read := g.makeRead()
			if expected, err := limited.Read(&read, g.head, 0); err == nil && expected.GetSize() > 0 {
				result, _ = limited.ReadWithin(&read, g.head, 0, expected.GetSize(), nil)
				requireEqual(t, "read", result, expected)
				_, err = limited.ReadWithin(&read, g.head, 0, expected.GetSize()-1, nil)
				requireError(t, err, errReplyTooLarge)
			}
		}
	}
	if refusedCount < 1000 {
		t.Fatalf("only %d writes had keys in their reply", refusedCount)
	}
}

func TestScanLimitCountsExaminedKeys(t *testing.T) {
	store := New()
	for index := range 100 {
		putKey(t, store, formatKey(index), "value")
	}
	compare := kv.Compare{Keys: allKeys, Field: kv.FieldVersion, Operator: kv.Greater}
	sorted := kv.Op{Range: &kv.RangeRequest{Keys: allKeys, SortBy: kv.FieldCreateRevision, Limit: 1}}
	first, count := kv.Op{Range: &kv.RangeRequest{Keys: allKeys, Limit: 1}},
		kv.Op{Range: &kv.RangeRequest{Keys: allKeys, CountOnly: true}}
	for name, test := range map[string]struct {
		txn      kv.TxnRequest
		expected error
	}{
		"two compares":         {kv.TxnRequest{If: []kv.Compare{compare, compare}}, nil},
		"three compares":       {kv.TxnRequest{If: []kv.Compare{compare, compare, compare}}, errReplyTooLarge},
		"three sorted ranges":  {kv.TxnRequest{Then: []kv.Op{sorted, sorted, sorted}}, errReplyTooLarge},
		"the other branch":     {kv.TxnRequest{Else: []kv.Op{sorted, sorted, sorted}}, nil},
		"ranges without scans": {kv.TxnRequest{Then: []kv.Op{first, first, first, count, count, count}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, err := store.Execute(&kv.Op{Txn: &test.txn}, Environment{MaxScanCount: 250})
			requireError(t, err, test.expected)
		})
	}
}

func TestInferredOperationHasTheSameEffect(t *testing.T) {
	for seed := range uint64(6) {
		g := generator{Rand: rand.New(rand.NewPCG(seed, 2)), keyCount: []int{4, 12, 100}[seed%3], head: 1}
		store, replica := New(), New()
		for range 3000 {
			op := g.makeOp(0)
			if (&kv.Request{Op: op}).Validate() != nil {
				continue
			}
			if _, events, _ := store.Execute(&op, Environment{HasLease: hasTestLease}); len(events) > 0 {
				_, replicaEvents := executeOp(t, replica, *store.InferOperation(events))
				requireEqual(t, "events", replicaEvents, events)
			}
			g.head = store.GetRevision()
		}
	}
}

func TestInferredOperationIsSmall(t *testing.T) {
	store := New()
	for index := range 1000 {
		putKey(t, store, formatKey(index), string(bytes.Repeat([]byte("v"), 1000)))
	}
	_, events := executeOp(t, store, kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{
		{Put: &kv.PutRequest{Key: formatKey(500), KeepValue: true}},
		{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: formatKey(0), End: formatKey(500)}}},
		{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: formatKey(501), End: formatKey(999)}}},
	}}})
	if size := (&kv.Request{Op: *store.InferOperation(events)}).GetSize(); size > 1000 {
		t.Fatalf("the operation for %d events has %d bytes", len(events), size)
	}
}

// BenchmarkWriteAtTheScanLimit times the slowest known write that kv.MaxWriteScanCount admits, and fails above 2 s. Its
// ranges sort keys that lie among old deletes, and so miss the CPU's cache.
func BenchmarkWriteAtTheScanLimit(b *testing.B) {
	const recordCount, stride = 1_600_000, 32
	store := New()
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(recordCount) {
		executeOp(b, store, kv.Op{Put: &kv.PutRequest{Key: formatWideKey(index), Value: make([]byte, 100)}})
	}
	for index := 0; index < recordCount; index += stride {
		keys := kv.KeyRange{Key: formatWideKey(index + 1), End: formatWideKey(index + stride)}
		executeOp(b, store, kv.Op{Delete: &kv.DeleteRequest{Keys: keys}})
	}
	ops := []kv.Op{{Put: &kv.PutRequest{Key: []byte("/other")}}}
	for range kv.MaxWriteScanCount/(recordCount/stride) - 1 {
		ops = append(ops, kv.Op{Range: &kv.RangeRequest{Keys: allKeys, SortBy: kv.FieldValue, Limit: 1}})
	}
	for b.Loop() {
		_, _, err := store.Execute(&kv.Op{Txn: &kv.TxnRequest{Then: ops}},
			Environment{MaxScanCount: kv.MaxWriteScanCount, ChargesAllWork: true})
		requireError(b, err, nil)
	}
	if duration := b.Elapsed() / time.Duration(b.N); duration > 2*time.Second {
		b.Errorf("the write took %v, expected at most 2 s", duration)
	}
}

// BenchmarkBulkDelete times one revision that deletes a million leased keys, during which a node applies nothing else.
func BenchmarkBulkDelete(b *testing.B) {
	for name, deleteAll := range map[string]func(*Store){
		"lease": func(store *Store) { store.DeleteLeaseKeys(1, 1) },
		"range": func(store *Store) {
			_, _, err := store.Execute(&kv.Op{Delete: &kv.DeleteRequest{Keys: allKeys}}, Environment{MaxEventBytes: 1})
			requireError(b, err, nil)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				store := New()
				for index := range 1_000_000 {
					executeOp(b, store, kv.Op{
						Put: &kv.PutRequest{
							Key: fmt.Appendf(nil, "/registry/pods/%025d", index), Value: make([]byte, 100), Lease: 1,
						},
					})
				}
				b.StartTimer()
				deleteAll(store)
			}
		})
	}
}
