package mvcc

import "github.com/zorvanne/cutover/kv"

const (
	// LargeRevisionLength is about the number of changes from which a revision is large.
	LargeRevisionLength = 4096
	// One of samplingInterval changes is examined to find such a revision.
	samplingInterval = 509
)

// HasLargeRevision estimates whether the next page of ScanChanges can hold a large revision of changes to keys.
func (s *Store) HasLargeRevision(keys kv.KeyRange, after, through kv.Revision) bool {
	defer s.beginRead().endRead()
	start, end := s.log.findPositionAfter(after), s.log.getEnd()
	table := s.log.table.Load()
	start = min(max(start, table.start), end)
	return SampleLargeRevision(int(end-start), through, func(index int) (kv.Revision, bool) {
		entry := table.getEntry(start + logPosition(index))
		r := entry.record.Load()
		return entry.revision, r != nil && keys.Contains(r.getKey())
	})
}

// SampleLargeRevision is HasLargeRevision for any changeCount changes in revision order.
func SampleLargeRevision(
	changeCount int, through kv.Revision, examineChange func(index int) (revision kv.Revision, isMatch bool),
) bool {
	if changeCount < LargeRevisionLength {
		return false
	}
	var current kv.Revision
	for index, matchCount := 0, 0; index < changeCount; index += samplingInterval {
		revision, isMatch := examineChange(index)
		if revision != current {
			if revision > through || index >= maxScanLength+samplingInterval {
				return false
			}
			current, matchCount = revision, 0
		}
		if isMatch {
			matchCount++
		}
		if matchCount == LargeRevisionLength/samplingInterval {
			return true
		}
	}
	return false
}
