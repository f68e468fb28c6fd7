package state_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/dedup"
	"github.com/zorvanne/cutover/kv"
)

const maxRecordedReplyBytes = 256 << 20

// newCreateElseGet returns a write that takes no revision, while "key" exists.
func (c *testCluster) newCreateElseGet(id kv.RequestID) state.Command {
	keys, position := kv.SingleKey("key"), c.getView().Position
	return state.Command{Request: &kv.Request{
		ID: id, OldestPending: 1, Floor: position.Revision, FloorSequence: kv.ChangeSequence(position.Sequence),
		Op: kv.Op{Txn: &kv.TxnRequest{
			If:   []kv.Compare{{Keys: keys, Field: kv.FieldVersion}},
			Then: []kv.Op{{Put: &kv.PutRequest{Key: keys.Key}}}, Else: []kv.Op{{Range: &kv.RangeRequest{Keys: keys}}},
		}},
	}}
}

func (c *testCluster) measureReplies() (writerCount, replyBytes int) {
	image := c.Capture()
	defer image.Release()
	for chunk := (&replication.SeedChunk{Next: replication.SeedCursor{Section: state.SectionWriters}}); !chunk.Last; {
		var err error
		chunk, err = image.ReadChunk(chunk.Next)
		requireEqual(c.t, "the error of ReadChunk", err, nil)
		writerCount += len(chunk.Chunk.Writers)
		for index := range chunk.Chunk.Replies {
			replyBytes += dedup.GetReplySize(&chunk.Chunk.Replies[index])
		}
	}
	return writerCount, replyBytes
}

func TestRecordedRepliesStayWithinTheirBudget(t *testing.T) {
	for name, test := range map[string]struct {
		writeCount, valueBytes int
		getID                  func(index int) kv.RequestID
	}{
		"one write for each writer": {300, 1 << 20, func(index int) kv.RequestID {
			return kv.RequestID{Writer: kv.WriterID(100 + index), Sequence: 1}
		}},
		"no acknowledgement": {300, 1 << 20, func(index int) kv.RequestID {
			return kv.RequestID{Writer: 100, Sequence: kv.RequestSequence(1 + index)}
		}},
		"small replies": {280_000, 720, func(index int) kv.RequestID {
			return kv.RequestID{Writer: 100, Sequence: kv.RequestSequence(1 + index)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLargeSite(t, 1<<30)
			bystander := s.newPut("key", string(make([]byte, test.valueBytes)))
			expected := s.source.requireApply(bystander).Response.Revision
			first := s.source.newCreateElseGet(test.getID(0))
			var last state.Command
			for index := range test.writeCount {
				last = s.source.newCreateElseGet(test.getID(index))
				s.source.requireApply(last)
			}
			_, replyBytes := s.source.measureReplies()
			requireAtMost(t, "the size of the recorded replies", replyBytes, maxRecordedReplyBytes)

			// A second execution would now create the key.
			s.source.requireApply(s.newDeleteAll(false))
			s.source.restart()
			requireCode(t, s.source.Apply(&first), kv.CodeUnknownOutcome)
			requireEqual(t, "whether the last write is repeated as failed",
				s.source.requireApply(last).Response.Result.Txn.Succeeded, false)
			requireEqual(t, "the revision in a bystander's reply", s.source.requireApply(bystander).Response.Revision,
				expected)
			requireEqual(t, "the key count", s.source.getView().Keys.GetStats().KeyCount, 0)
			s.source.requireApply(s.source.newCreateElseGet(kv.RequestID{Writer: 99, Sequence: 1}))
		})
	}
}

func TestWritersAreEvictedWithoutRevisionsAndLockNobodyOut(t *testing.T) {
	const maxWriterCount = 200_000
	s := newLargeSite(t, 1<<30)
	s.source.requireApply(s.newPut("key", "value"))
	first := s.source.newCreateElseGet(kv.RequestID{Writer: 100, Sequence: 1})
	s.source.requireApply(first)
	for index := range maxWriterCount + 1000 {
		s.source.requireApply(s.source.newCreateElseGet(kv.RequestID{Writer: kv.WriterID(101 + index), Sequence: 1}))
	}
	writerCount, _ := s.source.measureReplies()
	requireAtMost(t, "the writer count", writerCount, maxWriterCount+1)

	s.transition(s.source, replication.Promote, s.target, replication.ModeSync)
	s.mirrorEncoded()
	s.target.restart()
	requireCode(t, s.target.Apply(&first), kv.CodeUnknownOutcome)
	s.target.requireApply(s.target.newCreateElseGet(kv.RequestID{Writer: 99, Sequence: 1}))
}
