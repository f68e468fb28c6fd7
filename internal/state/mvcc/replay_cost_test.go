//go:build !race

package mvcc

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// The rules of feature version 2 accept each of these writes, so a stored log can hold one, and its replay must not
// refuse it. Each takes a second or two, and many minutes if its ranges repeat each other's work.
func TestAcceptedWriteDoesNotRepeatUnchargedWork(t *testing.T) {
	testsupport.SkipIfShort(t)
	const earlierMaxScanCount = 10_000_000 // the limit before feature version 4
	const rangeCount, keyCount = 50_000, 200_000
	for name, prepare := range map[string]func(t *testing.T, store *Store) []kv.Op{
		"keys that were created after the revision": func(t *testing.T, store *Store) []kv.Op {
			ops := repeatRange(rangeCount, kv.RangeRequest{Limit: 1})
			for _, op := range ops {
				putKey(t, store, []byte("l"), "")
				op.Range.Revision = store.GetRevision()
			}
			fillStore(t, store, keyCount, 0)
			return ops
		},
		"equal large values": func(t *testing.T, store *Store) []kv.Op {
			fillStore(t, store, 150, 1<<20)
			return repeatRange(rangeCount, kv.RangeRequest{SortBy: kv.FieldValue, Limit: 1, KeysOnly: true})
		},
		"keys that the write deleted": func(t *testing.T, store *Store) []kv.Op {
			fillStore(t, store, keyCount, 0)
			return append([]kv.Op{{Delete: &kv.DeleteRequest{Keys: allKeys}}},
				repeatRange(rangeCount, kv.RangeRequest{Limit: 1})...)
		},
		"keys that the write put": func(*testing.T, *Store) (ops []kv.Op) {
			for index := range rangeCount {
				ops = append(ops, makePut(formatWideKey(index), ""))
			}
			return append(ops, repeatRange(rangeCount, kv.RangeRequest{Limit: 1})...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, result := New(), make(chan error, 1)
			op := kv.Op{Txn: &kv.TxnRequest{Then: append(prepare(t, store), makePut([]byte("marker"), ""))}}
			go func() {
				_, _, err := store.Execute(&op,
					Environment{MaxReplyBytes: kv.MaxWriteReplyBytes, MaxScanCount: earlierMaxScanCount})
				result <- err
			}()
			select {
			case err := <-result:
				requireError(t, err, nil)
			case <-time.After(time.Minute):
				t.Fatal("the write is still running after a minute")
			}
		})
	}
}
