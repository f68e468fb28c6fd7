package concurrency_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (f fixture) deleteKey(key string) {
	f.site.Execute(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(key)}}})
}

func TestFormerLeadershipSparesTheNextOfASharedElection(t *testing.T) {
	f := newFixture(t)
	lease := f.grantLease(time.Hour)
	election := concurrency.NewElection(lease, "name")
	former, err := election.Acquire(f.ctx, []byte("former"))
	testsupport.RequireNoError(t, err)
	f.deleteKey(former.GetKey())
	if _, err := former.Proclaim(f.ctx, nil); !errors.Is(err, concurrency.ErrNotHeld) {
		t.Fatalf("Proclaim returned %v, expected ErrNotHeld", err)
	}
	next, err := election.Acquire(f.ctx, []byte("next"))
	testsupport.RequireNoError(t, err)
	_, proclaimErr := former.Proclaim(f.ctx, []byte("late"))
	_, releaseErr := former.Release(f.ctx)
	_, repeatedErr := former.Release(f.ctx)
	_, resignErr := election.Resign(f.ctx)
	for index, err := range []error{proclaimErr, releaseErr, repeatedErr, resignErr} {
		if !errors.Is(err, concurrency.ErrNotHeld) {
			t.Errorf("call %d returned %v, expected ErrNotHeld", index, err)
		}
	}
	leader, _, err := concurrency.GetLeader(f.ctx, lease.GetClient(), "name")
	if err != nil || next.Err() != nil || leader.CreateRevision != next.FencingToken() ||
		string(leader.Value) != "next" {
		t.Errorf("the leader is %+v with error %v, and Err is %v; expected the next leadership", leader, err,
			next.Err())
	}
	f.requireRevision(next.Proclaim(f.ctx, []byte("updated")))
	f.requireRevision(next.Release(f.ctx))
}

func TestHoldExcludesTheOtherUsersOfItsLock(t *testing.T) {
	f := newFixture(t)
	lock := concurrency.NewLock(f.grantLease(time.Hour), "name")
	hold, err := lock.Acquire(f.ctx)
	testsupport.RequireNoError(t, err)
	if _, err := lock.TryLock(f.ctx); !errors.Is(err, concurrency.ErrLocked) {
		t.Errorf("TryLock returned %v, expected ErrLocked", err)
	}
	if _, err := lock.Unlock(f.ctx); !errors.Is(err, concurrency.ErrNotHeld) || hold.Err() != nil {
		t.Errorf("Unlock returned %v, and the hold has Err %v; expected ErrNotHeld and nil", err, hold.Err())
	}
	f.requireRevision(hold.Release(f.ctx))
	f.requireRevision(lock.TryLock(f.ctx))
}

func TestResignAfterAnotherGoroutinesCampaignSparesIt(t *testing.T) {
	f := newFixture(t)
	election := concurrency.NewElection(f.grantLease(time.Hour), "name")
	f.requireRevision(election.Campaign(f.ctx, nil))
	f.deleteKey(election.GetKey())
	if _, err := election.Proclaim(f.ctx, nil); !errors.Is(err, concurrency.ErrNotHeld) {
		t.Fatalf("Proclaim returned %v, expected ErrNotHeld", err)
	}
	result := make(chan error, 1)
	go func() {
		_, err := election.Campaign(f.ctx, nil)
		result <- err
	}()
	f.requireRevision(0, f.receiveError(result))
	_, _ = election.Resign(f.ctx)
	testsupport.ExpectFailure(t, "bug-campaign-after-loss-blocks", election.Err() != nil,
		"the former leader's Resign has ended the other goroutine's leadership")
}
