//go:build faults

package audit_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// progressTimeout bounds anything that must finish. It is far longer than any fault.
	progressTimeout = 60 * time.Second
	// stockTimeout ends a call of clientv3, which does not leave an unresponsive endpoint by itself.
	stockTimeout = 4 * time.Second
	// shortTTL is the store's minimum, to which it raises raisedTTL.
	shortTTL, raisedTTL = 5 * time.Second, 2 * time.Second
	longTTL             = 15 * time.Second
	hotKeyCount         = 3
	// A paged read lasts long enough for a move, an epoch change or a fault to fall between its pages.
	pageSize, pageInterval = 2, 100 * time.Millisecond
)

// actor is one client and the load on it.
type actor struct {
	name      string
	driver    driver
	isLibrary bool
	// localReadKind is the client's read that needs no quorum.
	localReadKind operationKind
	// shortestTTL is what runStockGrants asks for.
	shortestTTL time.Duration
	// isStalled makes runClientStalls close gate.
	isStalled bool
	gate      *connectionGate
	recorder  *recorder
	// valueCount makes values unique.
	valueCount atomic.Int64
	// watchedRevision is the last revision that followRevisions has received.
	watchedRevision atomic.Int64
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func (a *actor) createValue(number int64) string {
	return fmt.Sprintf("%d %s %d", number, a.name, a.valueCount.Add(1))
}

// recordOperation executes o. A timeout of 0 selects the client's default.
func (a *actor) recordOperation(o operation, timeout time.Duration) operation {
	return a.recordCall(context.Background(), a.driver, o, timeout)
}

func (a *actor) recordCall(ctx context.Context, target executor, o operation, timeout time.Duration) operation {
	// The library retries through every fault, and an etcd client may fail only because of one.
	isReliable := func() bool { return a.isLibrary || !a.recorder.hasFaults.Load() }
	hasDefaultTimeout := timeout == 0
	if hasDefaultTimeout {
		timeout = stockTimeout
		if isReliable() {
			timeout = progressTimeout
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	o.Client, o.Outcome, o.Start = a.name, outcomeUnknown, a.recorder.getTime()
	if err := target.executeOperation(ctx, &o); err != nil {
		o.Error = err.Error()
	} else {
		o.Outcome = outcomeAcknowledged
	}
	o.End = a.recorder.getTime()
	// An operation that needs a lease is rejected if the lease has expired.
	o.MustSucceed = o.MustSucceed || hasDefaultTimeout && isReliable() && o.Lease == 0
	a.recorder.updateRecord(func(r *record) { r.Operations = append(r.Operations, o) })
	return o
}

func (a *actor) runRequests(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 60*time.Millisecond)) {
		var timeout time.Duration
		if random.IntN(20) == 0 {
			timeout = 1 + drawDuration(random, 10*time.Millisecond) // It expires while the request is in flight.
		}
		key := fmt.Sprint(dataPrefix, random.IntN(hotKeyCount))
		switch choice := random.IntN(9); {
		case choice < 2:
			a.recordOperation(operation{Kind: kindPut, Key: key, Value: a.createValue(0)}, timeout)
		case choice == 2:
			a.recordOperation(operation{Kind: kindDelete, Key: key}, timeout)
		case choice == 3:
			a.incrementValue(key, timeout)
		case choice == 4:
			a.incrementValue(counterKey, timeout)
		case choice == 5:
			a.recordOperation(operation{Kind: kindTransaction, Key: transactionKey, Value: a.createValue(0)}, timeout)
		case choice == 6:
			a.recordOperation(operation{Kind: kindRead, Key: dataPrefix}, timeout)
		default:
			a.recordOperation(operation{Kind: a.localReadKind, Key: dataPrefix}, timeout)
		}
	}
}

// runReads keeps reading while the writers of runRequests are blocked, which is when a stale read is likely.
func (a *actor) runReads(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 60*time.Millisecond)) {
		kind := kindRead
		if random.IntN(2) == 0 {
			kind = a.localReadKind
		}
		a.recordOperation(operation{Kind: kind, Key: dataPrefix}, 200*time.Millisecond)
	}
}

// runRangeReads reads in pages, and at past revisions on both sides of the compaction revision.
func (a *actor) runRangeReads(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 100*time.Millisecond)) {
		if read := a.recordOperation(operation{Kind: kindPagedRead, Key: dataPrefix},
			0); read.Outcome == outcomeAcknowledged {
			revision := max(a.recorder.record.FirstRevision, read.Revision-random.Int64N(1000))
			a.recordOperation(operation{Kind: kindHistoricalRead, Key: dataPrefix, ReadRevision: revision}, 0)
		}
	}
}

// runUnauthorizedRequests is the load of a client that lacks a client certificate.
func (a *actor) runUnauthorizedRequests(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 2*time.Second)) {
		a.recordOperation(operation{
			Kind: kindPut, Key: dataPrefix + a.name, Value: a.createValue(0), IsUnauthorized: true,
		}, 200*time.Millisecond)
		a.recordOperation(operation{Kind: kindRead, Key: dataPrefix, IsUnauthorized: true}, 200*time.Millisecond)
	}
}

func (a *actor) incrementValue(key string, timeout time.Duration) {
	if read := a.recordOperation(operation{Kind: kindRead, Key: key}, 0); read.Outcome == outcomeAcknowledged {
		current := append(read.Entries, entry{})[0]
		a.recordOperation(operation{
			Kind: kindCompareAndSwap, Key: key, Value: a.createValue(parseNumber(current.Value) + 1),
			ExpectedRevision: current.ModRevision,
		}, timeout)
	}
}

func (a *actor) recordWatch(ctx context.Context, watch watchRecord, onRevision func(int64)) {
	watch.Client = a.name
	isFromNow, createdAt := watch.StartRevision == 0, a.recorder.getTime()
	var lastRevision int64
	a.driver.runWatch(ctx, &watch, func() {
		start := operation{
			Client: a.name, Kind: kindWatchStart, Start: createdAt, End: a.recorder.getTime(),
			Outcome: outcomeAcknowledged, Revision: watch.StartRevision - 1,
		}
		a.recorder.updateRecord(func(r *record) { r.Operations = append(r.Operations, start) })
	}, func(events []entry) {
		// After a broken connection, clientv3 resumes a watch from now that has received nothing one revision early.
		if isFromNow && !a.isLibrary && a.recorder.hasFaults.Load() && len(watch.Batches) == 0 && watch.Cursor == 0 &&
			events[0].ModRevision == watch.StartRevision-1 {
			watch.StartRevision--
		}
		now := a.recorder.getTime()
		if watch.Cursor > lastRevision {
			watch.Progress = append(watch.Progress, progressRecord{now, watch.Cursor})
		}
		lastRevision = events[len(events)-1].ModRevision
		watch.Batches = append(watch.Batches, eventBatch{now, events})
		onRevision(lastRevision)
	})
	a.recorder.updateRecord(func(r *record) { r.Watches = append(r.Watches, watch) })
}

// followRevisions watches every key. The compactions stay behind watchedRevision, so it never has to resync.
func (a *actor) followRevisions(ctx context.Context) {
	a.recordWatch(ctx, watchRecord{Prefix: rootPrefix, StartRevision: a.recorder.record.FirstRevision},
		a.watchedRevision.Store)
}

// runShortWatches starts slow watches now, in the past and in the future, on busy and idle keys.
func (a *actor) runShortWatches(ctx context.Context, random *rand.Rand) {
	prefixes := []string{dataPrefix, counterKey, leasePrefix, busyLockName}
	for ctx.Err() == nil {
		watchCtx, cancel := context.WithTimeout(ctx, drawDuration(random, 8*time.Second))
		watch := watchRecord{Prefix: prefixes[random.IntN(len(prefixes))], WithPrevious: random.IntN(2) == 0}
		if random.IntN(4) > 0 {
			watch.StartRevision = max(a.recorder.record.FirstRevision, a.watchedRevision.Load()+50-random.Int64N(600))
		}
		a.recordWatch(watchCtx, watch, func(int64) { sleepFor(watchCtx, drawDuration(random, 100*time.Millisecond)) })
		cancel()
	}
}

// runShortLeases uses one lease of shortTTL at a time. A stock client also sends grants of its own, whose TTL the
// server raises.
func (a *actor) runShortLeases(ctx context.Context, random *rand.Rand) {
	var group sync.WaitGroup
	defer group.Wait()
	if stock, isStock := a.driver.(stockDriver); isStock {
		seed := random.Uint64()
		group.Go(func() { a.runStockGrants(ctx, stock, seed) })
	}
	for index := 0; ctx.Err() == nil; index++ {
		a.recordShortLease(ctx, random, fmt.Sprint(index), func(ctx context.Context) (int64, time.Duration, error) {
			id, err := a.driver.grantLease(ctx, shortTTL)
			return id, shortTTL, err
		})
		sleepFor(ctx, 200*time.Millisecond)
	}
}

// runStockGrants overlaps its leases, so that grants are in flight during every fault.
func (a *actor) runStockGrants(ctx context.Context, stock stockDriver, seed uint64) {
	var group sync.WaitGroup
	defer group.Wait()
	random := rand.New(rand.NewPCG(seed, 0))
	for index := uint64(1); ctx.Err() == nil; index++ {
		group.Go(func() {
			a.recordShortLease(ctx, rand.New(rand.NewPCG(seed, index)), fmt.Sprint("own-", index),
				func(ctx context.Context) (int64, time.Duration, error) {
					return stock.sendGrant(ctx, a.shortestTTL)
				})
		})
		sleepFor(ctx, drawDuration(random, 500*time.Millisecond))
	}
}

// recordShortLease renews a lease a few times, some of them after the TTL that grantLease returns, and abandons or
// revokes it.
func (a *actor) recordShortLease(
	ctx context.Context, random *rand.Rand, keySuffix string,
	grantLease func(context.Context) (int64, time.Duration, error),
) {
	ctx, cancel := context.WithTimeout(ctx, 4*shortTTL)
	defer cancel()
	grantSentAt := a.recorder.getTime()
	id, ttl, err := grantLease(ctx)
	if err != nil {
		return
	}
	lease := leaseRecord{
		Client: a.name, Key: leasePrefix + a.name + "/" + keySuffix, ValidUntil: grantSentAt + ttl, IsAbandoned: true,
	}
	a.attachKey(&lease, id)
	for range random.IntN(3) {
		sleepFor(ctx, drawDuration(random, ttl*3/2))
		sentAt := a.recorder.getTime()
		if err := a.driver.renewLease(ctx, id); err == nil {
			lease.ValidUntil = sentAt + ttl
		} else if errors.Is(err, kv.ErrLeaseNotFound) {
			lease.ReportedEndedAt = cmp.Or(lease.ReportedEndedAt, a.recorder.getTime())
		}
	}
	if random.IntN(4) == 0 {
		lease.ValidUntil = min(lease.ValidUntil,
			a.recordOperation(operation{Kind: kindRevoke, Key: lease.Key, Lease: id}, 0).Start)
	}
	a.recorder.updateRecord(func(r *record) { r.Leases = append(r.Leases, lease) })
}

// attachKey puts lease.Key with the lease id.
func (a *actor) attachKey(lease *leaseRecord, id int64) {
	put := a.recordOperation(operation{Kind: kindPut, Key: lease.Key, Value: a.createValue(0), Lease: id}, 0)
	if put.Outcome == outcomeLeaseNotFound {
		lease.ReportedEndedAt = put.End
	}
}

// createLongLease attaches a key to a lease that must outlive the run.
func (a *actor) createLongLease(ctx context.Context, ttl time.Duration) error {
	id, err := a.driver.keepLease(ctx, ttl)
	if err != nil {
		return err
	}
	put := a.recordOperation(operation{
		Kind: kindPut, Key: keptPrefix + a.name, Value: a.createValue(0), Lease: id, MustSucceed: true,
	}, progressTimeout)
	a.recorder.updateRecord(func(r *record) { r.Leases = append(r.Leases, leaseRecord{Client: a.name, Key: put.Key}) })
	return nil
}
