package mvcc

import (
	"runtime"
	"slices"
	"sync"

	"github.com/zorvanne/cutover/kv"
)

// Pin keeps the history lower bound at or below lowerBound until release is called.
// It returns kv.CodeCompacted if the lower bound is already higher. release is idempotent.
func (s *Store) Pin(lowerBound kv.Revision) (release func(), err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.checkLowerBound(lowerBound); err != nil {
		return nil, err
	}
	s.pinCounts[lowerBound]++
	return sync.OnceFunc(func() {
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		s.pinCounts[lowerBound]--
		if s.pinCounts[lowerBound] == 0 {
			delete(s.pinCounts, lowerBound)
		}
	}), nil
}

// checkLowerBound returns kv.CodeCompacted if revision is below the history lower bound. Trim raises
// the lower bound before it frees anything, so success also validates a read that has just ended.
func (s *Store) checkLowerBound(revision kv.Revision) error {
	if lowerBound := s.GetHistoryLowerBound(); revision < lowerBound {
		return kv.NewCompactedError(revision, s.SkipGap(lowerBound))
	}
	return nil
}

// Trim raises the history lower bound to lowerBound, or to the lowest pin or the current revision if
// that is lower, and frees the history up to it. It excludes the writer for one key at a time.
func (s *Store) Trim(lowerBound kv.Revision) { s.TrimWithPauses(lowerBound, func() {}) }

// TrimWithPauses is Trim, and calls pause after every PrefetchLength records. pause delays only another Trim.
func (s *Store) TrimWithPauses(lowerBound kv.Revision, pause func()) {
	s.trimMutex.Lock()
	defer s.trimMutex.Unlock()
	lowerBound = s.raiseLowerBound(lowerBound)
	end := s.log.findPositionAfter(lowerBound)

	s.writeMutex.Lock()
	created, open := s.allocator.takeUnregistered(), s.allocator.current
	s.writeMutex.Unlock()
	s.slabs.register(append(created, s.relocationAllocator.takeUnregistered()...))

	s.freeEvents(end, pause)
	sparse := s.slabs.removeSparse(end, open, s.relocationAllocator.current)
	var retained []*record
	for i := range sparse {
		retained = retained[:0]
		sparse[i].visitRetained(func(r *record) { retained = append(retained, r) })
		for records := range slices.Chunk(retained, PrefetchLength) {
			s.relocateRecords(records, lowerBound)
			pause()
		}
		s.retireSlab(sparse[i])
		sparse[i] = nil
	}
}

// freeEvents clears the log before position end.
func (s *Store) freeEvents(end logPosition, pause func()) {
	table := s.log.table.Load()
	var freedBytes int64
	for ; s.trimPosition < end; s.trimPosition++ {
		if s.trimPosition%PrefetchLength == 0 {
			pause()
			prefetchEntries(table, s.trimPosition, min(s.trimPosition+PrefetchLength, end))
		}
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

// relocateRecords replaces the store's reference to each of records with a copy. A record is at or before lowerBound,
// so that reference is either in the index or in the entry of the key's first event after lowerBound.
// Both records are equal and immutable, so a concurrent reader may use either.
func (s *Store) relocateRecords(records []*record, lowerBound kv.Revision) {
	var keys [PrefetchLength][]byte
	for index, r := range records {
		keys[index] = r.getKey()
	}
	s.Prefetch(keys[:len(records)])
	for _, r := range records {
		moved := s.relocationAllocator.cloneRecord(r)
		if !s.updateIndex(r, func() { s.index.replaceRecord(moved) }) {
			_, entry := s.log.findLink(s.index.find(r.getKey()), lowerBound)
			entry.previous.Store(moved)
		}
	}
}

// raiseLowerBound returns the new lower bound.
func (s *Store) raiseLowerBound(lowerBound kv.Revision) kv.Revision {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for pinned := range s.pinCounts {
		lowerBound = min(lowerBound, pinned)
	}
	lowerBound = max(s.GetHistoryLowerBound(), min(lowerBound, s.GetRevision()))
	s.lowerBound.Store(int64(lowerBound))
	s.gaps.Store(new(s.GetGaps(lowerBound)))
	return lowerBound
}

// updateIndex selects the key of latest and calls update, unless the key has been written again.
// The caller has loaded the path into the cache, which shortens the critical section.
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
