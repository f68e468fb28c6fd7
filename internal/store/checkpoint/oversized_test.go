package checkpoint

import (
	"errors"
	"fmt"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// Release v0.1.0 wrote a whole revision, and a reply of any size, into one chunk.
func TestOversizedChunksLoadAndAreRewritten(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		txn, reply := &kv.TxnRequest{}, &kv.RangeResponse{}
		for index := range 45 {
			put := &kv.PutRequest{Key: fmt.Append(nil, "key", index), Value: make([]byte, 1<<20)}
			txn.Then, reply.KVs = append(txn.Then, kv.Op{Put: put}),
				append(reply.KVs, kv.KeyValue{Key: put.Key, Value: put.Value})
		}
		f.write(kv.Request{Op: kv.Op{Txn: txn}})
		image, id := f.machine.Capture(), kv.RequestID{Writer: 77, Sequence: 1}
		defer image.Release()
		history, _, err := f.getView().Keys.ScanHistory(1, 2, 1)
		f.check(err)
		writer := NewWriter(f.store, image.Header, image.Local)
		_, err = writer.Write(f.t.Context(), state.SectionHistory, replication.Chunk{History: history})
		f.check(err)
		_, err = writer.Write(f.t.Context(), state.SectionReplies, replication.Chunk{
			Writers: []replication.Writer{{ID: id.Writer, OldestPending: 1, LastWrite: image.Header.Position}},
			Replies: []replication.Reply{
				{ID: id, OldestPending: 1, Response: &kv.Response{Result: kv.OpResult{Range: reply}}},
			},
		})
		f.check(err)
		f.root = writer.GetRoot()
		if !NeedsRewrite(f.store, f.root) {
			f.t.Fatal("the checkpoint with oversized chunks needs no rewrite")
		}

		f.machine, err = Load(f.store, "source", f.root)
		f.check(err)
		f.saveAndCompare()
		if NeedsRewrite(f.store, f.root) {
			f.t.Fatal("the next checkpoint still has an oversized chunk")
		}
		retry := &kv.Request{ID: id, OldestPending: 1, Op: kv.Op{Txn: txn}}
		if result := f.machine.Apply(&state.Command{Request: retry}); result.Error == nil ||
			!errors.Is(result.Error, kv.ErrUnknownOutcome) {
			f.t.Fatalf("a retry got error %v, expected an unknown outcome", result.Error)
		}
	})
}
