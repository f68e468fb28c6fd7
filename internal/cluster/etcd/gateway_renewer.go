package etcd

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const (
	// renewalWorkerCount bounds the concurrent batches of each of a Renewer's two queues, unless they are slow. Each
	// batch costs etcd up to two transactions for each 100 leases or fewer.
	renewalWorkerCount = 1
	// renewalBatchTimeout ends a batch whose requests have all timed out.
	renewalBatchTimeout = time.Minute
	// maxRequestInspectionCount bounds the concurrent inspections of one request, so that requests take turns.
	maxRequestInspectionCount = 8
	// maxOverduePollCount bounds the concurrent inspections by requests that wait for a revocation.
	maxOverduePollCount = 8
	// overduePollInterval is that of etcd's search for expired leases.
	overduePollInterval = 500 * time.Millisecond
	// absentLeaseSeconds is etcd's shortest TTL by default: an id without a lease cannot be overdue any sooner.
	absentLeaseSeconds = 2
	// maxHintCount bounds the leases that a Renewer remembers.
	maxHintCount = 1 << 19
)

var errOverdueLease = errors.New("the batch has an overdue lease")

// Renewer merges clients' renewals into batches, and keeps an overdue lease from delaying any request but its own.
// etcd holds such a renewal until the revocation, and revokes 1,000 leases a second. Every answer is that of one
// Gateway.Renew, so a wrong hint costs only time. See journal/etcd-renewals.md.
type Renewer struct {
	inspectLease func(ctx context.Context, leaseID int64) (*pb.LeaseTimeToLiveResponse, error)
	// checkedBatches takes the requests whose leases all have time left by their hints, uncheckedBatches the others.
	checkedBatches, uncheckedBatches *Batcher[int64, []int64]
	inspectionSlots, pollSlots       *semaphore.Weighted

	mutex sync.Mutex
	hints map[int64]leaseHint
	// sweepSize is the number of hints at which the outdated ones are deleted.
	sweepSize int
}

// leaseHint is the latest that etcd has answered about a lease.
type leaseHint struct {
	// remainingSeconds is rounded towards 0. It is negative for an overdue lease.
	remainingSeconds int64
	validUntil       time.Time
}

// NewRenewer returns a Renewer whose batches end with ctx. It uses the system's clock.
func (g *Gateway) NewRenewer(ctx context.Context) *Renewer {
	return newRenewer(ctx, g.Renew, func(ctx context.Context, leaseID int64) (*pb.LeaseTimeToLiveResponse, error) {
		return g.Clusters[g.GetEpoch().Primary].InspectLease(ctx, leaseID, false)
	})
}

func newRenewer(ctx context.Context, renew func(context.Context, []int64) ([]int64, error),
	inspectLease func(context.Context, int64) (*pb.LeaseTimeToLiveResponse, error),
) *Renewer {
	r := &Renewer{inspectLease: inspectLease, hints: map[int64]leaseHint{},
		inspectionSlots: semaphore.NewWeighted(maxConcurrentLeaseCallCount),
		pollSlots:       semaphore.NewWeighted(maxOverduePollCount)}
	renewBatch := func(leaseIDs []int64) ([]int64, error) { return r.renewBatch(ctx, renew, leaseIDs) }
	r.checkedBatches = NewBatcher(renewalWorkerCount, renewBatch).addSpareWorkers()
	r.uncheckedBatches = NewBatcher(renewalWorkerCount, renewBatch).addSpareWorkers()
	return r
}

// Renew is Gateway.Renew. It renews the other leases before it waits for the revocation of an overdue one.
func (r *Renewer) Renew(ctx context.Context, leaseIDs []int64) ([]int64, error) {
	for {
		batches, sentIDs, overdueIDs := r.routeRequest(leaseIDs)
		var ttls []int64
		var firstIndex int
		var err error
		if len(sentIDs) > 0 {
			ttls, firstIndex, err = batches.Submit(ctx, sentIDs...)
		}
		switch {
		case errors.Is(err, errOverdueLease):
			err = r.inspectLeases(ctx, sentIDs)
		case err == nil && len(overdueIDs) == 0:
			return ttls[firstIndex : firstIndex+len(sentIDs)], nil
		case err == nil:
			err = r.waitForRevocation(ctx, overdueIDs[len(overdueIDs)-1])
		}
		if err != nil {
			return nil, err
		}
	}
}

// routeRequest returns the queue for sentIDs. overdueIDs are the other leases, in the order of their revocations.
func (r *Renewer) routeRequest(leaseIDs []int64) (batches *Batcher[int64, []int64], sentIDs, overdueIDs []int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, batches := time.Now(), r.checkedBatches
	for _, leaseID := range leaseIDs {
		hint := r.hints[leaseID]
		isValid := hint.validUntil.After(now)
		if isValid && hint.remainingSeconds < 0 {
			overdueIDs = append(overdueIDs, leaseID)
			continue
		}
		sentIDs = append(sentIDs, leaseID)
		if !isValid || hint.remainingSeconds == 0 {
			batches = r.uncheckedBatches
		}
	}
	slices.SortFunc(overdueIDs, func(a, b int64) int {
		return int(r.hints[a].remainingSeconds - r.hints[b].remainingSeconds)
	})
	return batches, sentIDs, overdueIDs
}

// renewBatch fails with errOverdueLease once etcd has shown such a lease. A batch that is merely slow goes on.
func (r *Renewer) renewBatch(ctx context.Context, renew func(context.Context, []int64) ([]int64, error),
	leaseIDs []int64,
) ([]int64, error) {
	ctx, cancelTimeout := context.WithTimeout(ctx, renewalBatchTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	start := time.Now()
	// clientv3 repeats an unanswered renewal twice a second, which must not add to a slow etcd's work.
	distinctIDs, indexByID := make([]int64, 0, len(leaseIDs)), make(map[int64]int, len(leaseIDs))
	for _, leaseID := range leaseIDs {
		if _, found := indexByID[leaseID]; !found {
			distinctIDs, indexByID[leaseID] = append(distinctIDs, leaseID), len(distinctIDs)
		}
	}
	distinctTTLs, err := renewInChunks(withOverdueHandler(ctx, overdueHandler{isSuspect: r.mayExpireSoon,
		report: func(leaseID int64) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.hints, leaseID)
			cancel(errOverdueLease)
		}}), renew, distinctIDs)
	if err != nil {
		if errors.Is(context.Cause(ctx), errOverdueLease) {
			return nil, errOverdueLease
		}
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, ttl := range distinctTTLs {
		r.recordHint(distinctIDs[index], ttl != 0, ttl, start)
	}
	ttls := make([]int64, len(leaseIDs))
	for index, leaseID := range leaseIDs {
		ttls[index] = distinctTTLs[indexByID[leaseID]]
	}
	return ttls, nil
}

// renewInChunks renews concurrently, because one Gateway.Renew would read the anchors of each chunk in turn, twice.
func renewInChunks(ctx context.Context, renew func(context.Context, []int64) ([]int64, error), leaseIDs []int64,
) ([]int64, error) {
	ttls := make([]int64, len(leaseIDs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxStreamCount / renewalStreamCount)
	for first := 0; first < len(leaseIDs); first += protocol.MaxAnchorCount {
		group.Go(func() error {
			chunkTTLs, err := renew(ctx, leaseIDs[first:min(first+protocol.MaxAnchorCount, len(leaseIDs))])
			copy(ttls[first:], chunkTTLs)
			return err
		})
	}
	return ttls, group.Wait()
}

// mayExpireSoon is false if the hint gives the lease over a second, so that an inspection would report nothing.
func (r *Renewer) mayExpireSoon(leaseID int64) bool {
	hint, _ := r.getHint(leaseID)
	return time.Until(hint.validUntil) <= time.Second
}

// recordHint takes the answer to a call that began at start. It needs r.mutex.
func (r *Renewer) recordHint(leaseID int64, exists bool, remainingSeconds int64, start time.Time) {
	if !exists {
		remainingSeconds = absentLeaseSeconds
	}
	now := time.Now()
	validUntil := now.Add(overduePollInterval)
	if remainingSeconds > 0 {
		validUntil = start.Add(time.Duration(min(remainingSeconds, math.MaxInt32)) * time.Second)
	}
	if len(r.hints) >= r.sweepSize {
		maps.DeleteFunc(r.hints, func(_ int64, hint leaseHint) bool { return !hint.validUntil.After(now) })
		if len(r.hints) >= maxHintCount/2 {
			clear(r.hints)
		}
		r.sweepSize = 2*len(r.hints) + 1
	}
	r.hints[leaseID] = leaseHint{remainingSeconds: remainingSeconds, validUntil: validUntil}
}

func (r *Renewer) getHint(leaseID int64) (hint leaseHint, isValid bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hint = r.hints[leaseID]
	return hint, hint.validUntil.After(time.Now())
}

// updateHint inspects the lease unless it has a valid hint. It fails only when ctx ends: without a hint, the lease is
// renewed unchecked.
func (r *Renewer) updateHint(ctx context.Context, slots *semaphore.Weighted, leaseID int64) error {
	if _, isValid := r.getHint(leaseID); isValid {
		return ctx.Err()
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	if _, isValid := r.getHint(leaseID); isValid {
		return nil // A client repeats a renewal that gets no answer, so several requests have this lease.
	}
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := time.Now()
	if lease, err := r.inspectLease(callContext, leaseID); err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.recordHint(leaseID, lease.GrantedTTL != 0, lease.TTL, start)
	}
	return ctx.Err()
}

func (r *Renewer) inspectLeases(ctx context.Context, leaseIDs []int64) error {
	var group errgroup.Group
	group.SetLimit(maxRequestInspectionCount)
	for _, leaseID := range leaseIDs {
		group.Go(func() error { return r.updateHint(ctx, r.inspectionSlots, leaseID) })
	}
	return group.Wait()
}

// waitForRevocation returns once the lease is not known to be overdue. An election may also restart its TTL.
func (r *Renewer) waitForRevocation(ctx context.Context, leaseID int64) error {
	for wakeup.Sleep(ctx, overduePollInterval) {
		if err := r.updateHint(ctx, r.pollSlots, leaseID); err != nil {
			return err
		}
		if hint, isValid := r.getHint(leaseID); !isValid || hint.remainingSeconds >= 0 {
			return nil
		}
	}
	return ctx.Err()
}
