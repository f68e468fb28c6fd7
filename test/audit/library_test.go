//go:build faults

package audit_test

import (
	"context"
	"errors"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/kv"
)

type executor interface {
	// executeOperation sends o and fills in Revision, HadEffect and Entries, or after an error the Outcome if it is
	// known.
	executeOperation(ctx context.Context, o *operation) error
}

// driver is what the load needs from either kind of client.
type driver interface {
	executor
	// runWatch delivers events until ctx or the watch ends, and fills in Cursor, IsCompacted and Error.
	// It replaces a StartRevision of 0, and then calls onStart.
	runWatch(ctx context.Context, watch *watchRecord, onStart func(), deliver func([]entry))
	grantLease(ctx context.Context, ttl time.Duration) (int64, error)
	// renewLease returns kv.ErrLeaseNotFound if the lease has ended.
	renewLease(ctx context.Context, id int64) error
	compactHistory(ctx context.Context, revision int64) error
	// keepLease grants a lease that the client renews until it is closed.
	keepLease(ctx context.Context, ttl time.Duration) (int64, error)
	// createContender grants a lease, which the client renews, for the lock or election called name.
	createContender(ctx context.Context, name string, ttl time.Duration) (contender, error)
	// observeLeaders follows the election until ctx ends or a call fails.
	observeLeaders(ctx context.Context) []entry
}

// contender executes the operations of one lease on one lock or election.
type contender interface {
	executor
	// getKey returns the key of an acquisition of that kind.
	getKey(kind operationKind) string
	// getDeadline returns the time until which the client guarantees exclusion, or a zero time.
	getDeadline() time.Time
	// isHeld reports whether the client still believes in its acquisition.
	isHeld() bool
	releaseKey(ctx context.Context)
	abandonLease()
}

type libraryDriver struct{ *client.Client }

func convertLibraryEntry(keyValue *kv.KeyValue) entry {
	if keyValue == nil {
		return entry{}
	}
	return entry{
		string(keyValue.Key), removePadding(keyValue.Value), int64(keyValue.CreateRevision),
		int64(keyValue.ModRevision),
		keyValue.Version,
	}
}

func convertLibraryEntries(keyValues []kv.KeyValue) (entries []entry) {
	for _, keyValue := range keyValues {
		entries = append(entries, convertLibraryEntry(&keyValue))
	}
	return entries
}

func (d libraryDriver) executeOperation(ctx context.Context, o *operation) (err error) {
	var revision kv.Revision
	switch o.Kind {
	case kindPagedRead, kindHistoricalRead:
		revision, err = d.readRange(ctx, o)
	case kindLeaderRead:
		var leader kv.KeyValue
		if leader, revision, err = concurrency.GetLeader(ctx, d.Client, electionName); err == nil {
			o.Entries = []entry{convertLibraryEntry(&leader)}
		} else if errors.Is(err, concurrency.ErrNoLeader) {
			err = nil
		}
	case kindRevoke:
		revision, err = d.Revoke(ctx, kv.LeaseID(o.Lease))
	default:
		revision, err = d.executeRequest(ctx, o)
	}
	switch {
	case err == nil:
		o.Revision = int64(revision)
	case errors.Is(err, kv.ErrCompacted):
		o.Outcome = outcomeCompacted
	case errors.Is(err, kv.ErrFutureRevision):
		o.Outcome = outcomeFutureRevision
	case errors.Is(err, kv.ErrLeaseNotFound) && !errors.Is(err, kv.ErrUnknownOutcome):
		o.Outcome = outcomeLeaseNotFound
	case !o.isRead() && !errors.Is(err, kv.ErrUnknownOutcome):
		o.Outcome = outcomeRejected
	}
	return err
}

func (d libraryDriver) readRange(ctx context.Context, o *operation) (kv.Revision, error) {
	if o.Kind == kindHistoricalRead {
		keyValues, revision, err := d.Range(ctx, kv.Prefix(o.Key), client.AtRevision(kv.Revision(o.ReadRevision)))
		o.Entries = convertLibraryEntries(keyValues)
		return revision, err
	}
	o.ReadRevision = int64(d.GetFloor())
	return d.RangePages(ctx, kv.Prefix(o.Key), func(page []kv.KeyValue) error {
		o.Entries = append(o.Entries, convertLibraryEntries(page)...)
		sleepFor(ctx, pageInterval)
		return nil
	}, client.WithPageSize(pageSize))
}

func (d libraryDriver) executeRequest(ctx context.Context, o *operation) (kv.Revision, error) {
	op := kv.Op{
		Put: &kv.PutRequest{
			Key: []byte(o.Key), Value: []byte(addPadding(o.Value)), Lease: kv.LeaseID(o.Lease),
			ReturnPrevious: o.Kind == kindTransaction,
		},
	}
	read := kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(o.Key)}}
	switch o.Kind {
	case kindCompareAndSwap:
		op = kv.Op{
			Txn: &kv.TxnRequest{
				If:   []kv.Compare{{Keys: kv.SingleKey(o.Key), Field: kv.FieldModRevision, Number: o.ExpectedRevision}},
				Then: []kv.Op{op},
			},
		}
	case kindGuardedPut:
		op = kv.Op{
			Txn: &kv.TxnRequest{
				If: []kv.Compare{
					{Keys: kv.SingleKey(o.GuardKey), Field: kv.FieldCreateRevision, Number: o.ExpectedRevision},
				}, Then: []kv.Op{op},
			},
		}
	case kindTransaction:
		op = kv.Op{
			Txn: &kv.TxnRequest{
				Then: []kv.Op{
					op, {Put: &kv.PutRequest{Key: []byte(o.Key + copySuffix), Value: []byte(o.Value + copySuffix)}},
					read,
				},
			},
		}
	case kindDelete:
		op = kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(o.Key)}}
	case kindRead, kindMonotonicRead:
		op = read
	case kindKeyRead:
		op = kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey(o.Key)}}
	}
	response, err := d.Do(ctx, &kv.Request{Op: op, Monotonic: o.Kind == kindMonotonicRead})
	if err != nil {
		return 0, err
	}
	result := response.Result
	o.HadEffect = result.Put != nil || result.Txn != nil && result.Txn.Succeeded ||
		result.Delete != nil && result.Delete.DeletedCount > 0
	if o.Kind == kindTransaction {
		o.Entries, result = []entry{convertLibraryEntry(result.Txn.Results[0].Put.Previous)}, result.Txn.Results[2]
	}
	if result.Range != nil {
		o.Entries = append(o.Entries, convertLibraryEntries(result.Range.KVs)...)
	}
	return response.Revision, nil
}

func (d libraryDriver) runWatch(ctx context.Context, watch *watchRecord, onStart func(), deliver func([]entry)) {
	keys := kv.Prefix(watch.Prefix)
	if watch.IsSingleKey {
		keys = kv.SingleKey(watch.Prefix)
	}
	// A small buffer makes a watch stop and resume from history.
	stream, err := d.Watch(ctx, keys, client.WatchOptions{
		StartRevision: kv.Revision(watch.StartRevision), WithPrevious: watch.WithPrevious, BufferBytes: 2048,
		SkipPuts: watch.SkipsPuts, SkipDeletes: watch.SkipsDeletes,
	})
	if err == nil {
		defer stream.Close()
		if watch.StartRevision == 0 {
			watch.StartRevision = int64(stream.GetCursor()) + 1
			onStart()
		}
	}
	for err == nil {
		var events []kv.Event
		if events, err = stream.Next(ctx); err == nil {
			var entries []entry
			for _, event := range events {
				entries = append(entries, convertLibraryEntry(&event.KV))
				if watch.WithPrevious {
					watch.Previous = append(watch.Previous, convertLibraryEntry(event.Previous))
				}
			}
			deliver(entries)
		}
		watch.Cursor = int64(stream.GetCursor())
	}
	watch.IsCompacted = errors.Is(err, kv.ErrCompacted)
	if !watch.IsCompacted && ctx.Err() == nil {
		watch.Error = err.Error()
	}
}

func (d libraryDriver) grantLease(ctx context.Context, ttl time.Duration) (int64, error) {
	response, err := d.Do(ctx, &kv.Request{Grant: &kv.GrantRequest{TTLSeconds: int64(ttl.Seconds())}})
	if err != nil {
		return 0, err
	}
	return int64(response.Leases[0].ID), nil
}

func (d libraryDriver) renewLease(ctx context.Context, id int64) error {
	response, err := d.Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{kv.LeaseID(id)}}})
	if err == nil && response.Leases[0].TTLSeconds == 0 {
		return kv.ErrLeaseNotFound
	}
	return err
}

func (d libraryDriver) compactHistory(ctx context.Context, revision int64) error {
	return d.Compact(ctx, kv.Revision(revision))
}

func (d libraryDriver) keepLease(ctx context.Context, ttl time.Duration) (int64, error) {
	lease, err := d.Grant(ctx, ttl)
	if err != nil {
		return 0, err
	}
	return int64(lease.GetID()), nil
}

func (d libraryDriver) observeLeaders(ctx context.Context) (leaders []entry) {
	for leader, err := range concurrency.ObserveLeaders(ctx, d.Client, electionName) {
		if err == nil {
			leaders = append(leaders, convertLibraryEntry(&leader))
		}
	}
	return leaders
}

// libraryContender uses either lock or election. Releasing the other sends nothing.
type libraryContender struct {
	lease    *client.Lease
	lock     *concurrency.Lock
	election *concurrency.Election
}

func (d libraryDriver) createContender(ctx context.Context, name string, ttl time.Duration) (contender, error) {
	lease, err := d.Grant(ctx, ttl)
	if err != nil {
		return nil, err
	}
	return libraryContender{lease, concurrency.NewLock(lease, name), concurrency.NewElection(lease, name)}, nil
}

func (c libraryContender) executeOperation(ctx context.Context, o *operation) (err error) {
	var revision kv.Revision
	switch o.Kind {
	case kindLock:
		revision, err = c.lock.Lock(ctx)
	case kindTryLock:
		revision, err = c.lock.TryLock(ctx)
	case kindCampaign:
		revision, err = c.election.Campaign(ctx, []byte(o.Value))
	case kindProclaim:
		revision, err = c.election.Proclaim(ctx, []byte(o.Value))
	}
	o.Revision, o.HadEffect, o.HasRandomValue = int64(revision), err == nil, o.Kind == kindLock || o.Kind == kindTryLock
	if errors.Is(err, concurrency.ErrLocked) || errors.Is(err, concurrency.ErrNotHeld) {
		return nil
	}
	return err
}

func (c libraryContender) getKey(kind operationKind) string {
	if kind == kindCampaign {
		return c.election.GetKey()
	}
	return c.lock.GetKey()
}

func (c libraryContender) getDeadline() time.Time {
	if deadline := c.lease.GetDeadline(); c.lock.Err() == nil || c.election.Err() == nil {
		return deadline
	}
	return time.Time{}
}

func (c libraryContender) isHeld() bool { return !c.getDeadline().IsZero() }

// releaseKey ignores errors, because a release continues in the background.
func (c libraryContender) releaseKey(ctx context.Context) {
	_, _ = c.lock.Unlock(ctx)
	_, _ = c.election.Resign(ctx)
}

func (c libraryContender) abandonLease() { c.lease.Abandon() }
