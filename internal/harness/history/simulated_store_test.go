package history

import (
	"bytes"
	"maps"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// simulatedStore is a sequential key-value store that orders keys by their bytes.
type simulatedStore struct {
	keyspaces Keyspaces
	revision  kv.Revision
	// items is indexed by prefix and then by key.
	items    map[Scope]map[Key]Item
	leases   map[kv.LeaseID]*simulatedLease
	onChange func(events []Item)
}

type simulatedLease struct {
	deadline microseconds
	keys     map[Key]bool
}

func (s *simulatedStore) getPrefixItems(key Key) map[Key]Item {
	prefix := s.keyspaces.normalizeScope(Scope{ScopePrefix, key})
	if s.items[prefix] == nil {
		s.items[prefix] = map[Key]Item{}
	}
	return s.items[prefix]
}

func (s *simulatedStore) getItem(key Key) Item { return s.getPrefixItems(key)[key] }

func (s *simulatedStore) listItems(scope Scope) []Item {
	var items []Item
	switch scope.Type {
	case ScopeKey:
		if item := s.getItem(scope.Key); item.Version != 0 {
			items = append(items, item)
		}
	case ScopePrefix:
		items = slices.Collect(maps.Values(s.getPrefixItems(scope.Key)))
	case ScopeKeyspace:
		for prefix, inPrefix := range s.items {
			if prefix.Key.GetKeyspace() == scope.Key.GetKeyspace() {
				items = slices.AppendSeq(items, maps.Values(inPrefix))
			}
		}
	}
	slices.SortFunc(items, func(a, b Item) int { return s.compareBytes(a.Key, b.Key) })
	return items
}

func (s *simulatedStore) compareBytes(a, b Key) int {
	var bufferA, bufferB [48]byte
	return bytes.Compare(s.keyspaces.AppendKey(bufferA[:0], a), s.keyspaces.AppendKey(bufferB[:0], b))
}

func (s *simulatedStore) putKeys(keys []Key, value OperationID, lease kv.LeaseID) {
	s.revision++
	var events []Item
	for _, key := range keys {
		item := Item{
			Key: key, Value: value, CreateRevision: s.revision, ModRevision: s.revision, Version: 1, Lease: lease,
		}
		if key.IsLock() {
			item.Value = 0
		} else if previous := s.getItem(key); previous.Version != 0 {
			item.CreateRevision, item.Version = previous.CreateRevision, previous.Version+1
		}
		s.removeKey(key)
		s.getPrefixItems(key)[key] = item
		if lease != 0 {
			s.leases[lease].keys[key] = true
		}
		events = append(events, item)
	}
	s.onChange(events)
}

func (s *simulatedStore) removeKey(key Key) {
	if lease := s.leases[s.getItem(key).Lease]; lease != nil {
		delete(lease.keys, key)
	}
	delete(s.getPrefixItems(key), key)
}

func (s *simulatedStore) deleteKeys(keys []Key) int {
	var events []Item
	for _, key := range keys {
		if s.getItem(key).Version != 0 {
			s.removeKey(key)
			events = append(events, Item{Key: key, ModRevision: s.revision + 1})
		}
	}
	if len(events) > 0 {
		s.revision++
		s.onChange(events)
	}
	return len(events)
}

func (s *simulatedStore) endLease(id kv.LeaseID) {
	s.deleteKeys(slices.Sorted(maps.Keys(s.leases[id].keys)))
	delete(s.leases, id)
}

// executeCall runs everything but Grant and Renew, which depend on time.
func (s *simulatedStore) executeCall(id OperationID, call *Invocation) Reply {
	reply := Reply{Outcome: OutcomeOK}
	switch {
	case call.Type.isRead():
		reply.Items = slices.DeleteFunc(s.listItems(call.Scope), func(item Item) bool {
			return call.HasFrom &&
				(s.compareBytes(item.Key, call.From) < 0 || call.ExcludeFrom && item.Key == call.From)
		})
		reply.More = call.Limit > 0 && len(reply.Items) > call.Limit
		if reply.More {
			reply.Items = reply.Items[:call.Limit]
		}
	case call.Type == Swap && s.getItem(call.Keys[0]).ModRevision != call.Revision,
		call.Type == Lock && s.getItem(call.Keys[0]).Version != 0,
		call.Type == Unlock && s.getItem(call.Keys[0]).CreateRevision != call.Revision:
		reply.Outcome = OutcomeConflict
	case call.Type == Delete:
		reply.DeletedCount = s.deleteKeys(call.Keys)
	case call.Type == Unlock:
		s.deleteKeys(call.Keys)
	case call.Lease != 0 && s.leases[call.Lease] == nil:
		return Reply{Outcome: OutcomeLeaseNotFound}
	case call.Type == Revoke:
		s.endLease(call.Lease)
	default:
		s.putKeys(call.Keys, id, call.Lease)
	}
	reply.Revision = s.revision
	return reply
}
