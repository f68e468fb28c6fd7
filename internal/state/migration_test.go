package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
)

func TestEachUnreleasedCompactionStaysInvisible(t *testing.T) {
	s := newTestSite(t)
	s.promote()
	for range 3 {
		s.target.requireApply(s.newPut("key", "value"))
	}
	s.target.requireApply(s.newCompact(2))
	s.target.mirrorTo(s.source)
	s.target.requireApply(s.newCompact(3))
	firstBatch := s.target.readChanges()
	s.target.requireApply(s.newCompact(4))
	requireEqual(t, "the compaction with two unreleased", s.target.getView().GetCompaction(), 2)

	s.target.restart()
	s.source.requireApply(state.Command{Mirror: firstBatch})
	s.target.peer.RecordConfirmation(*s.source.getView().GetConfirmation())
	requireEqual(t, "the compaction with one unreleased", s.target.getView().GetCompaction(), 3)
	s.target.mirrorTo(s.source)
	requireEqual(t, "the compaction with all released", s.target.getView().GetCompaction(), 4)
}

// https://github.com/etcd-io/etcd/issues/19179
func TestDeleteAtTheCompactionRevisionSurvivesTrimAndRestart(t *testing.T) {
	s := newTestSite(t)
	s.source.requireApply(s.newPut("key", "value"))
	deleted := s.source.requireApply(s.newWrite(kv.Request{
		Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey("key")}},
	})).Response.Revision
	s.source.requireApply(s.newCompact(deleted))
	s.source.mirrorTo(s.target)
	s.source.requireApply(state.Command{Acknowledge: s.source.getView().GetPendingAcknowledgement()})
	for _, c := range []*testCluster{s.source, s.target} {
		c.restart()
		keys := c.getView().Keys
		requireEqual(t, "the history lower bound", keys.GetHistoryLowerBound(), deleted-1)
		if events, _, err := keys.ScanHistory(deleted-1, deleted, 1<<20); len(events) != 1 ||
			events[0].Type != kv.EventDelete {
			t.Fatalf("cluster %s has events %+v and error %v at revision %d, expected the delete", c.name, events, err,
				deleted)
		}
	}
}

// https://github.com/kubernetes/kubernetes/issues/107457
func TestRewoundCopyRefusesAClientThatHasSeenMore(t *testing.T) {
	s := newTestSite(t)
	backup := s.source.Capture()
	seen := s.source.requireApply(s.newPut("key", "value")).Response.Revision
	s.source.loadImage(backup)
	write := s.newPut("key", "other")
	write.Request.Floor = seen
	requireCode(t, s.source.Apply(&write), kv.CodeUnavailable)
	requireEqual(t, "the revision", s.source.getView().Position.Revision, seen-1)
}

// https://github.com/etcd-io/etcd/blob/main/Documentation/postmortems/v3.5-data-inconsistency.md
func TestStandbyAppliesEachChangeOnceAndInOrder(t *testing.T) {
	s := newTestSite(t)
	for range 3 {
		s.source.requireApply(s.newPut("key", "value"))
	}
	changes := s.source.readChanges().Changes
	applyChanges := func(changes ...replication.Change) state.Result {
		return s.target.Apply(&state.Command{Mirror: &replication.ChangeBatch{SeedID: 1, Changes: changes}})
	}
	requireCode(t, applyChanges(changes[1]), kv.CodeRefused)
	otherEpoch := changes[0]
	otherEpoch.Epoch++
	requireCode(t, applyChanges(otherEpoch), kv.CodeRefused)
	requireEqual(t, "the error of a repeated change", applyChanges(changes[0], changes[0], changes[1]).Error, nil)
	s.target.restart()
	requireEqual(t, "the error of a repeated batch", applyChanges(changes[:2]...).Error, nil)
	requireEqual(t, "the standby's digest", s.target.getView().Digest, changes[1].Digest)

	changes[2].Digest++
	requireCode(t, applyChanges(changes[2]), kv.CodeRefused)
	requireEqual(t, "the phase after a wrong digest", s.target.getView().Control.Phase, replication.PhaseDiverged)
	if acknowledgement, err := s.target.getView().GetAcknowledgement(1); err == nil {
		t.Fatalf("the diverged standby acknowledged %+v", acknowledgement)
	}
}

// https://github.com/etcd-io/etcd/issues/15247
func TestDeposedLeaderExpiresAndRenewsNothing(t *testing.T) {
	s := newTestSite(t)
	s.source.requireApply(s.newGrant())
	staleTick := s.source.getNextTick()
	s.source.advanceLeaseClock(lease.MaxTick)
	requireCode(t, s.source.Apply(&staleTick), kv.CodeRefused)

	// The old primary's leader does not know of the promote.
	staleTick = s.source.getNextTick()
	s.promote()
	requireCode(t, s.source.Apply(&staleTick), kv.CodeRefused)
	requireCode(t, s.source.Apply(new(newRenewal())), kv.CodeRefused)

	// The target does not know of the forced rollback.
	s.forceRollback()
	released := s.target.getView().GetVisible()
	renewal := s.target.requireApply(newRenewal())
	s.target.advanceLeaseClock(5 * time.Second)
	requireEqual(t, "the target's lease count", s.target.getView().LeaseCount, 0)
	requireEqual(t, "the target's visible position", s.target.getView().GetVisible(), released)
	requireCode(t, s.source.Apply(&state.Command{Mirror: s.target.readChanges()}), kv.CodeRefused)
	s.target.peer.RecordConfirmation(*s.source.getView().GetConfirmation())
	requireEqual(t, "the state of the target's renewal", s.target.getView().GetVisibility(renewal),
		state.VisibilityAbandoned)
	requireEqual(t, "the TTL on the source", s.source.requireApply(newRenewal()).Response.Leases[0].TTLSeconds, 2)
}

// https://github.com/etcd-io/etcd/pull/20590
func TestRenewalThatRacesExpiryEitherHoldsOrFails(t *testing.T) {
	outcomes := map[bool]bool{}
	for age := time.Duration(0); age < 4*time.Second; age += lease.MaxTick {
		s := newTestSite(t)
		s.source.requireApply(s.newGrant())
		s.source.advanceLeaseClock(age)
		isRenewed := s.source.requireApply(newRenewal()).Response.Leases[0].TTLSeconds != 0
		s.source.advanceLeaseClock(2 * time.Second)
		requireEqual(t, "the lease's existence one TTL after the renewal", s.source.getView().LeaseCount == 1,
			isRenewed)
		outcomes[isRenewed] = true
	}
	requireEqual(t, "the number of outcomes", len(outcomes), 2)
}

// https://github.com/github/gh-ost/pull/1536
func TestWriteAdmittedBeforeAFenceOrSealIsCheckedWhenItIsApplied(t *testing.T) {
	s := newTestSite(t)
	groupEpoch := s.source.getView().Control.Routes.Get("group").Epoch
	committed, delayed := s.newPut("committed", "value"), s.newPut("delayed", "value")
	for _, write := range []*kv.Request{committed.Request, delayed.Request} {
		write.Group, write.GroupEpoch = "group", groupEpoch
	}
	revision := s.source.requireApply(committed).Response.Revision
	s.source.requireApply(state.Command{Control: &replication.Command{Route: &replication.RouteUpdate{
		Group: "group", ClusterEpoch: s.epoch, GroupEpoch: groupEpoch, Destination: "target", Fence: true,
	}}})
	fenced := s.source.Apply(&delayed)
	requireCode(t, fenced, kv.CodeFenced)
	requireEqual(t, "the revision of a retry from before the fence", s.source.requireApply(committed).Response.Revision,
		revision)

	s.promote()
	requireCode(t, s.target.Apply(&delayed), kv.CodeFenced)
	delayed.Request.GroupEpoch = fenced.Error.Assignment.Epoch
	requireCode(t, s.source.Apply(&delayed), kv.CodeRefused)
	requireEqual(t, "the revision of the retry on the target", s.target.requireApply(delayed).Response.Revision,
		revision+1)
}

func TestRetentionLimitBreaksOnlyAnAsyncLink(t *testing.T) {
	largeValue := strings.Repeat("x", 100<<10)
	s := newTestSite(t)
	s.promote()
	s.target.requireApply(s.newPut("key", largeValue))
	s.transition(s.target, replication.Rollback, s.source, replication.ModeAsync)
	s.target.mirrorTo(s.source)
	requireEqual(t, "the source's authority after the rollback", s.source.getView().IsAuthoritative(), true)

	s.source.requireApply(s.newPut("key", largeValue))
	requireEqual(t, "the link state", s.source.getView().Control.Link.State, replication.LinkBroken)
	requireEqual(t, "the retained bytes", s.source.getView().RetainedBytes, 0)
}

func TestBeginSeedNeverErasesTheOnlyCopy(t *testing.T) {
	s := newTestSite(t)
	delayed := state.Command{Control: &replication.Command{BeginSeed: s.newSeedCommand(2)}}
	requireCode(t, state.NewPrimary("target").Apply(&delayed), kv.CodeRefused)
	requireCode(t, s.source.Apply(&delayed), kv.CodeRefused)
	s.promote()
	requireCode(t, s.target.Apply(&delayed), kv.CodeRefused)

	s.forceRollback()
	s.target.requireApply(state.Command{Control: &replication.Command{BeginSeed: s.newSeedCommand(2)}})
	requireEqual(t, "the superseded target's phase", s.target.getView().Control.Phase, replication.PhaseSeeding)
}
