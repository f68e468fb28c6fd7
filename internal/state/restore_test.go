package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

func TestOnlyOneOfTwoRestoresWithTheSameIDBegins(t *testing.T) {
	machine := state.NewStandby("old")
	begin := &state.Command{Control: &replication.Command{
		BeginSeed: &replication.SeedCommand{Link: replication.Link{SeedID: 7}, IsRestore: true},
	}}
	if err := machine.Apply(begin).Error; err != nil {
		t.Fatal(err)
	}
	requireCode(t, machine.Apply(begin), kv.CodeRefused)

	// An override of the other cluster erases it, so that its last step has no effect.
	view := machine.GetView(state.PeerState{})
	machine.Apply(&state.Command{Control: &replication.Command{Discard: &view.Position}})
	complete := &state.Command{Control: &replication.Command{CompleteSeed: begin.Control.BeginSeed}}
	requireEqual(t, "IsSeedCompletedBy", machine.IsSeedCompletedBy(complete), false)
}

func TestContenderFromBeforeALostHistoryDoesNotFindTheQueueEmpty(t *testing.T) {
	s := newSiteAtCurrentVersion(t)
	s.source.requireApply(s.newGrant())
	token := s.source.requireApply(s.newLockRequest()).Response.Revision
	readPredecessor := func() error {
		// This is the request of waitDeletes in clientv3's package concurrency.
		_, err := s.source.getView().Read(&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{
			Keys: kv.Prefix("lock"), MaxCreateRevision: token, SortBy: kv.FieldCreateRevision, Descending: true,
			Limit: 1,
		}}}, nil)
		return err
	}
	s.takeOver(s.source, 5*time.Second)
	if err := readPredecessor(); !errors.Is(err, kv.ErrCompacted) {
		t.Errorf("during the lock delay the read returned %v, expected %v", err, kv.ErrCompacted)
	}
	s.source.advanceLeaseClock(11 * time.Second)
	if err := readPredecessor(); err != nil {
		t.Errorf("after the lock delay the read returned %v", err)
	}
}

func TestViewHasTheLongestTTLOfTheLeasesAndOfTheLockDelay(t *testing.T) {
	s := newSiteAtCurrentVersion(t)
	for id, ttlSeconds := range []int64{30, 90, 90} {
		s.source.requireApply(s.newWrite(kv.Request{
			Grant: &kv.GrantRequest{ID: kv.LeaseID(id + 1), TTLSeconds: ttlSeconds},
		}))
	}
	for index, expected := range []time.Duration{90 * time.Second, 30 * time.Second, 0} {
		s.source.requireApply(s.newWrite(kv.Request{Revoke: &kv.RevokeRequest{ID: kv.LeaseID(3 - index)}}))
		requireEqual(t, "LongestTTL", s.source.getView().LongestTTL, expected)
	}
	s.takeOver(s.source, time.Minute)
	requireEqual(t, "LockDelayTTL", s.source.getView().Control.LockDelayTTL, time.Minute)
	s.takeOver(s.source, 0)
	requireEqual(t, "LockDelayTTL of the next epoch", s.source.getView().Control.LockDelayTTL, time.Minute)
}
