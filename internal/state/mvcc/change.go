package mvcc

import "github.com/zorvanne/cutover/kv"

// NewChange returns a copy of event that belongs to no store.
func NewChange(event kv.Event) Change {
	var separate allocator
	if event.Type == kv.EventDelete {
		event.KV.Version = tombstoneVersion
	}
	change := Change{record: separate.newRecord(&event.KV, 0)}
	if event.Previous != nil {
		change.previous = separate.newRecord(event.Previous, 0)
	}
	return change
}
