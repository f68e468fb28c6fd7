package mvcc

import (
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/zorvanne/cutover/kv"
)

// logPosition numbers the events that one Store has recorded.
type logPosition int64

const (
	chunkLength = 1024
	// firstPosition leaves chunk 0 absent, so position 0 never has an entry.
	firstPosition logPosition = chunkLength
)

// logEntry is one event, and one link in the version chain of its key.
// Trim clears the slots and relocates previous; the other fields are immutable.
type logEntry struct {
	record recordSlot
	// previous is the record that this one replaced in the index, if any.
	previous recordSlot
	revision kv.Revision
	// historyBefore is eventLog.historyTotal before this event.
	historyBefore int64
	// ordinal counts the versions in the chain. The entry skipDistance positions
	// earlier is the version ordinal&(ordinal-1), as in a Fenwick tree, which makes
	// a search of n versions O(log² n). A skipDistance of 0 means no link.
	ordinal      uint32
	skipDistance uint32
}

// chunkTable is an immutable view of the log's chunks.
type chunkTable struct {
	start  logPosition
	chunks []*[chunkLength]logEntry
}

// getEntry returns nil if the chunk of position has been dropped.
func (t *chunkTable) getEntry(position logPosition) *logEntry {
	if position < t.start {
		return nil
	}
	offset := uint64(position - t.start)
	return &t.chunks[offset/chunkLength][offset%chunkLength]
}

// eventLog holds the events after the history lower bound, in order. Readers take no
// lock; one that Trim overtakes finds nil records and must check the lower bound.
type eventLog struct {
	table atomic.Pointer[chunkTable]
	end   atomic.Int64
	// historyTotal sums getHistorySize over every event, trimmed or not. Only the writer changes it.
	historyTotal int64
}

func (l *eventLog) initialize() {
	l.table.Store(&chunkTable{start: firstPosition})
	l.end.Store(int64(firstPosition))
}

func (l *eventLog) getEnd() logPosition { return logPosition(l.end.Load()) }

func (l *eventLog) getEntry(position logPosition) *logEntry {
	return l.table.Load().getEntry(position)
}

// append adds added, whose position must be getEnd. The caller holds the write lock.
func (l *eventLog) append(added, previous *record) {
	table := l.table.Load()
	if added.position%chunkLength == 0 {
		table = &chunkTable{start: table.start, chunks: append(table.chunks, new([chunkLength]logEntry))}
		l.table.Store(table)
	}
	entry := table.getEntry(added.position)
	entry.record.Store(added)
	entry.revision, entry.historyBefore = added.modRevision, l.historyTotal
	l.historyTotal += getHistorySize(added, previous)
	if previous != nil {
		entry.previous.Store(previous)
		entry.ordinal, entry.skipDistance = computeSkipLink(table, added.position, previous.position)
	}
	l.end.Add(1)
}

func computeSkipLink(table *chunkTable, position, previous logPosition) (ordinal, distance uint32) {
	target, entry := previous, table.getEntry(previous)
	if entry == nil {
		return 0, 0
	}
	ordinal = entry.ordinal + 1
	for range bits.TrailingZeros32(ordinal) {
		if entry == nil || entry.skipDistance == 0 {
			return ordinal, 0
		}
		target -= logPosition(entry.skipDistance)
		entry = table.getEntry(target)
	}
	if position-target > math.MaxUint32 {
		return ordinal, 0
	}
	return ordinal, uint32(position - target)
}

// dropChunks releases the chunks that end at or before position. The caller holds the write lock.
func (l *eventLog) dropChunks(position logPosition) {
	table := l.table.Load()
	if count := (position - table.start) / chunkLength; count > 0 {
		l.table.Store(&chunkTable{start: table.start + count*chunkLength, chunks: slices.Clone(table.chunks[count:])})
	}
}

// findPositionAfter returns the position of the first event after revision, or the end.
func (l *eventLog) findPositionAfter(revision kv.Revision) logPosition {
	end := l.getEnd()
	table := l.table.Load()
	if end <= table.start {
		return end
	}
	// Unless a gap follows, every later revision has at least one event, which bounds the position from above.
	newerRevisions := max(0, table.getEntry(end-1).revision-revision)
	if bound := max(table.start, end-logPosition(newerRevisions)); bound < end &&
		table.getEntry(bound).revision > revision {
		end = bound
	}
	if end == table.start || table.getEntry(end-1).revision <= revision {
		return end
	}
	return table.start + logPosition(sort.Search(int(end-table.start), func(offset int) bool {
		return table.getEntry(table.start+logPosition(offset)).revision > revision
	}))
}

// getPrevious returns the record that r replaced, or nil.
func (l *eventLog) getPrevious(r *record) *record {
	if entry := l.getEntry(r.position); entry != nil {
		return entry.previous.Load()
	}
	return nil
}

// findVersion returns the last record at or before revision in the chain that
// ends with latest. The result may be a tombstone or nil.
func (l *eventLog) findVersion(latest *record, revision kv.Revision) *record {
	version, _ := l.findLink(latest, revision)
	return version
}

// findLink is findVersion, and also returns the entry that replaced the version, or nil.
func (l *eventLog) findLink(latest *record, revision kv.Revision) (version *record, entry *logEntry) {
	for latest != nil && latest.modRevision > revision {
		table := l.table.Load()
		position := latest.position
		entry = table.getEntry(position)
		if entry == nil {
			return nil, nil
		}
		for entry.skipDistance != 0 {
			position -= logPosition(entry.skipDistance)
			target := table.getEntry(position)
			if target == nil || target.revision <= revision {
				break
			}
			entry = target
		}
		latest = entry.previous.Load()
	}
	return latest, entry
}
