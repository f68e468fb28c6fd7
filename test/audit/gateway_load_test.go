//go:build faults

package audit_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// This load reaches what a gateway shares between its clients: subscriptions, reads, renewals and HTTP/2's windows.

const (
	// maxPaddingBytes keeps a request below the limit of 1.5 MiB.
	maxPaddingBytes = 1 << 20
	// batchLeaseCount is the number of leases that share the keepalive streams of one client.
	batchLeaseCount = 6
)

// sharedWatches are opened by every client, so that a gateway has equal subscriptions, and others that differ in one
// option.
var sharedWatches = []watchRecord{
	{Prefix: dataPrefix, SkipsPuts: true},
	{Prefix: dataPrefix, SkipsDeletes: true},
	{Prefix: counterKey, IsSingleKey: true},
	{Prefix: counterKey, IsSingleKey: true, WithPrevious: true},
}

// followSharedWatch opens watch from now, and again whenever it ends. lastRevision gets that of its latest event.
func (a *actor) followSharedWatch(ctx context.Context, watch watchRecord, lastRevision *atomic.Int64) {
	for ; ctx.Err() == nil; sleepFor(ctx, 100*time.Millisecond) {
		a.recordWatch(ctx, watch, lastRevision.Store)
	}
}

// writeSharedEvents causes an event for each of sharedWatches, and returns the first revision, or 0 after an error.
func (a *actor) writeSharedEvents() int64 {
	key := dataPrefix + a.name
	put := a.recordOperation(operation{Kind: kindPut, Key: key, Value: a.createValue(0)}, 0)
	a.recordOperation(operation{Kind: kindDelete, Key: key}, 0)
	a.incrementValue(counterKey, 0)
	return put.Revision
}

// runKeyReads sends concurrent reads of single keys, which share a read barrier or a transaction.
func (a *actor) runKeyReads(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 200*time.Millisecond)) {
		var group sync.WaitGroup
		for index := range hotKeyCount {
			group.Go(func() {
				a.recordOperation(operation{Kind: kindKeyRead, Key: fmt.Sprint(dataPrefix, index)},
					500*time.Millisecond)
			})
		}
		group.Go(func() { a.recordOperation(operation{Kind: kindKeyRead, Key: counterKey}, 500*time.Millisecond) })
		group.Wait()
	}
}

func (a *actor) putLargeValue(index, size int) {
	a.recordOperation(operation{
		Kind: kindPut, Key: fmt.Sprint(largePrefix, index), Value: markPadding(a.createValue(0), size),
	}, 0)
}

// runLargeValues puts and reads values of 8 KiB to maxPaddingBytes, most of them near the lower end.
func (a *actor) runLargeValues(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 10*time.Second)) {
		limit := maxPaddingBytes >> random.IntN(7)
		a.putLargeValue(random.IntN(2), limit-random.IntN(limit/2))
		a.recordOperation(operation{Kind: kindKeyRead, Key: fmt.Sprint(largePrefix, random.IntN(2))}, 0)
	}
}

// runProgressRequests asks for progress responses on the stream that all watches of an etcd client share.
func (a *actor) runProgressRequests(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 400*time.Millisecond)) {
		// The stream that a first request opens takes that request's metadata, but not its cancellation.
		_ = a.driver.(stockDriver).RequestProgress(ctx)
	}
}

// batchLease is a lease of runRenewalBatches. One that was never granted has only an id.
type batchLease struct {
	leaseRecord
	id  int64
	ttl time.Duration
	// mayBeRevoked is true after a revocation with an unknown outcome, which can arrive at any later time.
	mayBeRevoked bool
}

// runRenewalBatches renews leases of different TTLs together, with ids that were never granted, have expired or have
// been revoked.
func (a *actor) runRenewalBatches(ctx context.Context, random *rand.Rand) {
	for round := 0; ctx.Err() == nil; round++ {
		var granted []*batchLease
		leases := []*batchLease{{id: 0}, {id: -random.Int64()}}
		grantLease := func(id int64) {
			key := fmt.Sprintf("%s%s/batch-%d-%d", leasePrefix, a.name, round, len(granted))
			if lease := a.grantBatchLease(ctx, key, id,
				shortTTL+time.Duration(random.IntN(3))*time.Second); lease != nil {
				granted, leases = append(granted, lease), append(leases, lease)
			}
		}
		for index := range batchLeaseCount {
			grantLease(int64(index%2) * random.Int64())
		}
		for end := time.Now().Add(2 * shortTTL); ctx.Err() == nil && time.Now().Before(end); {
			random.Shuffle(len(leases), func(i, j int) { leases[i], leases[j] = leases[j], leases[i] })
			a.renewBatch(ctx, leases[:1+random.IntN(len(leases))])
			if lease := leases[0]; lease.Key != "" && random.IntN(3) == 0 {
				revocation := a.recordCall(ctx, revoker{a.getLeaseClient()},
					operation{Kind: kindRevoke, Key: lease.Key, Lease: lease.id}, stockTimeout)
				lease.ValidUntil = min(lease.ValidUntil, revocation.Start)
				lease.mayBeRevoked = lease.mayBeRevoked || revocation.Outcome != outcomeAcknowledged
				a.renewBatch(ctx, leases)
				if !lease.mayBeRevoked && random.IntN(2) == 0 {
					// A standby of etcd still holds the lease that had this id.
					leases = leases[1:]
					grantLease(lease.id)
				}
			}
			sleepFor(ctx, drawDuration(random, time.Second))
		}
		for _, lease := range granted {
			a.recorder.updateRecord(func(r *record) { r.Leases = append(r.Leases, lease.leaseRecord) })
		}
	}
}

// getLeaseClient returns a client that, unlike clientv3's, repeats no grant or revocation.
func (a *actor) getLeaseClient() pb.LeaseClient {
	return pb.NewLeaseClient(a.driver.(stockDriver).ActiveConnection())
}

// revoker executes only kindRevoke.
type revoker struct{ pb.LeaseClient }

func (r revoker) executeOperation(ctx context.Context, o *operation) error {
	response, err := r.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: o.Lease})
	o.Revision = response.GetHeader().GetRevision()
	return err
}

// grantBatchLease lets the server choose the id if that is 0. It returns nil after an error.
func (a *actor) grantBatchLease(ctx context.Context, key string, id int64, ttl time.Duration) *batchLease {
	ctx, cancel := context.WithTimeout(ctx, stockTimeout)
	defer cancel()
	sentAt := a.recorder.getTime()
	response, err := a.getLeaseClient().LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: int64(ttl.Seconds())})
	if err != nil {
		return nil
	}
	lease := &batchLease{id: response.ID, ttl: ttl, leaseRecord: leaseRecord{
		Client: a.name, Key: key, ValidUntil: sentAt + time.Duration(response.TTL)*time.Second, IsAbandoned: true,
	}}
	a.attachKey(&lease.leaseRecord, lease.id)
	return lease
}

// renewBatch sends all keepalives on a new stream before it reads an answer. After an error the rest stay unconfirmed.
func (a *actor) renewBatch(ctx context.Context, leases []*batchLease) {
	ctx, cancel := context.WithTimeout(ctx, stockTimeout)
	defer cancel()
	sentAt := a.recorder.getTime()
	stream, err := a.getLeaseClient().LeaseKeepAlive(ctx)
	if err != nil || slices.ContainsFunc(leases, func(lease *batchLease) bool {
		return stream.Send(&pb.LeaseKeepAliveRequest{ID: lease.id}) != nil
	}) {
		return
	}
	for _, lease := range leases {
		answer, err := stream.Recv()
		if err != nil {
			return
		}
		renewal := renewalRecord{a.name, lease.id, answer.ID, lease.ttl, time.Duration(answer.TTL) * time.Second}
		a.recorder.updateRecord(func(r *record) { r.Renewals = append(r.Renewals, renewal) })
		if renewal.TTL <= 0 {
			lease.ReportedEndedAt = cmp.Or(lease.ReportedEndedAt, a.recorder.getTime())
		} else if !lease.mayBeRevoked {
			lease.ValidUntil = max(lease.ValidUntil, sentAt+renewal.TTL)
		}
	}
}
