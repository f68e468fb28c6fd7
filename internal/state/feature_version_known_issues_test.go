package state_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// See journal/bug-standby-reads-uncertain-revision.md. TestTakeoverKeepsMirroredRevisionsUncertain covers the current feature version.
func TestKnownIssueTakeoverExposesAnUncertainRevisionAtFeatureVersion2(t *testing.T) {
	s := newTestSite(t)
	firstUncertain := s.source.getView().Position.Revision + 1
	for range 2 {
		s.source.requireApply(s.newPut("tail", "uncertain"))
	}
	s.source.requireApply(state.Command{Restart: &state.RestartCommand{FirstUncertain: firstUncertain}, UnixMicroseconds: 1e9})
	s.source.requireApply(state.Command{Control: &replication.Command{Resume: 1e9}})
	revision := s.mirrorOneChange()
	requireEqual(t, "a read before the takeover is compacted", s.target.isReadCompacted(revision), true)

	takeover := replication.Transition{Kind: replication.Takeover, To: replication.Configuration{Epoch: s.epoch + 2, Primary: "target", Mode: replication.ModeAsync}}
	s.target.requireApply(state.Command{Control: &replication.Command{Transition: &takeover}, UnixMicroseconds: 2e9})
	response, err := s.target.getView().Read(&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("tail"), Revision: revision}}}, nil)
	if err != nil {
		t.Fatalf("the read after the takeover returned %v, expected the known issue that it succeeds", err)
	}
	requireEqual(t, "the number of keys", response.Result.Range.Count, 1)
	t.Skipf("expected failure: the uncertain revision %d is readable", revision)
}

// See journal/bug-restored-tail-erases-writes.md. TestSeedErasesUncertainRevisionsOnlyAfterAMatchingDigest covers the current feature version.
func TestKnownIssueSeedErasesAcknowledgedWritesAtFeatureVersion2(t *testing.T) {
	s := newTestSite(t)
	backup, firstUncertain := s.source.Capture(), s.source.getView().Position.Revision+1
	s.source.requireApply(s.newPut("first", "acknowledged"))
	s.source.mirrorTo(s.target)
	requireEqual(t, "the target's revision", s.target.getView().Position.Revision, firstUncertain)
	s.source.loadImage(backup)
	for range 2 {
		s.source.requireApply(s.newPut("tail", "uncertain"))
	}
	s.source.requireApply(state.Command{Restart: &state.RestartCommand{FirstUncertain: firstUncertain}, UnixMicroseconds: 1e9})
	s.source.requireApply(state.Command{Control: &replication.Command{Resume: 1e9}})

	s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: s.newSeedCommand(2)}})
	result := s.target.Apply(&state.Command{Control: &replication.Command{BeginSeed: s.source.getStatus().GetSeedCommand()}})
	if s.target.getView().Control.Phase != replication.PhaseSeeding {
		t.Fatalf("BeginSeed returned %v, expected the known issue that it erases the target", result.Error)
	}
	t.Skip("expected failure: the seed has erased the only copy of an acknowledged put")
}
