package mvcc

import (
	"cmp"
	"math"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

const (
	// probeLength log entries estimate how often a range is written. If at least
	// denseMatchCount of them match, scanning the log beats searching the index.
	probeLength     = 64
	denseMatchCount = 8
	// An index search gives way to a log scan after it has visited as many keys as there are
	// revisions to scan, plus spareKeyVisits, or has found maxIndexMatches changes.
	spareKeyVisits  = 64
	maxIndexMatches = 16_000
	// maxScanLength bounds the log entries that ScanChanges reads for one page.
	maxScanLength = 1 << 16
)

// Change is a 16-byte reference to one event. It stays valid after Trim, and keeps up to two slabs in memory.
type Change struct {
	record *record
	// previous is nil for a create, and otherwise the key at the revision before.
	previous *record
}

// Clone returns an equal Change that refers to no slab of the store.
func (c Change) Clone() Change {
	// The zero allocator gives each record an allocation of its own.
	var separate allocator
	clone := Change{record: separate.cloneRecord(c.record)}
	if c.previous != nil {
		clone.previous = separate.cloneRecord(c.previous)
	}
	return clone
}

// GetKey returns the key that changed.
func (c Change) GetKey() []byte { return c.record.getKey() }

// GetRevision returns the revision of the event.
func (c Change) GetRevision() kv.Revision { return c.record.modRevision }

// IsDelete reports whether the event is a delete.
func (c Change) IsDelete() bool { return !c.record.isLive() }

// GetSize returns the approximate size of GetEvent(withPrevious) in bytes.
func (c Change) GetSize(withPrevious bool) int {
	if withPrevious && c.previous != nil {
		return c.record.getSize() + c.previous.getSize()
	}
	return c.record.getSize()
}

// GetEventSize returns the kv.Event.GetSize of GetEvent(withPrevious).
func (c Change) GetEventSize(withPrevious bool) int {
	recordCount := 1
	if withPrevious && c.previous != nil {
		recordCount++
	}
	return c.GetSize(withPrevious) + recordCount*(kv.KeyValueOverheadBytes-countedHeaderSize)
}

// GetEvent returns the event. As in etcd, a put that creates its key has no Previous.
func (c Change) GetEvent(withPrevious bool) kv.Event {
	event := c.record.getEvent()
	if withPrevious && c.previous != nil {
		event.Previous = new(c.previous.getKeyValue())
	}
	return event
}

// ScanHistory returns the events of the revisions in (after, last], without Previous.
// last is through, or the first revision at which the page reaches maxBytes.
// If after is not below through, there are no events and last is after.
func (s *Store) ScanHistory(after, through kv.Revision, maxBytes int) (events []kv.Event, last kv.Revision, err error) {
	return readHistory(s, after, through, func() ([]kv.Event, kv.Revision) {
		// The first pass sizes the page, so that it is the only allocation.
		start, eventCount := s.log.findPositionAfter(after), 0
		last := s.scanLog(kv.Prefix(""), start, through, maxBytes, math.MaxInt, func(_, _ *record) { eventCount++ })
		events := make([]kv.Event, 0, eventCount)
		s.scanLog(kv.Prefix(""), start, last, math.MaxInt, math.MaxInt, func(r, _ *record) {
			events = append(events, r.getEvent())
		})
		return events, last
	})
}

// ScanChanges appends to buffer, which must be empty, the changes to keys in the revisions
// (after, last]. It pages like ScanHistory, but also ends a page after a bounded amount of work.
// For a rarely written range, the cost follows the matches and not the number of revisions.
// It returns kv.CodeCompacted if after is a cursor inside a gap.
func (s *Store) ScanChanges(
	buffer []Change, keys kv.KeyRange, after, through kv.Revision, maxBytes int,
) (changes []Change, last kv.Revision, err error) {
	if err := s.checkCursor(after); err != nil && after < through {
		return nil, after, err
	}
	return readHistory(s, after, through, func() ([]Change, kv.Revision) {
		if keys.IsSingleKey() || !s.isDense(keys, after) {
			if changes, complete := s.searchIndex(buffer, keys, after, through); complete {
				return cutPage(changes, through, maxBytes)
			}
		}
		last := s.scanLog(keys, s.log.findPositionAfter(after), through, maxBytes, maxScanLength,
			func(r, previous *record) {
				buffer = append(buffer, s.newChange(r, previous))
			})
		return buffer, last
	})
}

// readHistory calls read, and checks that (after, through] was available throughout.
func readHistory[T any](
	s *Store, after, through kv.Revision, read func() ([]T, kv.Revision),
) ([]T, kv.Revision, error) {
	if err := checkNotFuture(through, s.GetRevision()); err != nil || after >= through {
		return nil, after, err
	}
	defer s.beginRead().endRead()
	if after >= s.GetHistoryLowerBound() {
		if page, last := read(); after >= s.GetHistoryLowerBound() {
			return page, last, nil
		}
	}
	return nil, after, kv.NewCompactedError(after+1, s.SkipGap(s.GetHistoryLowerBound()+1))
}

func (s *Store) newChange(r, previous *record) Change {
	if r.createRevision == r.modRevision {
		return Change{record: r}
	}
	previous = s.log.findVersion(previous, r.modRevision-1)
	if !previous.isLive() {
		previous = nil
	}
	return Change{record: r, previous: previous}
}

// isDense reports whether keys matches a large share of the events that follow after.
func (s *Store) isDense(keys kv.KeyRange, after kv.Revision) bool {
	start := s.log.findPositionAfter(after)
	end := min(start+probeLength, s.log.getEnd())
	table := s.log.table.Load()
	matchCount := 0
	for position := max(start, table.start); position < end; position++ {
		if r := table.getEntry(position).record.Load(); r != nil && keys.Contains(r.getKey()) {
			matchCount++
		}
	}
	return matchCount*probeLength >= denseMatchCount*int(end-start)
}

// scanLog visits the changes to keys from position on. It stops after revision
// through, or after the revision that reaches maxBytes or maxEntries, and returns that revision.
func (s *Store) scanLog(
	keys kv.KeyRange, position logPosition, through kv.Revision, maxBytes, maxEntries int,
	visit func(r, previous *record),
) kv.Revision {
	end := s.log.getEnd()
	table := s.log.table.Load()
	for size, entryCount := 0, 1; position >= table.start && position < end; position, entryCount = position+1,
		entryCount+1 {
		entry := table.getEntry(position)
		r := entry.record.Load()
		if r == nil || entry.revision > through {
			break
		}
		if keys.Contains(r.getKey()) {
			visit(r, entry.previous.Load())
			size += r.getSize()
		}
		if size >= maxBytes || entryCount >= maxEntries {
			through = entry.revision
		}
	}
	return through
}

// searchIndex appends the changes to keys in (after, through], in order, by following the
// version chains of the keys that changed after after. It fails, and leaves
// nothing in the buffer, if a log scan is cheaper.
func (s *Store) searchIndex(changes []Change, keys kv.KeyRange, after, through kv.Revision) ([]Change, bool) {
	remainingKeys := min(int64(through-after), int64(s.log.getEnd()-s.log.findPositionAfter(after))) + spareKeyVisits
	complete := s.index.traverse(keys, &traversal{
		skip: func(subtree *node, _ bool) bool { return !subtree.hasChangedAfter(after) },
		visit: func(latest *record) bool {
			remainingKeys--
			for r := s.log.findVersion(latest, through); r != nil && r.modRevision > after &&
				len(changes) < maxIndexMatches; {
				previous := s.log.getPrevious(r)
				changes = append(changes, s.newChange(r, previous))
				r = previous
			}
			return remainingKeys > 0 && len(changes) < maxIndexMatches
		},
	})
	if !complete {
		clear(changes)
		return nil, false
	}
	slices.SortFunc(changes, func(a, b Change) int { return cmp.Compare(a.record.position, b.record.position) })
	return changes, true
}

// cutPage drops the revisions that follow the one at which changes reaches maxBytes.
func cutPage(changes []Change, through kv.Revision, maxBytes int) ([]Change, kv.Revision) {
	size := 0
	for i, change := range changes {
		if change.GetRevision() > through {
			clear(changes[i:])
			return changes[:i], through
		}
		size += change.record.getSize()
		if size >= maxBytes {
			through = change.GetRevision()
		}
	}
	return changes, through
}
