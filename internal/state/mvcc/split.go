package mvcc

import "bytes"

// SplitKeys returns increasing keys that divide the keyspace into at most partCount parts of similar size.
func (s *Store) SplitKeys(partCount int) [][]byte {
	// subtree is a node with the lower bound of its keys.
	type subtree struct {
		node       *node
		lowerBound []byte
	}
	level := []subtree{{node: s.index.root.Load()}}
	for len(level) < partCount && !level[0].node.isLeaf() {
		var children []subtree
		for _, parent := range level {
			children = append(children, subtree{parent.node.getChild(0), parent.lowerBound})
			for index := 1; index < parent.node.width; index++ {
				children = append(children,
					subtree{parent.node.getChild(index), parent.node.branches.getSeparator(index - 1)})
			}
		}
		level = children
	}
	var bounds [][]byte
	partCount = min(partCount, len(level))
	for part := 1; part < partCount; part++ {
		// A concurrent removal widens a neighbour's range, so nodes that were read at different times may overlap.
		if bound := level[part*len(level)/partCount].lowerBound; len(bounds) == 0 ||
			bytes.Compare(bounds[len(bounds)-1], bound) < 0 {
			bounds = append(bounds, bound)
		}
	}
	return bounds
}
