package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

type snapshot map[string]kv.KeyValue

func (s snapshot) list(keys kv.KeyRange) []kv.KeyValue {
	var kvs []kv.KeyValue
	for _, keyValue := range s {
		if keys.Contains(keyValue.Key) {
			kvs = append(kvs, keyValue)
		}
	}
	slices.SortFunc(kvs, func(a, b kv.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return kvs
}

// model is the reference implementation: a full copy of the keys at every revision.
type model struct {
	// snapshots and events are indexed by revision.
	snapshots []snapshot
	events    [][]kv.Event
	// gapEnds maps each revision inside a gap to the gap's end.
	gapEnds map[kv.Revision]kv.Revision
}

func newModel() *model {
	return &model{snapshots: []snapshot{nil, {}}, events: make([][]kv.Event, 2), gapEnds: map[kv.Revision]kv.Revision{}}
}

func (m *model) bump(end kv.Revision) {
	for revision := m.getRevision() + 1; revision <= end; revision++ {
		m.snapshots, m.events = append(m.snapshots, m.snapshots[revision-1]), append(m.events, nil)
		if revision < end {
			m.gapEnds[revision] = end
		}
	}
}

func (m *model) getRevision() kv.Revision { return kv.Revision(len(m.snapshots) - 1) }

// modelWrite is one op in progress. Discarding it undoes the op.
type modelWrite struct {
	model      *model
	base       kv.Revision
	compaction kv.Revision
	keys       snapshot
	events     []kv.Event
}

func (m *model) begin(head, compaction kv.Revision) *modelWrite {
	return &modelWrite{model: m, base: head, compaction: compaction, keys: maps.Clone(m.snapshots[head])}
}

func (w *modelWrite) getRevision() kv.Revision { return w.base + kv.Revision(min(1, len(w.events))) }

func (w *modelWrite) commit() {
	if len(w.events) > 0 {
		w.model.snapshots, w.model.events = append(w.model.snapshots, w.keys), append(w.model.events, w.events)
	}
}

func (w *modelWrite) deleteKey(key []byte) {
	delete(w.keys, string(key))
	w.events = append(w.events, kv.Event{Type: kv.EventDelete, KV: kv.KeyValue{Key: key, ModRevision: w.base + 1}})
}

func hasTestLease(id kv.LeaseID) bool { return id >= -1 && id <= 2 }

func (w *modelWrite) execute(op *kv.Op) (result kv.OpResult, err error) {
	switch {
	case op.Range != nil:
		result.Range, err = w.readRange(op.Range)
	case op.Put != nil:
		result.Put, err = w.put(op.Put)
	case op.Delete != nil:
		deleted := w.keys.list(op.Delete.Keys)
		for _, keyValue := range deleted {
			w.deleteKey(keyValue.Key)
		}
		result.Delete = &kv.DeleteResponse{DeletedCount: int64(len(deleted))}
		if op.Delete.ReturnPrevious {
			result.Delete.Previous = deleted
		}
	default:
		result.Txn = &kv.TxnResponse{Succeeded: !slices.ContainsFunc(op.Txn.If, w.failsCompare)}
		for _, child := range map[bool][]kv.Op{true: op.Txn.Then, false: op.Txn.Else}[result.Txn.Succeeded] {
			childResult, err := w.execute(&child)
			if err != nil {
				return kv.OpResult{}, err
			}
			result.Txn.Results = append(result.Txn.Results, childResult)
		}
		return result, nil
	}
	result.Revision = w.getRevision()
	return result, err
}

func (w *modelWrite) put(request *kv.PutRequest) (*kv.PutResponse, error) {
	if !hasTestLease(request.Lease) {
		return nil, kv.ErrLeaseNotFound
	}
	kept, existed := w.model.snapshots[w.base][string(request.Key)]
	if !existed && (request.KeepValue || request.KeepLease) {
		return nil, &kv.Error{Code: kv.CodeKeyNotFound}
	}
	response := &kv.PutResponse{}
	added := kv.KeyValue{
		Key: request.Key, Value: request.Value, Lease: request.Lease, CreateRevision: w.base + 1,
		ModRevision: w.base + 1, Version: 1,
	}
	if previous, exists := w.keys[string(request.Key)]; exists {
		kept, added.CreateRevision, added.Version = previous, previous.CreateRevision, previous.Version+1
		if request.ReturnPrevious {
			response.Previous = &previous
		}
	}
	if request.KeepValue {
		added.Value = kept.Value
	}
	if request.KeepLease {
		added.Lease = kept.Lease
	}
	w.keys[string(request.Key)] = added
	w.events = append(w.events, kv.Event{KV: added})
	return response, nil
}

func compareField(field kv.Field, a, b kv.KeyValue) int {
	return []int{
		bytes.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version), cmp.Compare(a.CreateRevision, b.CreateRevision),
		cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Value, b.Value), cmp.Compare(a.Lease, b.Lease),
	}[field]
}

func (w *modelWrite) failsCompare(compare kv.Compare) bool {
	kvs := w.model.snapshots[w.base].list(compare.Keys)
	if len(kvs) == 0 {
		if compare.Field == kv.FieldValue {
			return true
		}
		kvs = []kv.KeyValue{{}}
	}
	number := compare.Number
	operand := kv.KeyValue{
		Value: compare.Value, Version: number, CreateRevision: kv.Revision(number), ModRevision: kv.Revision(number),
		Lease: kv.LeaseID(number),
	}
	return slices.ContainsFunc(kvs, func(keyValue kv.KeyValue) bool {
		order := compareField(compare.Field, keyValue, operand)
		return ![]bool{order == 0, order > 0, order < 0, order != 0}[compare.Operator]
	})
}

func (w *modelWrite) readRange(request *kv.RangeRequest) (*kv.RangeResponse, error) {
	keys := w.keys
	switch {
	case request.Revision > w.base:
		return nil, kv.ErrFutureRevision
	case request.Revision > 0 && request.Revision < w.compaction, w.model.gapEnds[request.Revision] != 0:
		return nil, kv.ErrCompacted
	case request.Revision > 0:
		keys = w.model.snapshots[request.Revision]
	}
	response := &kv.RangeResponse{}
	for _, keyValue := range keys.list(request.Keys) {
		if !request.SkipCount {
			response.Count++
		}
		if request.CountOnly || keyValue.ModRevision < request.MinModRevision ||
			keyValue.CreateRevision < request.MinCreateRevision ||
			(request.MaxModRevision != 0 && keyValue.ModRevision > request.MaxModRevision) ||
			(request.MaxCreateRevision != 0 && keyValue.CreateRevision > request.MaxCreateRevision) {
			continue
		}
		response.KVs = append(response.KVs, keyValue)
	}
	slices.SortStableFunc(response.KVs, func(a, b kv.KeyValue) int {
		if request.Descending {
			return compareField(request.SortBy, b, a)
		}
		return compareField(request.SortBy, a, b)
	})
	if request.Limit > 0 && int64(len(response.KVs)) > request.Limit {
		response.KVs, response.More = response.KVs[:request.Limit], true
	}
	for i := 0; request.KeysOnly && i < len(response.KVs); i++ {
		response.KVs[i].Value = nil
	}
	return response, nil
}

// listChanges returns the events of keys in (after, through].
func (m *model) listChanges(keys kv.KeyRange, after, through kv.Revision, withPrevious bool) []kv.Event {
	var events []kv.Event
	for revision := after + 1; revision <= through; revision++ {
		for _, event := range m.events[revision] {
			if previous, existed := m.snapshots[revision-1][string(event.KV.Key)]; withPrevious && existed &&
				event.KV.CreateRevision != revision {
				event.Previous = &previous
			}
			if keys.Contains(event.KV.Key) {
				events = append(events, event)
			}
		}
	}
	return events
}

// generator makes random requests. It also makes duplicate keys, which the store must order correctly.
type generator struct {
	*rand.Rand
	keyCount int
	head     kv.Revision
}

func (g *generator) isOneIn(n int) bool { return g.IntN(n) == 0 }

func formatKey(index int) []byte { return fmt.Appendf(nil, "key/%05d", index) }

func (g *generator) makeKeyIndex() int {
	if g.isOneIn(3) {
		return g.IntN(3)
	}
	return g.IntN(g.keyCount)
}

func (g *generator) makeRange(maxWidth int) kv.KeyRange {
	start := g.makeKeyIndex()
	switch {
	case g.isOneIn(3):
		return kv.KeyRange{Key: formatKey(start)}
	case g.isOneIn(4) && start+maxWidth >= g.keyCount:
		return kv.KeyRange{Key: formatKey(start), End: []byte{0}}
	default:
		return kv.KeyRange{Key: formatKey(start), End: formatKey(max(0, start-1+g.IntN(maxWidth+2)))}
	}
}

func (g *generator) makeRevision() kv.Revision {
	if !g.isOneIn(4) {
		return 0
	}
	return g.head + 1 - kv.Revision(g.IntN(40))
}

func (g *generator) makeValue() []byte {
	return append([]byte(nil), "abcdefghijklmnopqrstuvwxyz"[g.IntN(3):][:g.IntN(20)]...)
}

func (g *generator) makeRead() kv.Op {
	request := &kv.RangeRequest{
		Keys: g.makeRange(g.keyCount), Limit: int64(g.IntN(4)), Revision: g.makeRevision(),
		Descending: g.isOneIn(2), KeysOnly: g.isOneIn(5), CountOnly: g.isOneIn(8), SkipCount: g.isOneIn(5),
	}
	if g.isOneIn(2) {
		request.SortBy = kv.Field(g.IntN(5))
		request.MinModRevision, request.MaxModRevision = g.makeRevision(), g.makeRevision()
		request.MinCreateRevision, request.MaxCreateRevision = g.makeRevision(), g.makeRevision()
	}
	return kv.Op{Range: request}
}

func (g *generator) makeOp(depth int) kv.Op {
	switch choice := g.IntN(10); {
	case choice < 5:
		request := &kv.PutRequest{
			Key: formatKey(g.makeKeyIndex()), ReturnPrevious: g.isOneIn(2), KeepValue: g.isOneIn(15),
			KeepLease: g.isOneIn(15),
		}
		if !request.KeepValue {
			request.Value = g.makeValue()
		}
		if !request.KeepLease && g.isOneIn(4) {
			request.Lease = kv.LeaseID(g.IntN(5) - 1)
		}
		return kv.Op{Put: request}
	case choice < 6:
		return kv.Op{Delete: &kv.DeleteRequest{Keys: g.makeRange(8), ReturnPrevious: g.isOneIn(2)}}
	case choice < 7 || depth > 2:
		return g.makeRead()
	}
	txn := &kv.TxnRequest{}
	for range g.IntN(3) {
		txn.If = append(txn.If, kv.Compare{
			Keys: g.makeRange(4), Field: kv.Field(1 + g.IntN(5)), Operator: kv.Operator(g.IntN(4)),
			Number: int64(max(g.makeRevision(), kv.Revision(g.IntN(3)))), Value: g.makeValue(),
		})
	}
	for range g.IntN(5) {
		txn.Then, txn.Else = append(txn.Then, g.makeOp(depth+1)), append(txn.Else, g.makeOp(depth+1))
	}
	return kv.Op{Txn: txn}
}
