package state_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/dedup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

func (s *testSite) newRandomCommand(random *rand.Rand) state.Command {
	key := fmt.Sprint("key", random.IntN(3000))
	switch draw := random.IntN(4000); {
	case draw == 0:
		return s.newWrite(kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("key")}}})
	case draw < 200:
		return newRenewal()
	case draw < 400:
		return s.newWrite(kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix(key + "1")}}})
	case draw < 500:
		return s.newWrite(kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{
			{Put: &kv.PutRequest{Key: []byte("z")}}, {Put: &kv.PutRequest{Key: []byte("a")}},
			{Range: &kv.RangeRequest{Keys: kv.SingleKey(key)}},
		}}}})
	}
	return s.newPut(key, strings.Repeat("v", random.IntN(1000)))
}

// keyModel holds the current keys, and derives changes without the change log or the history.
type keyModel map[string]kv.KeyValue

// applyOp returns the events of an op of newRandomCommand.
func (m keyModel) applyOp(op *kv.Op, revision kv.Revision) (events []kv.Event) {
	switch {
	case op.Put != nil:
		previous := m[string(op.Put.Key)]
		m[string(op.Put.Key)] = kv.KeyValue{
			Key: op.Put.Key, Value: op.Put.Value, CreateRevision: cmp.Or(previous.CreateRevision, revision),
			ModRevision: revision, Version: previous.Version + 1,
		}
		return []kv.Event{{Type: kv.EventPut, KV: m[string(op.Put.Key)]}}
	case op.Delete != nil:
		for key, pair := range m {
			if op.Delete.Keys.Contains(pair.Key) {
				delete(m, key)
				events = append(events,
					kv.Event{Type: kv.EventDelete, KV: kv.KeyValue{Key: pair.Key, ModRevision: revision}})
			}
		}
		slices.SortFunc(events, func(a, b kv.Event) int { return bytes.Compare(a.KV.Key, b.KV.Key) })
	case op.Txn != nil:
		for index := range op.Txn.Then {
			events = append(events, m.applyOp(&op.Txn.Then[index], revision)...)
		}
	}
	return events
}

// applyRequest returns the change with which a primary has answered request with response, and reached v.
func (m keyModel) applyRequest(request *kv.Request, response *kv.Response, v *state.View) *replication.Change {
	change := &replication.Change{
		Position: v.Position, Digest: v.Digest, Epoch: v.Control.Configuration.Epoch,
		Branch: v.Control.Lineage.GetCurrent().ID,
	}
	if request.Renew != nil {
		change.Renewed = request.Renew.IDs
		return change
	}
	change.Events, change.Reply = m.applyOp(&request.Op, v.Position.Revision), &replication.Reply{
		ID: request.ID, OldestPending: request.OldestPending, Response: response, Sequence: v.Position.Sequence,
	}
	effectBytes := dedup.GetResultCost(&response.Result)
	for index := range change.Events {
		effectBytes += mvcc.GetEventSize(&change.Events[index])
	}
	if effectBytes > request.GetSize()+replication.MaxAmplificationBytes {
		change.Events, change.OmitsEvents, change.Operation, change.Reply.Response = nil, true, &request.Op, nil
	}
	return change
}

func TestLongBacklogIsMirroredAsEachChangeWasMade(t *testing.T) {
	s, random := newLargeSite(t, math.MaxInt64), rand.New(rand.NewPCG(1, 2))
	readPage := func(after replication.Sequence, maxBytes int) *replication.ChangeBatch {
		batch, err := s.source.getView().ReadChanges(&replication.ReadChangesRequest{SeedID: 2, After: after}, maxBytes)
		requireEqual(t, "the error of ReadChanges", err, nil)
		return batch
	}
	made, retainedBytes, omittingCount := map[replication.Sequence][]byte{}, map[replication.Sequence]int64{}, 0
	model := keyModel{}
	for range 30_000 {
		command := s.newRandomCommand(random)
		response := s.source.requireApply(command).Response
		v := s.source.getView()
		change := model.applyRequest(command.Request, response, v)
		made[v.Position.Sequence], retainedBytes[v.Position.Sequence] = codec.V1.Marshal(change), v.RetainedBytes
		if latest := &readPage(v.Position.Sequence-1, 1).Changes[0]; !bytes.Equal(codec.V1.Marshal(latest),
			made[v.Position.Sequence]) {
			t.Fatalf("the latest change is %+v, expected %+v", latest, change)
		}
		if change.OmitsEvents {
			omittingCount++
		}
	}
	requireEqual(t, "whether a change omits its events", omittingCount > 0, true)
	s.source.requireApply(state.Command{Compact: s.source.getView().Position.Revision})
	end := s.source.getView()
	for pageCount := 1; s.target.getView().Position != end.Position; pageCount++ {
		batch := readPage(s.target.getView().Position.Sequence, 1+random.IntN(1<<20))
		for index := range batch.Changes {
			change := &batch.Changes[index]
			if expected, found := made[change.Position.Sequence]; found &&
				!bytes.Equal(codec.V1.Marshal(change), expected) {
				t.Fatalf("change %+v differs from the one that was made", change)
			}
		}
		s.target.requireApply(state.Command{Mirror: batch})
		s.source.peer.RecordConfirmation(*s.target.getView().GetConfirmation())
		s.source.requireApply(state.Command{Acknowledge: s.source.getView().GetPendingAcknowledgement()})
		if pageCount%10 == 0 {
			s.source.restart()
		}
		if acknowledgedBytes, found := retainedBytes[s.target.getView().Position.Sequence]; found {
			requireEqual(t, "the retained bytes", s.source.getView().RetainedBytes, end.RetainedBytes-acknowledgedBytes)
		}
	}
	requireEqual(t, "the retained bytes", s.source.getView().RetainedBytes, 0)
}

func getHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestRetainedPutTakesLittleMemoryBesideItsHistory(t *testing.T) {
	const putCount, maxBytes = 100_000, 160
	s := newLargeSite(t, math.MaxInt64)
	for index := range putCount {
		command := s.newPut(fmt.Sprint("key", index%1000), strings.Repeat("v", 500))
		command.Request.OldestPending = command.Request.ID.Sequence
		s.source.requireApply(command)
	}
	heapBytes := getHeapBytes()
	s.source.requireApply(state.Command{
		Acknowledge: &replication.Acknowledgement{SeedID: 2, Position: s.source.getView().Position},
	})
	freedBytes := (heapBytes - getHeapBytes()) / putCount
	runtime.KeepAlive(s)
	t.Logf("a retained put takes %d bytes", freedBytes)
	if freedBytes <= 0 || freedBytes > maxBytes {
		t.Errorf("a retained put takes %d bytes, expected 1 to %d", freedBytes, maxBytes)
	}
}
