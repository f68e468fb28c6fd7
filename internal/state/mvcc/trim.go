package mvcc

import (
	"runtime"
	"sync"

	"github.com/zorvanne/cutover/kv"
)

// Pin keeps the history floor at or below floor until release is called.
// It returns kv.CodeCompacted if the floor is already higher. release is idempotent.
func (s *Store) Pin(floor kv.Revision) (release func(), err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.checkFloor(floor); err != nil {
		return nil, err
	}
	s.pinCounts[floor]++
	return sync.OnceFunc(func() {
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		if s.pinCounts[floor]--; s.pinCounts[floor] == 0 {
			delete(s.pinCounts, floor)
		}
	}), nil
}

// checkFloor returns kv.CodeCompacted if revision is below the history floor. Trim raises
// the floor before it frees anything, so success also validates a read that has just ended.
func (s *Store) checkFloor(revision kv.Revision) error {
	if floor := s.GetHistoryFloor(); revision < floor {
		return kv.NewCompactedError(revision, s.SkipGap(floor))
	}
	return nil
}

// Trim raises the history floor to floor, or to the lowest pin or the current revision if
// that is lower, and frees the history up to it. It excludes the writer for one key at a time.
func (s *Store) Trim(floor kv.Revision) {
	s.trimMutex.Lock()
	defer s.trimMutex.Unlock()
	floor = s.raiseFloor(floor)
	end := s.log.findPositionAfter(floor)

	s.writeMutex.Lock()
	created, open := s.allocator.takeUnregistered(), s.allocator.current
	s.writeMutex.Unlock()
	s.slabs.register(append(created, s.relocationAllocator.takeUnregistered()...))

	s.freeEvents(end)
	sparse := s.slabs.removeSparse(end, open, s.relocationAllocator.current)
	for i := range sparse {
		sparse[i].visitRetained(func(r *record) { s.relocateRecord(r, floor) })
		s.retireSlab(sparse[i])
		sparse[i] = nil
	}
}

// freeEvents clears the log before position end.
func (s *Store) freeEvents(end logPosition) {
	table := s.log.table.Load()
	var freedBytes int64
	for ; s.trimPosition < end; s.trimPosition++ {
		entry := table.getEntry(s.trimPosition)
		trimmed, previous := entry.record.Load(), entry.previous.Load()
		entry.record.Store(nil)
		entry.previous.Store(nil)
		freedBytes += getHistorySize(trimmed, previous)
		if previous != nil {
			s.slabs.markDead(previous)
		}
		if !trimmed.isLive() && s.index.find(trimmed.getKey()) == trimmed && s.updateIndex(trimmed, s.index.remove) {
			s.slabs.markDead(trimmed)
		}
	}
	s.historyBytes.Add(-freedBytes)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.log.dropChunks(end)
}

// relocateRecord replaces the store's reference to r with a copy. r is at or before floor,
// so that reference is either in the index or in the entry of the key's first event after floor.
// Both records are equal and immutable, so a concurrent reader may use either.
func (s *Store) relocateRecord(r *record, floor kv.Revision) {
	moved := s.relocationAllocator.cloneRecord(r)
	if s.index.find(r.getKey()) != r || !s.updateIndex(r, func() { s.index.replaceRecord(moved) }) {
		_, entry := s.log.findLink(s.index.find(r.getKey()), floor)
		entry.previous.Store(moved)
	}
}

// raiseFloor returns the new floor.
func (s *Store) raiseFloor(floor kv.Revision) kv.Revision {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for pinned := range s.pinCounts {
		floor = min(floor, pinned)
	}
	floor = max(s.GetHistoryFloor(), min(floor, s.GetRevision()))
	s.floor.Store(int64(floor))
	s.gaps.Store(new(s.GetGaps(floor)))
	return floor
}

// updateIndex selects the key of latest and calls update, unless the key has been written again.
// The caller's unlocked lookup has loaded the path into the cache, which shortens the critical section.
func (s *Store) updateIndex(latest *record, update func()) (updated bool) {
	s.lockAfterWriter()
	defer s.writeMutex.Unlock()
	if s.index.seek(latest.getKey()) != latest {
		return false
	}
	update()
	return true
}

// lockAfterWriter locks writeMutex, and yields first to a writer that is waiting for it.
func (s *Store) lockAfterWriter() {
	for s.writerWaiting.Load() {
		runtime.Gosched()
	}
	s.writeMutex.Lock()
}
