package dedup

import (
	"cmp"

	"github.com/tidwall/btree"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Small and large replies have separate budgets, so that a few large ones cannot displace everyone's small ones.
// Replicas evict by these values as they apply the log, so changing one needs a new command version.
const (
	maxSmallReplyBytes = 1 << 10
	smallBudgetBytes   = 48 << 20
	largeBudgetBytes   = maxReplyBytes - smallBudgetBytes - maxWriterCount*maxExemptReplyBytes
	// A reply of at most maxExemptReplyBytes to its writer's oldest pending write is in no budget, which
	// spares the usual write an index update. A writer has at most one, so maxWriterCount bounds them.
	maxExemptReplyBytes = 256
)

// The index of the small replies is built when they reach 1/buildIndexDivisor of their budget, and dropped below
// 1/dropIndexDivisor. It affects no result. See journal/apply-goroutine.md.
const buildIndexDivisor, dropIndexDivisor = 4, 16

// replyBudget orders one class of replies by the sequence of the change that recorded them.
type replyBudget struct {
	// byAge may be nil while usedBytes is far below limitBytes.
	byAge                 *btree.BTreeG[ageEntry]
	usedBytes, limitBytes int
}

type ageEntry struct {
	sequence replication.Sequence
	id       kv.RequestID
}

func newAgeIndex() *btree.BTreeG[ageEntry] {
	isOlder := func(a, b ageEntry) bool {
		if a.sequence != b.sequence {
			return a.sequence < b.sequence
		}
		return cmp.Or(cmp.Compare(a.id.Writer, b.id.Writer), cmp.Compare(a.id.Sequence, b.id.Sequence)) < 0
	}
	return btree.NewBTreeGOptions(isOlder, btree.Options{NoLocks: true})
}

func (t *Table) getBudget(stored storedReply) *replyBudget {
	if stored.cost > maxSmallReplyBytes {
		return &t.large
	}
	return &t.small
}

// chargeReply and refundReply account for a reply that has entered or left the table.
func (t *Table) chargeReply(stored storedReply) {
	t.replyBytes += stored.size
	if stored.cost == 0 {
		return
	}
	budget := t.getBudget(stored)
	budget.usedBytes += stored.cost
	if budget.byAge != nil {
		budget.byAge.Set(ageEntry{stored.sequence, stored.id})
	} else if budget.usedBytes > budget.limitBytes/buildIndexDivisor {
		t.buildAgeIndex(budget)
	}
}

func (t *Table) refundReply(stored storedReply) {
	t.replyBytes -= stored.size
	if stored.cost == 0 {
		return
	}
	budget := t.getBudget(stored)
	budget.usedBytes -= stored.cost
	// One large reply could take its budget from one threshold to the other.
	if budget == &t.small && budget.usedBytes < budget.limitBytes/dropIndexDivisor {
		budget.byAge = nil
	} else if budget.byAge != nil {
		budget.byAge.Delete(ageEntry{stored.sequence, stored.id})
	}
}

func (t *Table) buildAgeIndex(budget *replyBudget) {
	budget.byAge = newAgeIndex()
	var replies []storedReply
	for writer := range t.writers.GetValues() {
		replies = writer.appendReplies(replies[:0])
		for _, stored := range replies {
			if stored.cost > 0 && t.getBudget(stored) == budget {
				budget.byAge.Set(ageEntry{stored.sequence, stored.id})
			}
		}
	}
}

// enforceBudgets discards the oldest replies until both classes fit. It leaves the horizon alone, so it refuses no new
// writer. A large reply gives way to a small error, and a small one to its writer's DiscardedThrough.
func (t *Table) enforceBudgets() {
	for t.large.usedBytes > t.large.limitBytes {
		oldest, _ := t.large.byAge.Min()
		t.addReply(t.removeReply(oldest.id),
			&replication.Reply{ID: oldest.id, Error: newDiscardedError(oldest.id), Sequence: oldest.sequence})
	}
	for t.small.usedBytes > t.small.limitBytes {
		oldest, _ := t.small.byAge.Min()
		writer := t.removeReply(oldest.id)
		writer.DiscardedThrough = max(writer.DiscardedThrough, oldest.id.Sequence)
	}
}

// removeReply returns the record of the reply's writer.
func (t *Table) removeReply(id kv.RequestID) *writerRecord {
	writer := t.getOrAddWriter(id.Writer)
	stored := writer.latestReply
	if stored.id == id && stored.encoded != nil {
		writer.latestReply = storedReply{}
	} else {
		index, _ := writer.earlierReplies.findReply(id.Sequence)
		stored = writer.earlierReplies.removeReply(index, t.generation)
	}
	t.refundReply(stored)
	return writer
}

func newDiscardedError(id kv.RequestID) *kv.Error {
	return kv.NewError(kv.CodeUnknownOutcome, "the reply to write %d of writer %d was discarded to bound memory",
		id.Sequence, id.Writer)
}
