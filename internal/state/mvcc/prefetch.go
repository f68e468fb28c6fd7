package mvcc

import (
	"bytes"
	"runtime"
)

// PrefetchLength is the most keys that Prefetch takes.
const PrefetchLength = 32

// Prefetch brings into the cache what writes to keys will read. It has no other effect.
// One search misses the cache at each level in turn; the misses of several on one level overlap.
// See journal/apply-prefetch.md.
func (s *Store) Prefetch(keys [][]byte) {
	if len(keys) < 2 {
		return
	}
	defer s.beginRead().endRead()
	var storage [PrefetchLength]*node
	level, root := storage[:len(keys)], s.index.root.Load()
	for index := range level {
		level[index] = root
	}
	// Every leaf has the same depth.
	for !level[0].isLeaf() {
		for index, n := range level {
			level[index] = n.getChild(n.searchSeparators(keys[index]))
		}
		prefetchLevel(level)
	}
	var records [PrefetchLength]*record
	for index, leaf := range level {
		if slot := bytes.IndexByte(leaf.fingerprints[:leaf.width], computeFingerprint(keys[index])); slot >= 0 {
			records[index] = leaf.records[slot].Load()
		}
	}
	prefetchRecords(records[:len(keys)])
}

// prefetchLevel makes one pass for each pointer on the way to the separators.
func prefetchLevel(level []*node) {
	var sum int
	for _, n := range level {
		sum += n.width
	}
	for _, n := range level {
		if !n.isLeaf() {
			sum += len(n.branches.separators)
		}
	}
	for _, n := range level {
		n.prefetch()
	}
	runtime.KeepAlive(sum)
}

// prefetchRecords includes the values, which a write hashes as it replaces them.
func prefetchRecords(records []*record) {
	var sum byte
	for _, r := range records {
		if r != nil {
			sum += byte(r.keyLength)
		}
	}
	for _, r := range records {
		if r != nil {
			data := r.getBytes(0, min(r.keyLength+r.valueLength, maxPrefetchBytes))
			for offset := 0; offset < len(data); offset += cacheLineSize {
				sum += data[offset]
			}
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchEntries loads the headers of the records of the log entries in [start, end).
func prefetchEntries(table *chunkTable, start, end logPosition) {
	var sum uint32
	for position := start; position < end; position++ {
		entry := table.getEntry(position)
		sum += entry.record.Load().keyLength
		if previous := entry.previous.Load(); previous != nil {
			sum += previous.keyLength
		}
	}
	runtime.KeepAlive(sum)
}
