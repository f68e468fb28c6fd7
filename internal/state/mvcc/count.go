package mvcc

import (
	"math"
	"slices"
	"sort"

	"github.com/zorvanne/cutover/kv"
)

// keyCount describes a set of keys at each revision from first to last.
type keyCount struct {
	live int64
	// absent counts the keys that exist only at a later revision, which a scan must visit too. Earlier deletes
	// are not counted: whether a replica still holds them depends on its history lower bound.
	absent int64
	// changed counts the keys that have a later version, which include the absent ones.
	changed     int64
	first, last kv.Revision
}

func (c *keyCount) add(other keyCount) {
	*c = keyCount{
		c.live + other.live, c.absent + other.absent, c.changed + other.changed, max(c.first, other.first),
		min(c.last, other.last),
	}
}

// emptySubtrees holds the counts without a live key that one op has made of inner nodes, in revision order.
// The op's later ranges skip those nodes, so it visits each absent key about once, however many ranges it has.
type emptySubtrees map[*node][]keyCount

// findCount returns the count of subtree at revision, or else the index at which it belongs.
func (s emptySubtrees) findCount(subtree *node, revision kv.Revision) (count *keyCount, index int) {
	counts := s[subtree]
	index = sort.Search(len(counts), func(i int) bool { return counts[i].last >= revision })
	if index < len(counts) && counts[index].first <= revision {
		count = &counts[index]
	}
	return count, index
}

// visitKeys calls visit with each key in keys as it was at revision, and reports
// whether visit accepted all of them. It skips subtrees that are known to hold none.
func (e *execution) visitKeys(keys kv.KeyRange, revision kv.Revision, descending bool, visit func(*record) bool) bool {
	return e.store.index.traverse(keys, &traversal{
		descending:  descending,
		liveAt:      revision,
		listRecords: func(subtree *node) []*record { return e.listLiveRecords(subtree, revision) },
		skip: func(subtree *node, _ bool) bool {
			if count, known := subtree.getCountAt(revision); known {
				return count == 0
			}
			count, _ := e.emptySubtrees.findCount(subtree, revision)
			return count != nil
		},
		visit: func(latest *record) bool {
			e.countStep(0)
			e.visitCount++
			version := e.store.log.findVersion(latest, revision)
			return e.interruption == nil && (!version.isLive() || visit(version))
		},
	})
}

// countKeys descends only at the ends of keys and into subtrees that changed after revision.
func (e *execution) countKeys(keys kv.KeyRange, revision kv.Revision) keyCount {
	total := keyCount{last: math.MaxInt64}
	e.store.index.traverse(keys, &traversal{
		skip: func(subtree *node, contained bool) bool {
			if contained {
				total.add(e.countSubtree(subtree, revision))
			}
			return contained
		},
		visit: func(latest *record) bool {
			total.add(e.countRecord(latest, revision))
			return true
		},
	})
	return total
}

func (e *execution) countSubtree(subtree *node, revision kv.Revision) keyCount {
	if count, known := subtree.getCountAt(revision); known {
		return keyCount{
			live: count, first: min(revision, kv.Revision(subtree.lastChange.Load())), last: max(revision, e.base),
		}
	}
	recorded, recordIndex := e.emptySubtrees.findCount(subtree, revision)
	if recorded != nil {
		return *recorded
	}
	total := keyCount{last: math.MaxInt64}
	for index := 0; index < subtree.width && e.interruption == nil; index++ {
		if subtree.isLeaf() {
			total.add(e.countRecord(subtree.records[index].Load(), revision))
		} else {
			total.add(e.countSubtree(subtree.getChild(index), revision))
		}
	}
	if total.live == 0 && !subtree.isLeaf() {
		if e.emptySubtrees == nil {
			e.emptySubtrees = emptySubtrees{}
		}
		e.emptySubtrees[subtree] = slices.Insert(e.emptySubtrees[subtree], recordIndex, total)
	}
	return total
}

func (e *execution) countRecord(latest *record, revision kv.Revision) keyCount {
	e.countStep(0)
	count := keyCount{last: max(revision, e.base)}
	version, replacement := e.store.log.findLink(latest, revision)
	if version != nil {
		count.first = version.modRevision
	}
	if replacement != nil {
		count.last = replacement.revision - 1
	}
	if latest.modRevision > revision {
		count.changed = 1
	}
	if version.isLive() {
		count.live = 1
	} else {
		count.absent = count.changed
	}
	return count
}
