package mvcc

import (
	"bytes"
	"runtime"
)

// PrefetchLength is the most keys that Prefetch and PrefetchWrites take.
const PrefetchLength = 32

// Prefetch brings into the cache what reads of keys will read. It has no other effect.
// One search misses the cache at each level in turn; the misses of several on one level overlap.
// See journal/apply-prefetch.md.
func (s *Store) Prefetch(keys [][]byte) {
	defer s.beginRead().endRead()
	var storage [PrefetchLength]*record
	for _, r := range s.prefetchRecords(keys, storage[:0]) {
		prefetchBytes(r.getBytes(0, r.keyLength+r.valueLength))
	}
}

// PrefetchWrites is Prefetch for writes, which read the log entry of the replaced version, and not its value.
func (s *Store) PrefetchWrites(keys [][]byte) {
	defer s.beginRead().endRead()
	var storage [PrefetchLength]*record
	records := s.prefetchRecords(keys, storage[:0])
	// The table has the entry of each record that was found before it was loaded.
	table := s.log.table.Load()
	var sum uint32
	for _, r := range records {
		prefetchBytes(r.getKey())
		if entry := table.getEntry(r.position); entry != nil {
			sum += entry.ordinal
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchRecords appends to records those that probably are the latest of keys, and loads their headers.
func (s *Store) prefetchRecords(keys [][]byte, records []*record) []*record {
	if len(keys) < 2 {
		return nil
	}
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
	for index, leaf := range level {
		if slot := bytes.IndexByte(leaf.fingerprints[:leaf.width], computeFingerprint(keys[index])); slot >= 0 {
			records = append(records, leaf.records[slot].Load())
		}
	}
	var sum uint32
	for _, r := range records {
		sum += r.keyLength + uint32(r.modRevision)
	}
	runtime.KeepAlive(sum)
	return records
}

// prefetchLevel makes one pass for each pointer on the way to a node's contents.
func prefetchLevel(level []*node) {
	var sum int
	for _, n := range level {
		sum += n.width
	}
	for _, n := range level {
		n.prefetch()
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
