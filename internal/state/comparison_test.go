package state_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

func (c *testCluster) getStatus() *replication.Status {
	v := c.getView()
	return &replication.Status{
		Cluster: c.name, Control: v.Control, Position: v.Position, Digest: v.Digest, Visible: v.GetVisible(),
	}
}

func newSiteAtCurrentVersion(t *testing.T) *testSite {
	s := newTestSite(t)
	s.source.requireApply(state.Command{Upgrade: &state.Upgrade{Version: version.Current, SeedID: 1}})
	s.source.mirrorTo(s.target)
	return s
}

// newSiteWithUncertainTail returns a site whose target holds two puts, and whose source has restarted with tailCount
// uncertain ones. If isRestored, those are from a backup, and differ from the target's.
func newSiteWithUncertainTail(t *testing.T, tailCount int, isRestored bool) *testSite {
	s := newSiteAtCurrentVersion(t)
	backup, firstUncertain := s.source.Capture(), s.source.getView().Position.Revision+1
	s.source.requireApply(s.newPut("first", "acknowledged"))
	s.source.requireApply(s.newPut("second", "acknowledged"))
	s.source.mirrorTo(s.target)
	if isRestored {
		s.source.loadImage(backup)
	}
	for s.source.getView().Position.Revision < firstUncertain+kv.Revision(tailCount)-1 {
		s.source.requireApply(s.newPut("tail", "uncertain"))
	}
	s.source.requireApply(state.Command{
		Restart: &state.RestartCommand{FirstUncertain: firstUncertain}, UnixMicroseconds: 1e9,
	})
	s.source.requireApply(state.Command{Control: &replication.Command{Resume: 1e9}})
	return s
}

func TestForkedStandbyRefusesTheMirrorAndStaysIntact(t *testing.T) {
	for _, tailCount := range []int{2, 3} {
		s := newSiteWithUncertainTail(t, tailCount, true)
		before := s.target.getView()
		for _, after := range []replication.Sequence{0, before.Position.Sequence} {
			batch, err := s.source.getView().ReadChanges(&replication.ReadChangesRequest{SeedID: 1, After: after},
				1<<20)
			requireEqual(t, "the error of ReadChanges", err, nil)
			requireCode(t, s.target.Apply(&state.Command{Mirror: batch}), kv.CodeRefused)
			requireEqual(t, "the target's phase", s.target.getView().Control.Phase, replication.PhaseReady)
			requireEqual(t, "the target's digest", s.target.getView().Digest, before.Digest)
		}
	}
}

func TestSeedErasesUncertainRevisionsOnlyAfterAMatchingDigest(t *testing.T) {
	for _, test := range []struct {
		tailCount                        int
		isRestored, isCompared, isErased bool
	}{
		{tailCount: 2, isErased: true},
		{tailCount: 2, isRestored: true},
		{tailCount: 3},
		{tailCount: 3, isCompared: true, isErased: true},
		{tailCount: 3, isRestored: true},
		{tailCount: 3, isRestored: true, isCompared: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := newSiteWithUncertainTail(t, test.tailCount, test.isRestored)
			if test.isCompared {
				s.source.requireApply(state.Command{
					Control: &replication.Command{
						Compare: s.source.getStatus().GetCompareCommand(s.target.getStatus()),
					},
				})
			}
			s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: s.newSeedCommand(2)}})
			result := s.target.Apply(&state.Command{
				Control: &replication.Command{BeginSeed: s.source.getStatus().GetSeedCommand()},
			})
			requireEqual(t, "whether the target is erased",
				s.target.getView().Control.Phase == replication.PhaseSeeding, test.isErased)
			if !test.isErased {
				requireEqual(t, "the refusal", result.Error.Message,
					"seed 2 would erase revisions 2 to 3, which only cluster target holds")
			}
		})
	}
}

func TestBumpWithAClockThatWasSetBack(t *testing.T) {
	const minRevision = 5e9
	takeover := &replication.Transition{
		Kind: replication.Takeover,
		To:   replication.Configuration{Epoch: 3, Primary: "source", Mode: replication.ModeAsync},
	}
	s := newSiteAtCurrentVersion(t)
	s.source.requireApply(state.Command{Restart: &state.RestartCommand{}, UnixMicroseconds: 1e9})
	s.source.requireApply(state.Command{Control: &replication.Command{Resume: 1e9}})
	backup, branchIDs := s.source.Capture(), map[replication.BranchID]bool{}
	for clock, command := range map[int64]replication.Command{1000: {Resume: 1000}, 2000: {Transition: takeover}} {
		s.source.loadImage(backup)
		s.source.requireApply(state.Command{Restart: &state.RestartCommand{}, UnixMicroseconds: clock})
		branchIDs[s.source.getView().Control.Lineage.GetCurrent().ID] = true
		command.MinRevision = minRevision
		s.source.requireApply(state.Command{Control: &command, UnixMicroseconds: clock})
		requireEqual(t, "the visible revision", s.source.getView().GetVisible().Revision, minRevision)
	}
	requireEqual(t, "the number of distinct branches", len(branchIDs), 2)
}

func TestTakeoverMarksOnlyAStandbysOwnRevisionsAsUncertain(t *testing.T) {
	s := newSiteAtCurrentVersion(t)
	firstUncertain, epoch := s.source.getView().Position.Revision+1, s.source.getView().Control.Configuration.Epoch
	s.source.requireApply(s.newPut("tail", "uncertain"))
	s.source.mirrorTo(s.target)
	promote := replication.Transition{
		Kind: replication.Promote, From: epoch,
		To: replication.Configuration{Epoch: epoch + 1, Primary: s.target.name, Mode: replication.ModeSync},
	}
	s.source.requireApply(state.Command{Control: &replication.Command{Transition: &promote}})
	for cluster, expected := range map[*testCluster]kv.Revision{s.source: firstUncertain, s.target: 0} {
		cluster.requireApply(state.Command{
			Restart: &state.RestartCommand{FirstUncertain: firstUncertain}, UnixMicroseconds: 1e9,
		})
		cluster.requireApply(state.Command{Restart: &state.RestartCommand{}, UnixMicroseconds: 2e9})
		takeover := replication.Transition{
			Kind: replication.Takeover,
			To:   replication.Configuration{Epoch: epoch + 2, Primary: cluster.name, Mode: replication.ModeAsync},
		}
		cluster.requireApply(state.Command{Control: &replication.Command{Transition: &takeover}, UnixMicroseconds: 3e9})
		requireEqual(t, "the gap's FirstUncertain on "+string(cluster.name),
			cluster.getView().Keys.GetGaps(0)[0].FirstUncertain, expected)
	}
}

// mirrorOneChange delivers the source's next change in a page of its own, and returns the target's revision.
func (s *testSite) mirrorOneChange() kv.Revision {
	position := s.target.getView().Position
	batch, err := s.source.getView().ReadChanges(&replication.ReadChangesRequest{SeedID: 1, After: position.Sequence},
		1)
	requireEqual(s.t, "the error of ReadChanges", err, nil)
	batch, _, err = new(serving.Intake).SelectChanges(time.Time{}, s.target.getView(), 1, batch)
	requireEqual(s.t, "the error of SelectChanges", err, nil)
	s.target.requireApply(state.Command{Mirror: batch})
	requireEqual(s.t, "the target's revision", s.target.getView().Keys.GetRevision(), position.Revision+1)
	return position.Revision + 1
}

func (c *testCluster) isReadCompacted(revision kv.Revision) bool {
	_, err := c.getView().Read(&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(""), Revision: revision}}},
		nil)
	return errors.Is(err, kv.ErrCompacted)
}

func TestStandbyKnowsTheGapEndOfAChangeBeforeTheBump(t *testing.T) {
	for name, loadsCheckpoint := range map[string]bool{"running": false, "loaded checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			s := newSiteWithUncertainTail(t, 4, false)
			revision := s.mirrorOneChange()
			if loadsCheckpoint {
				s.target.restart()
			}
			keys := s.target.getView().Keys
			requireEqual(t, "the gap end of that revision", keys.FindEventGapEnd(revision),
				s.source.getView().Position.Revision)
			requireEqual(t, "a read at it is compacted", s.target.isReadCompacted(revision), true)
			requireEqual(t, "a read at a certain revision is compacted", s.target.isReadCompacted(1), false)
			requireEqual(t, "the error of CheckCertain, on which replicas of both feature versions must agree",
				keys.CheckCertain(revision), nil)
		})
	}
}

func TestTakeoverKeepsMirroredRevisionsUncertain(t *testing.T) {
	for name, mirrorsBump := range map[string]bool{"before the revision bump": false, "after the revision bump": true} {
		t.Run(name, func(t *testing.T) {
			s := newSiteWithUncertainTail(t, 4, false)
			uncertainRevision := s.mirrorOneChange()
			if mirrorsBump {
				s.source.requireApply(s.newPut("later", "certain"))
				s.source.mirrorTo(s.target)
			}
			s.target.restart()
			lastRevision := s.target.getView().Position.Revision
			takeover := replication.Transition{
				Kind: replication.Takeover,
				To:   replication.Configuration{Epoch: s.epoch + 2, Primary: "target", Mode: replication.ModeAsync},
			}
			s.target.requireApply(state.Command{
				Control: &replication.Command{Transition: &takeover}, UnixMicroseconds: 2e9,
			})
			requireEqual(t, "a read at the uncertain revision is compacted",
				s.target.isReadCompacted(uncertainRevision), true)
			requireEqual(t, "a read at the last mirrored revision is compacted", s.target.isReadCompacted(lastRevision),
				!mirrorsBump)
		})
	}
}

func TestUnverifiedCopyHasTheDigestFromBeforeItsBumps(t *testing.T) {
	// The first restart of outdated data revision bumps at version 3, and the second at version 4.
	for _, s := range []*testSite{newSiteAtCurrentVersion(t), newTestSite(t)} {
		s.source.requireApply(s.newGrant())
		s.source.advanceLeaseClock(time.Second)
		expected := s.source.getView().Digest
		for range 2 {
			s.source.requireApply(state.Command{
				Restart: &state.RestartCommand{}, Upgrade: s.source.getView().GetRestartUpgrade(),
				UnixMicroseconds: 1e9,
			})
			requireEqual(t, "the copy's digest", s.source.getStatus().GetCopy().History.Digest, expected)
		}
	}
}
