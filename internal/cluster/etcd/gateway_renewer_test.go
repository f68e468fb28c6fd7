package etcd

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

// runRenewals makes count requests of leaseCount leases each, one every interval. The ids cycle from 1 through idCount.
// Each batch takes batchDuration. It returns the batches.
func runRenewals(t *testing.T, count, leaseCount, idCount int, interval, batchDuration time.Duration) [][]int64 {
	var mutex sync.Mutex
	var batches [][]int64
	renewer := newRenewer(t.Context(), func(_ context.Context, leaseIDs []int64) ([]int64, error) {
		time.Sleep(batchDuration)
		mutex.Lock()
		defer mutex.Unlock()
		batches = append(batches, leaseIDs)
		return leaseIDs, nil
	}, nil)
	var group sync.WaitGroup
	allIDs := listLiveIDs(idCount)
	for index := range count {
		leaseIDs := allIDs[index*leaseCount%idCount:][:leaseCount]
		group.Go(func() {
			if ttls, err := renewer.Renew(t.Context(), leaseIDs); err != nil || !slices.Equal(ttls, leaseIDs) {
				t.Errorf("the leases from %d got %v and %v, expected their ids", leaseIDs[0], ttls, err)
			}
		})
		time.Sleep(interval)
	}
	group.Wait()
	return batches
}

func TestFastRenewalsShareFewBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if batches := runRenewals(t, 1000, 1, 1000, time.Millisecond, 10*time.Millisecond); len(batches) > 110 {
			t.Errorf("1 s of renewals took %d batches of 10 ms, expected one at a time", len(batches))
		}
	})
}

func TestRepeatedRenewalsAddNoWorkForASlowCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each of the leases is requested twice a second for 6 s, and a batch takes 2 s.
		const idCount = 5000
		batches := runRenewals(t, 600, 100, idCount, 10*time.Millisecond, 2*time.Second)
		if renewalCount := len(slices.Concat(batches...)); renewalCount > 6*idCount {
			t.Errorf("etcd got %d renewals of %d leases, expected at most half of the %d requested", renewalCount,
				idCount, 12*idCount)
		}
	})
}

func TestLargeBatchReadsItsAnchorsConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renewer := newRenewer(t.Context(), func(_ context.Context, leaseIDs []int64) ([]int64, error) {
			for range slices.Chunk(leaseIDs, protocol.MaxAnchorCount) {
				time.Sleep(time.Second)
			}
			return leaseIDs, nil
		}, nil)
		start, leaseIDs := time.Now(), listLiveIDs(2950)
		if ttls, err := renewer.Renew(t.Context(), leaseIDs); err != nil || !slices.Equal(ttls, leaseIDs) ||
			time.Since(start) != time.Second {
			t.Errorf("the renewal returned %v after %v, expected each id after one read of 1s", err, time.Since(start))
		}
	})
}

func TestSlowRenewalOfALeaseWithTimeLeftIsNotInspected(t *testing.T) {
	member, client := startLeaseMember(t)
	var inspectionCount atomic.Int64
	ctx := withOverdueHandler(t.Context(), overdueHandler{report: func(int64) { t.Error("the lease was inspected") },
		isSuspect: func(int64) bool { inspectionCount.Add(1); return false }})
	var group sync.WaitGroup
	group.Go(func() { _, _ = renewOnUsableMember(ctx, client, []int64{-1}) })
	testsupport.WaitUntil(t, time.Minute, "the renewal is slow", func() bool { return inspectionCount.Load() > 0 })
	time.Sleep(overdueCheckDelay)
	close(member.revoked)
	group.Wait()

	var handler overdueHandler
	renewer := newRenewer(t.Context(), func(ctx context.Context, leaseIDs []int64) ([]int64, error) {
		handler, _ = ctx.Value(overdueHandlerKey{}).(overdueHandler)
		return leaseIDs, nil
	}, nil)
	_, err := renewer.Renew(t.Context(), []int64{4})
	testsupport.RequireNoError(t, err)
	renewer.recordHint(1, true, scriptedTTL, time.Now())
	renewer.recordHint(2, true, 1, time.Now())
	if handler.isSuspect(1) || !handler.isSuspect(2) || !handler.isSuspect(3) {
		t.Error("expected only the lease with 1 s left and the unknown one to need an inspection")
	}
}

func TestLargeRenewalWaitsForFewAnswersInSequence(t *testing.T) {
	member, client := startLeaseMember(t)
	const streamCount = 2 * renewalStreamCount
	leaseIDs := listLiveIDs(leasesPerStream * streamCount)
	for index := range leaseIDs {
		leaseIDs[index] = -leaseIDs[index]
	}
	var group sync.WaitGroup
	defer group.Wait()
	defer close(member.revoked)
	group.Go(func() { _, _ = renewOnUsableMember(t.Context(), client, leaseIDs) })
	testsupport.WaitUntil(t, time.Minute, "the member holds a renewal on each stream",
		func() bool { return member.heldCount.Load() >= streamCount })
}

func TestStreamsOfAPastBurstAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool streamPool
		streams := make([]renewalStream, 3)
		for index := range streams {
			streams[index].ctx, streams[index].cancel = context.WithCancelCause(t.Context())
			pool.releaseStream(&streams[index])
		}
		time.Sleep(2 * streamIdleTimeout)
		used, err := pool.takeStream(nil)
		testsupport.RequireNoError(t, err)
		pool.releaseStream(used)
		if len(pool.idleStreams) != 1 || used.ctx.Err() != nil || streams[0].ctx.Err() == nil {
			t.Errorf("%d streams are idle, expected only the one in use to stay open", len(pool.idleStreams))
		}
	})
}

func TestOnlyABlockedOpeningEndsReleasedStreams(t *testing.T) {
	for delay, expectsEnd := range map[time.Duration]bool{blockedOpenDelay / 2: false, 2 * blockedOpenDelay: true} {
		synctest.Test(t, func(t *testing.T) {
			var pool streamPool
			var released, later renewalStream
			released.ctx, released.cancel = context.WithCancelCause(t.Context())
			later.ctx, later.cancel = context.WithCancelCause(t.Context())
			_, _ = pool.takeStream(func() (*renewalStream, error) {
				pool.releaseStream(&released)
				time.Sleep(delay)
				return nil, nil
			})
			if pool.releaseStream(&later); (released.ctx.Err() != nil) != expectsEnd || later.ctx.Err() != nil {
				t.Errorf("after an opening of %v the streams have the errors %v and %v; expected the first: %t", delay,
					released.ctx.Err(), later.ctx.Err(), expectsEnd)
			}
		})
	}
}
