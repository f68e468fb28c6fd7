package history

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/zorvanne/cutover/kv"
)

// model holds every version of every key of one site.
type model struct {
	keyspaces Keyspaces
	keys      map[Key]*keyHistory
	// scopes has the prefixes and keyspaces, by normalized Scope.
	scopes map[Scope]*scopeHistory
}

// keyHistory holds the versions of one key, deletions included, in revision order.
type keyHistory struct {
	key Key
	// index numbers the keys of a model from 0.
	index    int
	versions []Item
	// uncertainFrom is the first revision that no client saw in full and that may have
	// changed the key. From there on, each of versions is real, but more may exist, a
	// deletion may be of a key that was already gone, and counts and create revisions may be off.
	uncertainFrom    kv.Revision
	prefix, keyspace *scopeHistory
}

// change says that a key has a version at a revision.
type change struct {
	revision kv.Revision
	history  *keyHistory
}

// scopeHistory holds the changes of a prefix or a keyspace, by revision and then by Key.
type scopeHistory struct {
	changes []change

	buildOnce sync.Once
	segments  []segment
}

// segment lists, in key order, every key that exists at some revision from start up to
// the next segment. It spans about as many changes as it has keys, so that all segments
// take linear space, and a range skips few keys that do not exist at its revision.
type segment struct {
	start kv.Revision
	keys  []*keyHistory
}

const minSegmentChangeCount = 64

func newModel(keyspaces Keyspaces) *model {
	return &model{keyspaces: keyspaces, keys: map[Key]*keyHistory{}, scopes: map[Scope]*scopeHistory{}}
}

// ensureKey returns the history of key, and creates it if necessary.
func (m *model) ensureKey(key Key) *keyHistory {
	history := m.keys[key]
	if history == nil {
		history = &keyHistory{
			key: key, index: len(m.keys), uncertainFrom: math.MaxInt64,
			prefix: m.ensureScope(Scope{ScopePrefix, key}), keyspace: m.ensureScope(Scope{ScopeKeyspace, key}),
		}
		m.keys[key] = history
	}
	return history
}

func (m *model) ensureScope(scope Scope) *scopeHistory {
	scope = m.keyspaces.normalizeScope(scope)
	history := m.scopes[scope]
	if history == nil {
		history = &scopeHistory{}
		m.scopes[scope] = history
	}
	return history
}

// appendVersion must be called in the order of scopeHistory.changes.
func (h *keyHistory) appendVersion(item Item) {
	h.versions = append(h.versions, item)
	h.prefix.changes = append(h.prefix.changes, change{item.ModRevision, h})
	h.keyspace.changes = append(h.keyspace.changes, change{item.ModRevision, h})
}

// getItem returns key at revision, with Version 0 if it does not exist. h may be nil.
func (h *keyHistory) getItem(key Key, revision kv.Revision) Item {
	if h == nil {
		return Item{Key: key}
	}
	count := len(h.versions)
	if count > 0 && h.versions[count-1].ModRevision > revision {
		count = sort.Search(count, func(i int) bool { return h.versions[i].ModRevision > revision })
	}
	if count == 0 {
		return Item{Key: key}
	}
	return h.versions[count-1]
}

// isUncertain reports whether the model may lack a change of the key up to revision. h may be nil.
func (h *keyHistory) isUncertain(revision kv.Revision) bool {
	return h != nil && h.uncertainFrom <= revision
}

// isRequired reports whether the key certainly exists at revision. h may be nil.
func (h *keyHistory) isRequired(revision kv.Revision) bool {
	return h != nil && !h.isUncertain(revision) && h.getItem(h.key, revision).Version != 0
}

// matchItem reports whether actual can be the key at revision, and returns the model's version.
func (h *keyHistory) matchItem(actual Item, revision kv.Revision) (Item, bool) {
	expected := h.getItem(actual.Key, revision)
	if actual.Key.IsLock() {
		actual.Value = expected.Value
	}
	if h.isUncertain(revision) && actual.Version != 0 && expected.Version != 0 {
		actual.Version, actual.CreateRevision = expected.Version, expected.CreateRevision
	}
	return expected, actual == expected
}

// getCandidates returns, in key order, a superset of the keys in scope at revision.
// It is safe for concurrent use once the replay has ended.
func (m *model) getCandidates(scope Scope, revision kv.Revision) []*keyHistory {
	history := m.scopes[m.keyspaces.normalizeScope(scope)]
	if history == nil {
		return nil
	}
	history.buildOnce.Do(func() { history.buildSegments(m.keyspaces) })
	count := sort.Search(len(history.segments), func(i int) bool { return history.segments[i].start > revision })
	if count == 0 {
		return nil
	}
	return history.segments[count-1].keys
}

func (h *scopeHistory) buildSegments(keyspaces Keyspaces) {
	var previous []*keyHistory
	for remaining := h.changes; len(remaining) > 0; {
		start := remaining[0].revision
		var keys []*keyHistory
		for _, history := range previous {
			if history.getItem(history.key, start-1).Version != 0 {
				keys = append(keys, history)
			}
		}
		count := min(len(remaining), max(len(keys), minSegmentChangeCount))
		for count < len(remaining) && remaining[count].revision == remaining[count-1].revision {
			count++
		}
		var created []*keyHistory
		for _, next := range remaining[:count] {
			if next.history.getItem(next.history.key, start-1).Version == 0 {
				created = append(created, next.history)
			}
		}
		previous = mergeKeys(keyspaces, keys, created)
		h.segments = append(h.segments, segment{start, previous})
		remaining = remaining[count:]
	}
}

// mergeKeys merges sorted, which is in key order, with the distinct keys of added.
func mergeKeys(keyspaces Keyspaces, sorted, added []*keyHistory) []*keyHistory {
	compare := func(a, b *keyHistory) int { return keyspaces.compareKeys(a.key, b.key) }
	slices.SortFunc(added, compare)
	added = slices.Compact(added)
	merged := make([]*keyHistory, 0, len(sorted)+len(added))
	for _, next := range added {
		for len(sorted) > 0 && compare(sorted[0], next) < 0 {
			merged, sorted = append(merged, sorted[0]), sorted[1:]
		}
		merged = append(merged, next)
	}
	return append(merged, sorted...)
}
