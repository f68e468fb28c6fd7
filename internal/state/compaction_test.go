package state_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

func TestAutomaticCompactionKeepsWhatTheStandbyNeeds(t *testing.T) {
	s := newLargeSite(t, 1<<30)
	acknowledged := s.source.requireApply(s.newPut("key", "1")).Response.Revision
	s.mirrorEncoded()
	head := s.source.requireApply(s.newPut("key", "2")).Response.Revision
	s.source.requireApply(state.Command{Compact: head})
	requireEqual(t, "the compaction ahead of the standby", s.source.getView().GetCompaction(), acknowledged)
	requireCode(t, s.target.Apply(&state.Command{Compact: acknowledged}), kv.CodeRefused)
	s.mirrorEncoded()
	s.source.requireApply(state.Command{Compact: head + 100})
	s.source.requireApply(state.Command{Compact: acknowledged})
	s.mirrorEncoded()
	requireEqual(t, "the target's compaction", s.target.getView().GetCompaction(), head)
	requireEqual(t, "the target's size", s.target.getView().DatabaseBytes, s.source.getView().DatabaseBytes)
}

func TestNodeLimitOnRetentionBreaksTheLink(t *testing.T) {
	s := newLargeSite(t, 1<<30)
	for _, expected := range []replication.LinkState{replication.LinkFollowing, replication.LinkBroken} {
		command := s.newPut("key", string(make([]byte, 6000)))
		command.MaxRetainedBytes = 10_000
		s.source.requireApply(command)
		requireEqual(t, "the link", s.source.getView().Control.Link.State, expected)
	}
}
