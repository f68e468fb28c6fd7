package mvcc

import (
	"slices"
	"sync/atomic"
)

// pathStep is a node and the index of the child or record that leads to a key.
type pathStep struct {
	node  *node
	index int
}

// keyIndex maps each key to its latest record, which stays a tombstone until
// Trim passes the delete. seek and the methods that follow it need the write lock.
type keyIndex struct {
	root atomic.Pointer[node]
	// path leads from the root to the key of the last seek.
	path []pathStep
}

// find returns the latest record of key, or nil.
func (x *keyIndex) find(key []byte) *record {
	n := x.root.Load()
	for !n.isLeaf() {
		n = n.getChild(n.findChild(key))
	}
	_, found := n.findRecord(key)
	return found
}

// seek is find, and also selects key for one following store, replaceRecord or remove.
func (x *keyIndex) seek(key []byte) *record {
	x.path = x.path[:0]
	n := x.root.Load()
	for !n.isLeaf() {
		index := n.findChild(key)
		x.path = append(x.path, pathStep{n, index})
		n = n.getChild(index)
	}
	index, found := n.findRecord(key)
	x.path = append(x.path, pathStep{n, index})
	return found
}

// store makes added the latest record of the selected key. previous is the result of seek.
func (x *keyIndex) store(added, previous *record) {
	for _, step := range x.path {
		step.node.lastChange.Store(int64(added.modRevision))
	}
	if added.isLive() != previous.isLive() {
		x.countLiveKey(added.isLive())
	}
	depth := len(x.path) - 1
	leaf := x.path[depth]
	if previous != nil {
		leaf.node.setLiveBit(leaf.index, added.isLive())
		leaf.node.records[leaf.index].Store(added)
		return
	}
	grown := leaf.node.spliceLeaf(leaf.node.findLowerBound(added.getKey()), 0, added)
	for grown.width > maxFanOut {
		left, separator, right := grown.split()
		if depth == 0 {
			grown = newInner([]*node{left, right}, [][]byte{separator})
			break
		}
		depth--
		parent := x.path[depth]
		children, separators := parent.node.unpackInner()
		grown = newInner(slices.Replace(children, parent.index, parent.index+1, left, right),
			slices.Insert(separators, parent.index, separator))
	}
	x.replaceNode(depth, grown)
}

// countLiveKey adds the selected key to each liveCount on the path, or subtracts it, and updates the inner nodes'
// liveMask.
func (x *keyIndex) countLiveKey(isLive bool) {
	change := uint32(1)
	if !isLive {
		change = -change
	}
	for depth, step := range x.path {
		if count := step.node.liveCount.Add(change); depth > 0 {
			parent := x.path[depth-1]
			parent.node.setLiveBit(parent.index, count > 0)
		}
	}
}

// replaceRecord stores moved, a copy of the selected key's latest record.
func (x *keyIndex) replaceRecord(moved *record) {
	leaf := x.path[len(x.path)-1]
	leaf.node.records[leaf.index].Store(moved)
}

// remove drops the selected key, which must be a tombstone, and the nodes that
// this leaves empty. Nodes are not merged.
func (x *keyIndex) remove() {
	depth := len(x.path) - 1
	for depth > 0 && x.path[depth].node.width == 1 {
		depth--
	}
	step := x.path[depth]
	shrunk := &node{}
	if step.node.isLeaf() {
		shrunk = step.node.spliceLeaf(step.index, 1)
	} else if step.node.width > 1 {
		children, separators := step.node.unpackInner()
		dropped := max(0, step.index-1)
		shrunk = newInner(slices.Delete(children, step.index, step.index+1),
			slices.Delete(separators, dropped, dropped+1))
	}
	x.replaceNode(depth, shrunk)
}

// replaceNode publishes replacement instead of the node at depth on the path.
func (x *keyIndex) replaceNode(depth int, replacement *node) {
	replacement.inheritSummary(x.path[depth].node)
	if depth == 0 {
		x.root.Store(replacement)
		return
	}
	parent := x.path[depth-1]
	parent.node.branches.children[parent.index].Store(replacement)
}
