package mvcc

import "github.com/zorvanne/cutover/kv"

// traversal visits the latest records of a range of keys in order.
type traversal struct {
	descending bool
	// liveAt, unless 0, leaves out the tombstones and the empty children of each node that has not changed after that
	// revision.
	liveAt kv.Revision
	// skip reports whether to leave out a subtree; contained is true if all of it is in the range.
	skip func(subtree *node, contained bool) bool
	// visit returns false to end the traversal.
	visit func(latest *record) bool
	// listRecords, if set, may return the records to visit in place of an inner node that is wholly in the range.
	listRecords func(subtree *node) []*record
}

// traverse runs t over keys, and reports whether it reached the end.
func (x *keyIndex) traverse(keys kv.KeyRange, t *traversal) bool {
	switch {
	case keys.IsSingleKey():
		latest := x.find(keys.Key)
		return latest == nil || t.visit(latest)
	case keys.IsUnbounded():
		return t.walk(x.root.Load(), keys.Key, nil)
	default:
		return t.walk(x.root.Load(), keys.Key, keys.End)
	}
}

// walk visits the keys of n in [low, high). A nil bound is no bound.
func (t *traversal) walk(n *node, low, high []byte) bool {
	if t.skip(n, low == nil && high == nil) {
		return true
	}
	if t.listRecords != nil && low == nil && high == nil && !n.isLeaf() {
		if records := t.listRecords(n); records != nil {
			return t.visitRecords(records)
		}
	}
	first, last := n.findSpan(low, high)
	mask := n.getMaskAt(t.liveAt)
	for offset := 0; offset <= last-first; offset++ {
		index := first + offset
		if t.descending {
			index = last - offset
		}
		if mask>>index&1 == 0 {
			continue
		}
		if n.isLeaf() {
			if !t.visit(n.records[index].Load()) {
				return false
			}
			continue
		}
		var childLow, childHigh []byte
		if index == first {
			childLow = low
		}
		if index == last {
			childHigh = high
		}
		if !t.walk(n.getChild(index), childLow, childHigh) {
			return false
		}
	}
	return true
}

func (t *traversal) visitRecords(records []*record) bool {
	for index := range records {
		if t.descending {
			index = len(records) - 1 - index
		}
		if !t.visit(records[index]) {
			return false
		}
	}
	return true
}

// findSpan returns the indexes of the first and last record or child that [low, high) overlaps.
func (n *node) findSpan(low, high []byte) (first, last int) {
	last = n.width - 1
	if n.isLeaf() {
		if low != nil {
			first = n.findLowerBound(low)
		}
		if high != nil {
			last = n.findLowerBound(high) - 1
		}
		return first, last
	}
	if low != nil {
		first = n.findChild(low)
	}
	if high != nil {
		last = n.findChild(high)
	}
	return first, last
}
