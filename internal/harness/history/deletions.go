package history

import (
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// explainDeletion accounts for an unclaimed revision in which clients saw only deletions.
func (e *explainer) explainDeletion(revision kv.Revision) {
	var seen []Key
	for _, item := range e.seen[revision] {
		seen = append(seen, item.Key)
	}
	isFull := e.isSeenInFull(revision)
	deleted := seen
	if slices.ContainsFunc(seen, func(key Key) bool { return e.model.keys[key].isUncertain(revision) }) {
		if !isFull {
			e.markUnresolved(revision)
		}
	} else {
		deleted = e.findDeletionCause(revision, seen, isFull)
	}
	for _, key := range deleted {
		e.deleteKey(key, revision)
	}
}

// findDeletionCause attributes revision to a write or a lease, and returns all the keys
// that it certainly deleted. seen is sorted, and none of its keys is uncertain.
func (e *explainer) findDeletionCause(revision kv.Revision, seen []Key, isFull bool) []Key {
	// effects holds, for each cause that fits, the certain keys that it would delete.
	var effects [][]Key
	var writes []*write
	findEffect := func(keys []Key) ([]Key, bool) {
		effect := slices.DeleteFunc(slices.Clone(keys), func(key Key) bool {
			return !e.model.keys[key].isRequired(revision - 1)
		})
		slices.Sort(effect)
		return effect, containsAll(effect, seen) && (!isFull || len(effect) == len(seen))
	}
	first := e.model.keys[seen[0]].getItem(seen[0], revision-1)
	for _, w := range e.deleters[seen[0]] {
		if _, isTooLate := e.findEarlierObservation(revision, w.invoked, w.client); isTooLate ||
			w.kind == Unlock && w.compared != first.CreateRevision {
			continue
		}
		if effect, fits := findEffect(w.keys); fits {
			writes, effects = append(writes, w), append(effects, effect)
		}
	}
	var ended *lease
	if l := e.leases[first.Lease]; l != nil {
		// An early expiry is a violation, so it is the explanation only if there is no other.
		_, isEarly := e.findEarlierObservation(revision, l.getGuaranteedEnd(), l.owner)
		if effect, fits := findEffect(l.getKeys()); fits && (!isEarly || len(writes) == 0) {
			ended, effects = l, append(effects, effect)
		}
	}

	switch about := e.getSubject(revision, seen...); {
	case len(effects) == 0:
		e.addViolation(RuleUnexplainedRevision, about,
			"revision %d deleted %s, which fits no lease and no write of unknown outcome", revision, e.formatKeys(seen))
		return seen
	case len(writes) == 0:
		ended.endRevision = revision
	case ended == nil:
		e.alternatives[revision] = writes
		if !e.assignDeleter(revision, map[*write]bool{}) {
			e.reportDuplicate(writes[0], about)
		}
	}
	if slices.ContainsFunc(effects, func(effect []Key) bool { return !slices.Equal(effect, effects[0]) }) {
		e.markUnresolved(revision)
		return seen
	}
	return effects[0]
}

// assignDeleter gives revision a write of its own, reassigning earlier revisions if
// necessary: it finds an augmenting path in the matching of deletions to writes.
func (e *explainer) assignDeleter(revision kv.Revision, visited map[*write]bool) bool {
	writes := e.alternatives[revision]
	if index := slices.IndexFunc(writes, func(w *write) bool { return e.appliedAt[w] == 0 }); index >= 0 {
		e.appliedAt[writes[index]] = revision
		return true
	}
	for _, w := range writes {
		if visited[w] {
			continue
		}
		visited[w] = true
		if e.assignDeleter(e.appliedAt[w], visited) {
			e.appliedAt[w] = revision
			return true
		}
	}
	return false
}

func containsAll(sorted, keys []Key) bool {
	return !slices.ContainsFunc(keys, func(key Key) bool {
		_, found := slices.BinarySearch(sorted, key)
		return !found
	})
}
