package state_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

func TestBatchedWritesAreDeduplicatedOneByOneAndRefusedTogether(t *testing.T) {
	s := newTestSite(t)
	first, second, third := s.newPut("a", "1"), s.newPut("b", "2"), s.newPut("c", "3")
	revision := s.source.requireApply(first).Response.Revision
	failing := s.newWrite(kv.Request{Revoke: &kv.RevokeRequest{ID: leaseID}})
	batch := state.Command{
		Writes: []*kv.Request{second.Request, first.Request, failing.Request, second.Request, third.Request},
	}
	result := s.source.requireApply(batch)
	for index, expected := range map[int]kv.Revision{0: revision + 1, 1: revision, 3: revision + 1, 4: revision + 2} {
		requireEqual(t, "the revision of a batched write", result.Writes.Results[index].Response.Revision, expected)
	}
	requireEqual(t, "the code of the failed write", result.Writes.Results[2].Error.Code, kv.CodeLeaseNotFound)
	requireEqual(t, "the sequence whose release the batch awaits", result.Sequence,
		s.source.getView().Position.Sequence)

	s.promote()
	requireCode(t, s.source.Apply(&batch), kv.CodeRefused)
	requireEqual(t, "the revision of a lone retry on the other cluster", s.target.requireApply(third).Response.Revision,
		revision+2)
}
