package dedup

import (
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// minListCapacity is the capacity that a replyList keeps however short it becomes, unless it is empty.
const minListCapacity = 32

// replyList holds replies of one writer in the order of their IDs. Writes arrive and are acknowledged nearly in that
// order, so an insertion is near the end and a removal near the start. The zero value is empty.
type replyList struct {
	// buffer[:start] is unused.
	buffer []storedReply
	start  int
	// generation is Table.generation at the last change. A Snapshot may share buffer if that has risen since.
	generation uint64
}

func (l *replyList) getReplies() []storedReply { return l.buffer[l.start:] }

// findReply returns the index in getReplies that the reply to sequence has, or would have.
func (l *replyList) findReply(sequence kv.RequestSequence) (index int, found bool) {
	replies := l.getReplies()
	if len(replies) == 0 || replies[len(replies)-1].id.Sequence < sequence {
		return len(replies), false
	}
	return slices.BinarySearchFunc(replies, sequence, func(stored storedReply, sequence kv.RequestSequence) int {
		return cmp.Compare(stored.id.Sequence, sequence)
	})
}

// unshareBuffer precedes each change.
func (l *replyList) unshareBuffer(generation uint64) {
	if l.generation != generation {
		*l = replyList{buffer: slices.Clone(l.getReplies()), generation: generation}
	}
}

func (l *replyList) insertReply(stored storedReply, generation uint64) {
	l.unshareBuffer(generation)
	if len(l.buffer) == cap(l.buffer) && l.start >= len(l.buffer)/2 {
		l.buffer, l.start = slices.Delete(l.buffer, 0, l.start), 0
	}
	index, _ := l.findReply(stored.id.Sequence)
	l.buffer = slices.Insert(l.buffer, l.start+index, stored)
}

// removeReply removes and returns the reply at index of getReplies.
func (l *replyList) removeReply(index int, generation uint64) storedReply {
	l.unshareBuffer(generation)
	replies := l.getReplies()
	removed := replies[index]
	copy(replies[1:], replies[:index])
	replies[0] = storedReply{}
	l.start++
	// The budgets count only the replies, so the buffer must shrink with them.
	if count := len(replies) - 1; count == 0 || cap(l.buffer) > max(minListCapacity, 8*count) {
		l.buffer, l.start = append([]storedReply(nil), l.getReplies()...), 0
	}
	return removed
}
