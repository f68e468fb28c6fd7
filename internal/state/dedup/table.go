// Package dedup records the reply to each write, so that a retry is answered and not executed.
//
// A writer needs no registration. When a writer's record is evicted, the horizon rises to the position of
// its last write. A request that was executed carries a minimum revision before that position, so any other is new.
// That minimum has a sequence as well as a revision, because a write whose compare fails takes no revision.
package dedup

import (
	"github.com/tidwall/btree"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/pagedmap"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxWriterCount starts the eviction of the least recently active writers.
	maxWriterCount = 200_000
	// maxReplyBytes bounds all replies.
	maxReplyBytes = 256 << 20
	// minEvictionAge is the age below which release v0.1.0 evicted no writer.
	minEvictionAge kv.Revision = 100_000
	// maxPendingSpan bounds the replies that one writer can keep.
	maxPendingSpan kv.RequestSequence = 1 << 20
)

// Table holds writers and their replies. It is not safe for concurrent use.
type Table struct {
	writers pagedmap.Map[kv.WriterID, writerRecord]
	// byActivity has an entry for each writer, at or before its last write. An entry moves only when it is next to be
	// evicted.
	byActivity *btree.Map[replication.Sequence, kv.WriterID]
	// generation counts the calls of Capture.
	generation uint64
	// replyBytes sums GetReplySize.
	replyBytes   int
	small, large replyBudget
	// horizon has Sequence 0 if that is unknown.
	horizon replication.Position
}

type writerRecord struct {
	replication.Writer
	latestReply storedReply
	// earlierReplies is empty for a writer with one write at a time.
	earlierReplies replyList
	// highestSequence is at least that of every stored reply, so a higher one needs no search.
	highestSequence kv.RequestSequence
}

// appendReplies appends all replies of w, in no particular order.
func (w *writerRecord) appendReplies(replies []storedReply) []storedReply {
	replies = append(replies, w.earlierReplies.getReplies()...)
	if w.latestReply.encoded != nil {
		replies = append(replies, w.latestReply)
	}
	return replies
}

// NewTable returns an empty table with the given eviction horizon.
func NewTable(horizon replication.Position) *Table {
	return &Table{
		byActivity: new(btree.Map[replication.Sequence, kv.WriterID]),
		small:      replyBudget{limitBytes: smallBudgetBytes},
		large:      replyBudget{limitBytes: largeBudgetBytes, byAge: newAgeIndex()},
		horizon:    horizon,
	}
}

// GetHorizon returns the last position at which an evicted writer wrote.
func (t *Table) GetHorizon() replication.Position { return t.horizon }

// Prefetch brings the records of writers into the cache.
func (t *Table) Prefetch(writers []kv.WriterID) { t.writers.Prefetch(writers) }

// Lookup returns the recorded reply to request, or nil if request is certainly
// new, or an error if it must not be executed.
func (t *Table) Lookup(request *kv.Request) (*replication.Reply, *kv.Error) {
	id := request.ID
	writer := t.getWriter(id.Writer)
	stored := writer.latestReply
	if stored.id != id && id.Sequence <= writer.highestSequence {
		if index, found := writer.earlierReplies.findReply(id.Sequence); found {
			stored = writer.earlierReplies.getReplies()[index]
		}
	}
	if stored.id == id && stored.encoded != nil {
		reply := &replication.Reply{}
		stored.decodeInto(reply)
		return reply, nil
	}
	switch {
	case id.Sequence < writer.OldestPending:
		return nil, kv.NewError(kv.CodeUnknownOutcome,
			"the reply to write %d of writer %d was discarded; its oldest pending write is %d", id.Sequence, id.Writer,
			writer.OldestPending)
	case id.Sequence <= writer.DiscardedThrough && writer.DiscardedThrough > 0:
		return nil, newDiscardedError(id)
	case writer.mayHaveForgotten(request):
		return nil, kv.NewError(kv.CodeUnknownOutcome,
			"write %d of writer %d dates from revision %d, and replies up to revision %d were evicted", id.Sequence,
			id.Writer, request.Floor, writer.Horizon)
	case id.Sequence < request.OldestPending || id.Sequence-request.OldestPending > maxPendingSpan:
		return nil, kv.NewError(kv.CodeLimitExceeded,
			"write sequence %d must be within %d after the oldest pending sequence %d", id.Sequence, maxPendingSpan,
			request.OldestPending)
	}
	return nil, nil
}

// mayHaveForgotten reports whether request may have been executed under an earlier record of w, which was evicted.
func (w *writerRecord) mayHaveForgotten(request *kv.Request) bool {
	if w.Horizon == 0 || request.Floor != w.Horizon {
		return request.Floor < w.Horizon
	}
	return w.HorizonSequence == 0 || replication.Sequence(request.FloorSequence) < w.HorizonSequence
}

// getWriter returns the record of id, or the one that its first write starts from.
func (t *Table) getWriter(id kv.WriterID) writerRecord {
	writer, found := t.writers.Get(id)
	if !found {
		writer.Writer = t.newWriter(id)
	}
	return writer
}

// getOrAddWriter returns the record of id for the caller to modify.
func (t *Table) getOrAddWriter(id kv.WriterID) *writerRecord {
	writer, found := t.writers.GetOrAdd(id)
	if !found {
		writer.Writer = t.newWriter(id)
	}
	return writer
}

func (t *Table) newWriter(id kv.WriterID) replication.Writer {
	return replication.Writer{ID: id, Horizon: t.horizon.Revision, HorizonSequence: t.horizon.Sequence}
}

// Record stores the reply of the write at position and discards the replies that it acknowledges.
// Unless release v0.1.0 made reply, it also discards the oldest of those beyond the budget.
func (t *Table) Record(reply *replication.Reply, position replication.Position) {
	writer := t.getOrAddWriter(reply.ID.Writer)
	if writer.LastWrite.Sequence == 0 {
		t.byActivity.Set(position.Sequence, writer.ID)
	}
	if reply.OldestPending > writer.OldestPending {
		writer.OldestPending = reply.OldestPending
		t.deleteReplies(writer, writer.OldestPending-1)
	}
	writer.LastWrite = position
	t.addReply(writer, reply)
	if reply.Sequence != 0 {
		t.enforceBudgets()
	}
}

// PutWriter adds the record of a writer that the table does not have.
func (t *Table) PutWriter(writer replication.Writer) {
	t.writers.Set(writer.ID, writerRecord{Writer: writer})
	t.byActivity.Set(writer.LastWrite.Sequence, writer.ID)
}

// PutReply adds a copy of reply, after PutWriter has added its writer.
func (t *Table) PutReply(reply *replication.Reply) {
	t.addReply(t.getOrAddWriter(reply.ID.Writer), reply)
}

// addReply makes reply the latest of writer.
func (t *Table) addReply(writer *writerRecord, reply *replication.Reply) {
	if writer.latestReply.encoded != nil {
		writer.earlierReplies.insertReply(writer.latestReply, t.generation)
	}
	writer.latestReply, writer.highestSequence = encodeReply(reply), max(writer.highestSequence, reply.ID.Sequence)
	t.chargeReply(writer.latestReply)
}

func (t *Table) deleteReplies(writer *writerRecord, through kv.RequestSequence) {
	if writer.latestReply.encoded != nil && writer.latestReply.id.Sequence <= through {
		t.refundReply(writer.latestReply)
		writer.latestReply = storedReply{}
	}
	earlier := &writer.earlierReplies
	for len(earlier.getReplies()) > 0 && earlier.getReplies()[0].id.Sequence <= through {
		t.refundReply(earlier.removeReply(0, t.generation))
	}
}

// findLeastActive returns the writer whose last write is the oldest, and leaves its entry first in byActivity.
func (t *Table) findLeastActive() (writerRecord, bool) {
	for {
		sequence, id, found := t.byActivity.Min()
		writer, _ := t.writers.Get(id)
		if !found || writer.LastWrite.Sequence == sequence {
			return writer, found
		}
		t.byActivity.PopMin()
		t.byActivity.Set(writer.LastWrite.Sequence, id)
	}
}

// GetEvictionCutoff returns the argument for Evict, or 0 if the table is within its limit of writers.
// The writer that it selects has been idle for at least maxWriterCount changes.
func (t *Table) GetEvictionCutoff() replication.Sequence {
	if t.writers.GetCount() <= maxWriterCount {
		return 0
	}
	oldest, _ := t.findLeastActive()
	return oldest.LastWrite.Sequence + 1
}

// GetUnversionedEvictionCutoff is GetEvictionCutoff by the rule of release v0.1.0, at revision.
func (t *Table) GetUnversionedEvictionCutoff(revision kv.Revision) replication.Sequence {
	if t.writers.GetCount() <= maxWriterCount && t.replyBytes <= maxReplyBytes {
		return 0
	}
	oldest, _ := t.findLeastActive()
	if oldest.LastWrite.Revision+minEvictionAge > revision {
		return 0
	}
	return oldest.LastWrite.Sequence + 1
}

// Evict discards the writers whose last write precedes before. An eviction that release v0.1.0 decided
// leaves the horizon's sequence unknown, as it is in a checkpoint of that release.
func (t *Table) Evict(before replication.Sequence, isUnversioned bool) {
	for {
		writer, found := t.findLeastActive()
		if !found || writer.LastWrite.Sequence >= before {
			return
		}
		t.byActivity.PopMin()
		t.writers.Delete(writer.ID)
		t.deleteReplies(&writer, ^kv.RequestSequence(0))
		if writer.LastWrite.Revision >= t.horizon.Revision {
			t.horizon = writer.LastWrite
		}
		if isUnversioned {
			t.horizon.Sequence = 0
		}
	}
}
