package state_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

const bumpTime = 1_800_000_000_000_000

// requireOldestReadable checks the CompactRevision of a read at revision, which is 0 if the read succeeds.
func (c *testCluster) requireOldestReadable(revision, expected kv.Revision) {
	c.t.Helper()
	var actual kv.Revision
	if _, err := c.getView().Read(
		&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(""), Revision: revision}}}, nil); err != nil {
		requireEqual(c.t, "the error code", kv.ConvertError(err).Code, kv.CodeCompacted)
		actual = kv.ConvertError(err).CompactRevision
	}
	requireEqual(c.t, "CompactRevision", actual, expected)
}

func TestGapsSurviveRestartMirrorAndSeed(t *testing.T) {
	s := newTestSite(t)
	s.source.requireApply(s.newPut("a", "1"))
	s.source.BumpRevision(bumpTime)
	// The clock has not advanced, so the second revision bump has the minimum length.
	s.source.BumpRevision(bumpTime)
	const secondEnd = bumpTime + 1<<16
	requireEqual(t, "the revision of a put", s.source.requireApply(s.newPut("b", "2")).Response.Revision, secondEnd+1)
	s.source.BumpRevision(2 * bumpTime)
	s.source.restart()
	s.source.mirrorTo(s.target)
	s.target.restart()
	s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: s.newSeedCommand(2)}})
	seeded := &testCluster{t: t, name: "target"}
	seeded.loadImage(s.source.getView().PinnedSeed)

	for _, cluster := range []*testCluster{s.source, s.target, seeded} {
		requireEqual(t, "the revision", cluster.getView().Position.Revision, 2*bumpTime)
		for revision, expected := range map[kv.Revision]kv.Revision{
			2: 0, 3: bumpTime, bumpTime - 1: bumpTime, bumpTime: 0, bumpTime + 1: secondEnd, secondEnd + 1: 0,
			secondEnd + 2: 2 * bumpTime,
		} {
			cluster.requireOldestReadable(revision, expected)
		}
	}
}

func TestCompactionInsideGapKeepsItAndOneAfterItDropsIt(t *testing.T) {
	s := newTestSite(t)
	s.source.requireApply(s.newPut("a", "1"))
	s.source.BumpRevision(bumpTime)
	s.source.requireApply(s.newPut("b", "2"))
	s.source.requireApply(s.newCompact(bumpTime - 1000))
	s.source.mirrorTo(s.target)
	s.target.restart()
	requireEqual(t, "the history lower bound", s.target.getView().Keys.GetHistoryLowerBound(), bumpTime-1001)
	s.target.requireOldestReadable(2, bumpTime)
	s.target.requireOldestReadable(bumpTime-10, bumpTime)
	s.target.requireOldestReadable(bumpTime, 0)

	s.source.requireApply(s.newCompact(bumpTime + 1))
	s.source.mirrorTo(s.target)
	s.target.restart()
	requireEqual(t, "the number of gaps", len(s.target.getView().Keys.GetGaps(0)), 0)
	s.target.requireOldestReadable(bumpTime-10, bumpTime+1)
}

func TestCompactionInsideGapKeepsItsDistance(t *testing.T) {
	for distance, expected := range map[kv.Revision]kv.Revision{
		2: 2 * bumpTime, 3: bumpTime + 4, 7: bumpTime, 8: 10, 16: 2, 17: 1, 18: 0, 10_000: 0,
	} {
		s := newSiteAtCurrentVersion(t)
		for index, putCount := range []int{10, 5, 2} {
			if index > 0 {
				s.source.BumpRevision(int64(index) * bumpTime)
			}
			for range putCount {
				s.source.requireApply(s.newPut("a", "1"))
			}
		}
		s.source.requireApply(s.newCompact(s.source.getView().Position.Revision - distance))
		s.source.mirrorTo(s.target)
		requireEqual(t, "the compaction revision", s.target.getView().GetCompaction(), expected)
	}
}
