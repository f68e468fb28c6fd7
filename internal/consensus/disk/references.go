package disk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// maxSkippedBatchCount bounds the random gap in the IDs at each Open. They then last for over 100 million restarts.
const maxSkippedBatchCount = 1 << 36

// chunkCounts separates the two kinds of owner, so that an extra Release cannot damage a root.
type chunkCounts struct {
	rootCount, referenceCount int
}

// referenceTable decides which chunks exist. It does no I/O.
type referenceTable struct {
	mutex  sync.Mutex
	lastID ChunkID
	roots  map[string]Root
	// Invariant: each chunk on disk is in counts with a nonzero count, is in
	// garbage, or is being written or deleted.
	counts  map[ChunkID]chunkCounts
	garbage []ChunkID
	// sizes holds the bytes of each chunk in counts.
	sizes map[ChunkID]int
}

func newReferenceTable() *referenceTable {
	return &referenceTable{roots: map[string]Root{}, counts: map[ChunkID]chunkCounts{}, sizes: map[ChunkID]int{}}
}

// load initializes the table. The stored chunks that no root names are garbage.
func (t *referenceTable) load(roots map[string]Root, stored []ChunkID) {
	t.roots = roots
	for _, root := range roots {
		for _, id := range root.Chunks {
			t.counts[id] = chunkCounts{rootCount: t.counts[id].rootCount + 1}
			t.lastID = max(t.lastID, id)
		}
	}
	for _, id := range stored {
		t.lastID = max(t.lastID, id)
		if _, found := t.counts[id]; !found {
			t.garbage = append(t.garbage, id)
		}
	}
	// The ID salts a chunk's checksum, so a directory that was emptied or restored must not use the IDs of its lost
	// contents again.
	t.lastID += deletionBatchSize * rand.N[ChunkID](maxSkippedBatchCount)
}

// allocateChunk returns a new ID with one reference.
func (t *referenceTable) allocateChunk() ChunkID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastID++
	t.counts[t.lastID] = chunkCounts{referenceCount: 1}
	return t.lastID
}

// setSize records the bytes of a chunk that has an owner.
func (t *referenceTable) setSize(id ChunkID, byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sizes[id] = byteCount
}

func (t *referenceTable) sumSizes(ids []ChunkID) (byteCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		byteCount += int64(t.sizes[id])
	}
	return byteCount
}

// adjustCounts adds delta to the counts of each existing chunk of ids. The caller holds mutex.
func (t *referenceTable) adjustCounts(ids []ChunkID, delta chunkCounts) {
	for _, id := range ids {
		counts, found := t.counts[id]
		if !found {
			continue
		}
		counts.rootCount += delta.rootCount
		counts.referenceCount = max(0, counts.referenceCount+delta.referenceCount)
		t.counts[id] = counts
		if counts == (chunkCounts{}) {
			delete(t.counts, id)
			delete(t.sizes, id)
			t.garbage = append(t.garbage, id)
		}
	}
}

func (t *referenceTable) adjustReferences(ids []ChunkID, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adjustCounts(ids, chunkCounts{referenceCount: delta})
}

// acquireChunks adds delta to the counts of all of ids, or of none if one does not exist.
func (t *referenceTable) acquireChunks(ids []ChunkID, delta chunkCounts) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		if _, found := t.counts[id]; !found {
			return fmt.Errorf("chunk %d: %w", id, ErrChunkNotFound)
		}
	}
	t.adjustCounts(ids, delta)
	return nil
}

// replaceRoot records root, whose chunks the caller has acquired, and releases the previous root's.
func (t *referenceTable) replaceRoot(name string, root Root) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adjustCounts(t.roots[name].Chunks, chunkCounts{rootCount: -1})
	if root.isEmpty() {
		delete(t.roots, name)
	} else {
		t.roots[name] = root.clone()
	}
}

func (t *referenceTable) getRoot(name string) (Root, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	root, found := t.roots[name]
	return root.clone(), found
}

// takeGarbage removes up to maxCount chunks from the deletion queue.
func (t *referenceTable) takeGarbage(maxCount int) []ChunkID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := min(maxCount, len(t.garbage))
	ids := t.garbage[:count:count]
	t.garbage = t.garbage[count:]
	return ids
}

// returnGarbage queues chunks again after their deletion failed.
func (t *referenceTable) returnGarbage(ids []ChunkID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.garbage = append(t.garbage, ids...)
}

func (r Root) isEmpty() bool { return len(r.Data) == 0 && len(r.Chunks) == 0 }

func (r Root) clone() Root { return Root{Data: slices.Clone(r.Data), Chunks: slices.Clone(r.Chunks)} }
