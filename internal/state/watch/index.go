package watch

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// group holds the watches of one key range, which are matched once for all of them.
type group struct {
	keys    kv.KeyRange
	watches []*watch
	// matches holds the group's changes in the batch being dispatched. If omittedThrough is
	// not 0, there was no room for all of them, and it is the revision of the last.
	matches        []mvcc.Change
	omittedThrough kv.Revision

	// The remaining fields place a range, but not a single key, in the interval tree.
	left, right *group
	priority    uint32
	// end is keys.End, or nil if the range is unbounded. maxEnd is the highest in the subtree.
	end, maxEnd []byte
}

// rangeIndex finds the groups that contain a key: single keys in a hash map, and
// ranges in a treap that is ordered by start and augmented with the highest end.
type rangeIndex struct {
	singleKeys map[string]*group
	root       *group
}

func (x *rangeIndex) isEmpty() bool { return len(x.singleKeys) == 0 && x.root == nil }

// add puts w into the group of keys. It copies keys.
func (x *rangeIndex) add(w *watch, keys kv.KeyRange) {
	g := x.findGroup(keys)
	if g == nil {
		g = &group{keys: kv.KeyRange{Key: bytes.Clone(keys.Key), End: bytes.Clone(keys.End)}, priority: rand.Uint32()}
		if keys.IsSingleKey() {
			x.singleKeys[string(keys.Key)] = g
		} else {
			if !keys.IsUnbounded() {
				g.end = g.keys.End
			}
			before, after := splitTree(x.root, keys)
			x.root = mergeTrees(mergeTrees(before, g.updateMaxEnd()), after)
		}
	}
	w.group, w.groupIndex = g, len(g.watches)
	g.watches = append(g.watches, w)
}

func (x *rangeIndex) remove(w *watch) {
	g := w.group
	g.watches[len(g.watches)-1].groupIndex = w.groupIndex
	g.watches = removeUnordered(g.watches, w.groupIndex)
	if len(g.watches) > 0 {
		return
	}
	if g.keys.IsSingleKey() {
		delete(x.singleKeys, string(g.keys.Key))
	} else {
		x.root = removeFromTree(x.root, g)
	}
}

// removeUnordered overwrites watches[index] with the last element, and drops that.
func removeUnordered(watches []*watch, index int) []*watch {
	last := len(watches) - 1
	watches[index] = watches[last]
	watches[last] = nil
	return watches[:last]
}

func (x *rangeIndex) findGroup(keys kv.KeyRange) *group {
	if keys.IsSingleKey() {
		return x.singleKeys[string(keys.Key)]
	}
	g := x.root
	for g != nil {
		switch order := compareRanges(keys, g.keys); {
		case order == 0:
			return g
		case order < 0:
			g = g.left
		default:
			g = g.right
		}
	}
	return nil
}

// visitMatches calls visit with each group that contains key.
func (x *rangeIndex) visitMatches(key []byte, visit func(*group)) {
	if g := x.singleKeys[string(key)]; g != nil {
		visit(g)
	}
	visitContaining(x.root, key, visit)
}

func visitContaining(g *group, key []byte, visit func(*group)) {
	for g != nil && isBeforeEnd(key, g.maxEnd) {
		if bytes.Compare(key, g.keys.Key) < 0 {
			g = g.left
			continue
		}
		visitContaining(g.left, key, visit)
		if isBeforeEnd(key, g.end) {
			visit(g)
		}
		g = g.right
	}
}

func isBeforeEnd(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

func compareRanges(a, b kv.KeyRange) int {
	return cmp.Or(bytes.Compare(a.Key, b.Key), bytes.Compare(a.End, b.End))
}

// updateMaxEnd recomputes maxEnd from the children, and returns g.
func (g *group) updateMaxEnd() *group {
	g.maxEnd = g.end
	for _, child := range [...]*group{g.left, g.right} {
		if child != nil && g.maxEnd != nil && isBeforeEnd(g.maxEnd, child.maxEnd) {
			g.maxEnd = child.maxEnd
		}
	}
	return g
}

// splitTree separates the groups that sort before keys from the others.
func splitTree(root *group, keys kv.KeyRange) (before, after *group) {
	if root == nil {
		return nil, nil
	}
	if compareRanges(root.keys, keys) < 0 {
		root.right, after = splitTree(root.right, keys)
		return root.updateMaxEnd(), after
	}
	before, root.left = splitTree(root.left, keys)
	return before, root.updateMaxEnd()
}

// mergeTrees joins two trees. Every group of before sorts before every group of after.
func mergeTrees(before, after *group) *group {
	if before == nil || after == nil {
		return cmp.Or(before, after)
	}
	if before.priority > after.priority {
		before.right = mergeTrees(before.right, after)
		return before.updateMaxEnd()
	}
	after.left = mergeTrees(before, after.left)
	return after.updateMaxEnd()
}

func removeFromTree(root, removed *group) *group {
	if root == removed {
		return mergeTrees(root.left, root.right)
	}
	if compareRanges(removed.keys, root.keys) < 0 {
		root.left = removeFromTree(root.left, removed)
	} else {
		root.right = removeFromTree(root.right, removed)
	}
	return root.updateMaxEnd()
}
