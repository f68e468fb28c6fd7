package dedup

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Requests are repeated in any order while writers are evicted at any time.
func TestRequestIsExecutedAtMostOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, position := NewTable(replication.Position{}), replication.Position{Revision: 1}
		smallLimit, largeLimit := rapid.IntRange(1000, 3000).Draw(t, "small_budget"),
			rapid.IntRange(2000, 8000).Draw(t, "large_budget")
		table.small.limitBytes, table.large.limitBytes = smallLimit, largeLimit
		var sent []*kv.Request
		lastSequence, oldestPending := map[kv.WriterID]kv.RequestSequence{}, map[kv.WriterID]kv.RequestSequence{}
		executedAt := map[kv.RequestID]replication.Sequence{}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				writer := kv.WriterID(rapid.IntRange(1, 3).Draw(t, "writer"))
				lastSequence[writer]++
				if rapid.Bool().Draw(t, "earlier_writes_answered") {
					oldestPending[writer] = lastSequence[writer]
				}
				sent = append(sent, &kv.Request{
					ID:            kv.RequestID{Writer: writer, Sequence: lastSequence[writer]},
					OldestPending: oldestPending[writer],
					Floor:         position.Revision, FloorSequence: kv.ChangeSequence(position.Sequence),
				})
			},
			"evict": func(t *rapid.T) {
				before := replication.Sequence(rapid.Uint64Range(0, uint64(position.Sequence)+1).Draw(t, "before"))
				expected := slices.DeleteFunc(table.Capture().ListWriters(), func(w replication.Writer) bool {
					return w.LastWrite.Sequence < before
				})
				table.Evict(before, rapid.Bool().Draw(t, "is_unversioned"))
				if actual := table.Capture().ListWriters(); !slices.Equal(actual, expected) {
					t.Fatalf("eviction before %d left %+v, expected %+v", before, actual, expected)
				}
			},
			"restore": func(t *rapid.T) {
				snapshot, restored := table.Capture(), NewTable(table.GetHorizon())
				replyBytes := table.replyBytes
				table.Evict(position.Sequence+1, false) // The snapshot must not notice.
				for _, writer := range snapshot.ListWriters() {
					restored.PutWriter(writer)
				}
				for _, reply := range snapshot.GetReplyPage(0, 1<<20) {
					restored.PutReply(&reply)
				}
				if table.replyBytes != 0 || restored.replyBytes != replyBytes {
					t.Fatalf("of %d reply bytes, %d survive an eviction and %d a restore", replyBytes, table.replyBytes,
						restored.replyBytes)
				}
				table = restored
				table.small.limitBytes, table.large.limitBytes = smallLimit, largeLimit
			},
			"deliver": func(t *rapid.T) {
				if len(sent) == 0 {
					return
				}
				request := rapid.SampledFrom(sent).Draw(t, "request")
				reply, err := table.Lookup(request)
				switch sequence, horizon := executedAt[request.ID], table.GetHorizon(); {
				case err != nil:
					isAfterHorizon := request.Floor > horizon.Revision ||
						horizon.Sequence != 0 && replication.Sequence(request.FloorSequence) >= horizon.Sequence
					if request.ID.Sequence >= oldestPending[request.ID.Writer] &&
						request.ID.Sequence > table.getWriter(request.ID.Writer).DiscardedThrough && isAfterHorizon {
						t.Fatalf("pending request %+v above the horizon was refused: %v", request.ID, err)
					}
				case reply != nil:
					if reply.Sequence != sequence ||
						reply.Response == nil && reply.Error.Code != kv.CodeUnknownOutcome {
						t.Fatalf("request %+v got reply %+v, expected that of change %d", request.ID, reply, sequence)
					}
				case sequence != 0:
					t.Fatalf("request %+v would be executed twice", request.ID)
				default:
					position.Sequence++
					position.Revision += kv.Revision(rapid.IntRange(0, 1).Draw(t, "revision_step"))
					executedAt[request.ID] = position.Sequence
					previous := &kv.KeyValue{
						Value: make([]byte, rapid.SampledFrom([]int{0, 500, 1500}).Draw(t, "value_bytes")),
					}
					response := &kv.Response{Result: kv.OpResult{Put: &kv.PutResponse{Previous: previous}}}
					table.Record(&replication.Reply{
						ID: request.ID, OldestPending: request.OldestPending, Response: response,
						Sequence: position.Sequence,
					}, position)
					if table.replyBytes > smallLimit+largeLimit+3*maxExemptReplyBytes {
						t.Fatalf("replies take %d bytes; the budgets are %d and %d", table.replyBytes, smallLimit,
							largeLimit)
					}
				}
			},
		})
	})
}

func TestWriterCountStaysBounded(t *testing.T) {
	table := NewTable(replication.Position{})
	for index := 1; index <= maxWriterCount+1000; index++ {
		position := replication.Position{Sequence: replication.Sequence(index), Revision: kv.Revision(index)}
		table.Evict(table.GetEvictionCutoff(), false)
		table.Record(&replication.Reply{ID: kv.RequestID{Writer: kv.WriterID(index), Sequence: 1}}, position)
	}
	replyCount := len(table.Capture().GetReplyPage(0, maxReplyBytes))
	if table.writers.GetCount() != maxWriterCount+1 || replyCount != maxWriterCount+1 ||
		table.GetHorizon().Revision != 999 {
		t.Fatalf("table has %d writers, %d replies and horizon %v", table.writers.GetCount(), replyCount,
			table.GetHorizon())
	}
}

func TestReplyIsCopiedExactly(t *testing.T) {
	makeReplies := func(key []byte) []replication.Reply {
		pair := kv.KeyValue{Key: key, Value: key, CreateRevision: 2, ModRevision: 3, Version: 2, Lease: -1}
		return []replication.Reply{
			{ID: kv.RequestID{Writer: 1, Sequence: 1}, Error: kv.NewCompactedError(1, 2)},
			{ID: kv.RequestID{Writer: 1, Sequence: 2}, OldestPending: 1,
				Response: &kv.Response{Leases: []kv.Lease{{ID: 1, TTLSeconds: 5}}}},
			{ID: kv.RequestID{Writer: 2, Sequence: 1},
				Response: &kv.Response{Revision: 4, Result: kv.OpResult{Txn: &kv.TxnResponse{Results: []kv.OpResult{
					{Put: &kv.PutResponse{}},
					{Put: &kv.PutResponse{Previous: &pair}},
					{Range: &kv.RangeResponse{KVs: []kv.KeyValue{pair}, More: true, Count: 2}},
					{Delete: &kv.DeleteResponse{DeletedCount: 1, Previous: []kv.KeyValue{pair}}},
					{Txn: &kv.TxnResponse{}},
				}}}}},
		}
	}
	table, buffer, expected := NewTable(replication.Position{}), []byte("key"), makeReplies([]byte("key"))
	for _, reply := range makeReplies(buffer) {
		table.PutReply(&reply)
	}
	clear(buffer)
	if page := table.Capture().GetReplyPage(0, 1<<20); !reflect.DeepEqual(page, expected) {
		t.Fatalf("got page %+v, expected %+v", page, expected)
	}
	for _, reply := range expected {
		if actual, err := table.Lookup(&kv.Request{ID: reply.ID}); err != nil || !reflect.DeepEqual(*actual, reply) {
			t.Fatalf("got reply %+v and error %v, expected %+v", actual, err, reply)
		}
	}
}

// The model is a map, whose oldest replies are discarded by a search.
func TestRepliesMatchModel(t *testing.T) {
	type capture struct {
		snapshot Snapshot
		expected []kv.RequestID
	}
	rapid.Check(t, func(t *rapid.T) {
		const maxReplyCount = 48
		table, model := NewTable(replication.Position{}), map[kv.RequestID]replication.Sequence{}
		table.small.limitBytes = maxReplyCount * replyOverheadBytes
		var captures []capture
		oldestPending, random := map[kv.WriterID]kv.RequestSequence{},
			rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for sequence := replication.Sequence(1); sequence <= 1000; sequence++ {
			writer := kv.WriterID(1 + random.IntN(2))
			if random.IntN(20) == 0 {
				oldestPending[writer] += kv.RequestSequence(random.IntN(150))
			}
			id := kv.RequestID{
				Writer: writer, Sequence: oldestPending[writer] + 1 + kv.RequestSequence(random.IntN(100)),
			}
			reply, err := table.Lookup(&kv.Request{ID: id, OldestPending: oldestPending[writer]})
			if expected := model[id]; (reply != nil) != (expected != 0) || reply != nil && reply.Sequence != expected {
				t.Fatalf("request %+v got reply %+v, expected that of change %d", id, reply, expected)
			}
			if reply != nil || err != nil {
				continue
			}
			table.Record(&replication.Reply{ID: id, OldestPending: oldestPending[writer], Sequence: sequence},
				replication.Position{Sequence: sequence})
			model[id] = sequence
			maps.DeleteFunc(model, func(other kv.RequestID, _ replication.Sequence) bool {
				return other.Writer == writer && other.Sequence < oldestPending[writer]
			})
			if len(model) > maxReplyCount {
				oldest := slices.Min(slices.Collect(maps.Values(model)))
				maps.DeleteFunc(model, func(_ kv.RequestID, recorded replication.Sequence) bool {
					return recorded == oldest
				})
			}
			if random.IntN(30) == 0 {
				captures = append(captures, capture{table.Capture(), slices.Collect(maps.Keys(model))})
			}
		}
		for _, captured := range captures {
			page := captured.snapshot.GetReplyPage(0, maxReplyBytes)
			isUnexpected := func(reply replication.Reply) bool { return !slices.Contains(captured.expected, reply.ID) }
			if len(page) != len(captured.expected) || slices.ContainsFunc(page, isUnexpected) {
				t.Fatalf("a snapshot has replies %+v, expected those to %+v", page, captured.expected)
			}
		}
	})
}

func TestReplyListShrinksWithItsReplies(t *testing.T) {
	var list replyList
	for sequence := range kv.RequestSequence(10_000) {
		list.insertReply(storedReply{id: kv.RequestID{Sequence: sequence}}, 0)
	}
	for len(list.getReplies()) > 1 {
		list.removeReply(0, 0)
	}
	if cap(list.buffer) > minListCapacity {
		t.Errorf("a list of one reply has capacity %d, expected at most %d", cap(list.buffer), minListCapacity)
	}
}
