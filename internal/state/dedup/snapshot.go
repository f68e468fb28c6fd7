package dedup

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zorvanne/cutover/internal/replication"
)

// Snapshot is a table's writers and replies at one moment, in ID order. It is safe for concurrent use.
type Snapshot struct {
	getSorted func() ([]replication.Writer, []storedReply)
}

// Capture returns a snapshot, whose first reader does the work.
func (t *Table) Capture() Snapshot {
	records, count := t.writers.Capture(), t.writers.GetCount()
	t.generation++
	return Snapshot{getSorted: sync.OnceValues(func() ([]replication.Writer, []storedReply) {
		writers := make([]replication.Writer, 0, count)
		replies := make([]storedReply, 0, count)
		for record := range records {
			writers = append(writers, record.Writer)
			replies = record.appendReplies(replies)
		}
		slices.SortFunc(writers, func(a, b replication.Writer) int { return cmp.Compare(a.ID, b.ID) })
		slices.SortFunc(replies, compareReplies)
		return writers, replies
	})}
}

// ListWriters returns the writers. The caller must not modify them.
func (s Snapshot) ListWriters() []replication.Writer {
	writers, _ := s.getSorted()
	return writers
}

// GetReplyPage returns about maxBytes of replies, skipping the first offset.
func (s Snapshot) GetReplyPage(offset, maxBytes int) []replication.Reply {
	var page []replication.Reply
	_, replies := s.getSorted()
	for ; offset < len(replies) && maxBytes > 0; offset++ {
		page = append(page, replication.Reply{})
		replies[offset].decodeInto(&page[len(page)-1])
		maxBytes -= max(replies[offset].size, replies[offset].cost)
	}
	return page
}
