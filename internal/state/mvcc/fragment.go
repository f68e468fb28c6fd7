package mvcc

import "github.com/zorvanne/cutover/kv"

// HistoryCursor is a point between two events.
type HistoryCursor struct {
	// Revision is the last revision that was read whole, and EventCount counts the events read since.
	Revision   kv.Revision
	EventCount int64
}

// ScanEvents returns the events from cursor through revision through, without Previous. A page ends with
// the event that reaches maxBytes, even inside a revision. After the last page, next.Revision is through.
func (s *Store) ScanEvents(
	cursor HistoryCursor, through kv.Revision, maxBytes int,
) (events []kv.Event, next HistoryCursor, err error) {
	events, next.Revision, err = readHistory(s, cursor.Revision, through, func() ([]kv.Event, kv.Revision) {
		end := s.log.findPositionAfter(through)
		start := s.log.findPositionAfter(cursor.Revision)
		start += min(logPosition(cursor.EventCount), max(0, end-start))
		table, position := s.log.table.Load(), start
		// The first pass sizes the page, so that it is the only allocation.
		for size := 0; position >= table.start && position < end && size < max(1, maxBytes); position++ {
			r := table.getEntry(position).record.Load()
			if r == nil {
				return nil, 0
			}
			size += r.getSize()
		}
		page := make([]kv.Event, position-start)
		for index := range page {
			if r := table.getEntry(start + logPosition(index)).record.Load(); r != nil {
				page[index] = r.getEvent()
			}
		}
		if position == end || position < table.start {
			return page, through
		}
		last := table.getEntry(position).revision - 1
		next.EventCount = int64(position - s.log.findPositionAfter(last))
		return page, last
	})
	return events, next, err
}
