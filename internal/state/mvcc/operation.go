package mvcc

import (
	"bytes"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// InferOperation returns an op that turns the keys before events, which are one revision of the history, into
// those after them. Its size follows that of the write that made them: deletes become ranges, and repeated values are
// kept.
func (s *Store) InferOperation(events []kv.Event) *kv.Op {
	defer s.beginRead().endRead()
	revision, txn := events[0].KV.ModRevision, &kv.TxnRequest{}
	for len(events) > 0 {
		first, count := &events[0].KV, 1
		if events[0].Type == kv.EventPut {
			put := &kv.PutRequest{Key: first.Key, Value: first.Value, Lease: first.Lease}
			if before := s.log.findVersion(s.index.find(first.Key), revision-1); before.isLive() &&
				bytes.Equal(before.getValue(), first.Value) {
				put.Value, put.KeepValue = nil, true
			}
			txn.Then = append(txn.Then, kv.Op{Put: put})
		} else {
			for count < len(events) && events[count].Type == kv.EventDelete &&
				bytes.Compare(events[count-1].KV.Key, events[count].KV.Key) < 0 {
				count++
			}
			txn.Then = s.appendDeletes(txn.Then, events[:count], revision)
		}
		events = events[count:]
	}
	return &kv.Op{Txn: txn}
}

// appendDeletes covers the keys of deletes, which ascend, with ranges that hold no other key.
func (s *Store) appendDeletes(ops []kv.Op, deletes []kv.Event, revision kv.Revision) []kv.Op {
	keys := kv.KeyRange{Key: deletes[0].KV.Key}
	if len(deletes) > 1 {
		keys.End = append(slices.Clip(deletes[len(deletes)-1].KV.Key), 0)
		scan := execution{write: write{store: s, base: revision}}
		if scan.countKeys(keys, revision-1).live != int64(len(deletes)) || scan.countKeys(keys, revision).live != 0 {
			half := len(deletes) / 2
			return s.appendDeletes(s.appendDeletes(ops, deletes[:half], revision), deletes[half:], revision)
		}
	}
	return append(ops, kv.Op{Delete: &kv.DeleteRequest{Keys: keys}})
}
