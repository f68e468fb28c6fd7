package state

import (
	"iter"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// VisitCommands yields the index of each of commands, once its key is in the cache.
func (m *Machine) VisitCommands(commands []Command) iter.Seq[int] {
	return visitPrefetched(m.keys, commands, func(command *Command) []byte { return getFirstKey(command.Request) })
}

// VisitRequests yields the index of each of requests, once its key is in the cache.
func (v *View) VisitRequests(requests []*kv.Request) iter.Seq[int] {
	return visitRequests(v.Keys, requests)
}

func visitRequests(store *mvcc.Store, requests []*kv.Request) iter.Seq[int] {
	return visitPrefetched(store, requests, func(request **kv.Request) []byte { return getFirstKey(*request) })
}

func (m *Machine) visitChanges(changes []replication.Change) iter.Seq[int] {
	return visitPrefetched(m.keys, changes, func(change *replication.Change) []byte {
		if len(change.Events) == 0 {
			return nil
		}
		return change.Events[0].KV.Key
	})
}

// visitPrefetched yields each index of items. getKey returns nil for an item without a key.
func visitPrefetched[T any](store *mvcc.Store, items []T, getKey func(*T) []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		var storage [mvcc.PrefetchLength][]byte
		for index, end := 0, 0; index < len(items); index++ {
			if index == end {
				keys := storage[:0]
				for ; end < len(items) && len(keys) < len(storage); end++ {
					if key := getKey(&items[end]); key != nil {
						keys = append(keys, key)
					}
				}
				store.Prefetch(keys)
			}
			if !yield(index) {
				return
			}
		}
	}
}

func getFirstKey(request *kv.Request) []byte {
	switch {
	case request == nil:
	case request.Op.Put != nil:
		return request.Op.Put.Key
	case request.Op.Range != nil:
		return request.Op.Range.Keys.Key
	case request.Op.Delete != nil:
		return request.Op.Delete.Keys.Key
	case request.Op.Txn != nil && len(request.Op.Txn.If) > 0:
		return request.Op.Txn.If[0].Keys.Key
	}
	return nil
}
