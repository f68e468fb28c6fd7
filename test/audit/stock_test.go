//go:build faults

package audit_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/zorvanne/cutover/kv"
)

// stockDriver is etcd's own client. Only two errors of a write promise that it had no effect.
type stockDriver struct{ *clientv3.Client }

func convertStockEntry(keyValue *mvccpb.KeyValue) entry {
	if keyValue == nil {
		return entry{}
	}
	return entry{
		string(keyValue.Key), removePadding(keyValue.Value), keyValue.CreateRevision, keyValue.ModRevision,
		keyValue.Version,
	}
}

func convertStockEntries(keyValues []*mvccpb.KeyValue) (entries []entry) {
	for _, keyValue := range keyValues {
		entries = append(entries, convertStockEntry(keyValue))
	}
	return entries
}

func (d stockDriver) executeOperation(ctx context.Context, o *operation) error {
	if !o.isRead() {
		err := d.executeWrite(ctx, o)
		if errors.Is(err, rpctypes.ErrTooManyRequests) {
			o.Outcome = outcomeRejected
		} else if errors.Is(err, rpctypes.ErrLeaseNotFound) && o.Kind != kindRevoke {
			// clientv3 repeats a revocation, whose first copy may have ended the lease.
			o.Outcome = outcomeLeaseNotFound
		}
		return err
	}
	err := d.readRange(ctx, o)
	if errors.Is(err, rpctypes.ErrCompacted) {
		o.Outcome = outcomeCompacted
	} else if errors.Is(err, rpctypes.ErrFutureRev) {
		o.Outcome = outcomeFutureRevision
	}
	return err
}

// readRange reads later pages at the revision of the first, as kube-apiserver does.
func (d stockDriver) readRange(ctx context.Context, o *operation) error {
	options := []clientv3.OpOption{clientv3.WithRange(clientv3.GetPrefixRangeEnd(o.Key))}
	switch o.Kind {
	case kindSerializableRead:
		options = append(options, clientv3.WithSerializable())
	case kindLeaderRead:
		options = clientv3.WithFirstCreate()
	case kindKeyRead:
		options = nil
	case kindPagedRead:
		options = append(options, clientv3.WithLimit(pageSize))
	}
	for key := o.Key; ; sleepFor(ctx, pageInterval) {
		page, err := d.Get(ctx, key, append(options, clientv3.WithRev(o.ReadRevision))...)
		if err != nil {
			return err
		}
		o.ReadRevision, o.Entries = cmp.Or(o.ReadRevision, page.Header.Revision),
			append(o.Entries, convertStockEntries(page.Kvs)...)
		if o.Kind != kindPagedRead || !page.More {
			o.Revision = o.ReadRevision
			return nil
		}
		key = o.Entries[len(o.Entries)-1].Key + "\x00"
	}
}

func (d stockDriver) executeWrite(ctx context.Context, o *operation) error {
	op := clientv3.OpPut(o.Key, addPadding(o.Value), clientv3.WithLease(clientv3.LeaseID(o.Lease)))
	switch o.Kind {
	case kindCompareAndSwap:
		op = clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(o.Key), "=", o.ExpectedRevision)},
			[]clientv3.Op{op}, nil)
	case kindGuardedPut:
		op = clientv3.OpTxn([]clientv3.Cmp{
			clientv3.Compare(clientv3.CreateRevision(o.GuardKey), "=", o.ExpectedRevision),
		}, []clientv3.Op{op}, nil)
	case kindDelete:
		op = clientv3.OpDelete(o.Key)
	case kindTransaction:
		op = clientv3.OpTxn(nil, []clientv3.Op{
			clientv3.OpPut(o.Key, o.Value, clientv3.WithPrevKV()), clientv3.OpPut(o.Key+copySuffix, o.Value+copySuffix),
			clientv3.OpGet(o.Key, clientv3.WithPrefix()),
		}, nil)
	case kindRevoke:
		response, err := d.Revoke(ctx, clientv3.LeaseID(o.Lease))
		if err == nil {
			o.Revision = response.Header.Revision
		}
		return err
	}
	response, err := d.Do(ctx, op)
	switch {
	case err != nil:
		return err
	case response.Put() != nil:
		o.Revision, o.HadEffect = response.Put().Header.Revision, true
	case response.Txn() != nil:
		o.Revision, o.HadEffect = response.Txn().Header.Revision, response.Txn().Succeeded
		if results := response.Txn().Responses; o.Kind == kindTransaction {
			o.Entries = append([]entry{convertStockEntry(results[0].GetResponsePut().PrevKv)},
				convertStockEntries(results[2].GetResponseRange().Kvs)...)
		}
	case response.Del() != nil:
		o.Revision, o.HadEffect = response.Del().Header.Revision, response.Del().Deleted > 0
	}
	return nil
}

func (d stockDriver) runWatch(ctx context.Context, watch *watchRecord, onStart func(), deliver func([]entry)) {
	options := []clientv3.OpOption{
		clientv3.WithRev(watch.StartRevision), clientv3.WithProgressNotify(), clientv3.WithCreatedNotify(),
	}
	if !watch.IsSingleKey {
		options = append(options, clientv3.WithPrefix())
	}
	if watch.SkipsPuts {
		options = append(options, clientv3.WithFilterPut())
	}
	if watch.SkipsDeletes {
		options = append(options, clientv3.WithFilterDelete())
	}
	if watch.WithPrevious {
		options = append(options, clientv3.WithPrevKV())
	}
	var err error
	for response := range d.Watch(ctx, watch.Prefix, options...) {
		if response.Created && watch.StartRevision == 0 {
			watch.StartRevision = response.Header.Revision + 1
			onStart()
		}
		var entries []entry
		for _, event := range response.Events {
			entries = append(entries, convertStockEntry(event.Kv))
			if watch.WithPrevious {
				watch.Previous = append(watch.Previous, convertStockEntry(event.PrevKv))
			}
		}
		if len(entries) > 0 {
			deliver(entries)
		}
		if response.IsProgressNotify() {
			watch.Cursor = max(watch.Cursor, response.Header.Revision)
		}
		watch.IsCompacted, err = response.CompactRevision != 0, response.Err()
	}
	if !watch.IsCompacted && ctx.Err() == nil {
		watch.Error = fmt.Sprint("a closed channel: ", err)
	}
}

func (d stockDriver) grantLease(ctx context.Context, ttl time.Duration) (int64, error) {
	id, _, err := d.sendGrant(ctx, ttl)
	return id, err
}

// sendGrant returns the TTL for which the lease must last: the longer of ttl and the one in the reply.
func (d stockDriver) sendGrant(ctx context.Context, ttl time.Duration) (id int64, grantedTTL time.Duration, err error) {
	response, err := d.Grant(ctx, int64(ttl.Seconds()))
	if err != nil {
		return 0, 0, err
	}
	return int64(response.ID), max(ttl, time.Duration(response.TTL)*time.Second), nil
}

func (d stockDriver) renewLease(ctx context.Context, id int64) error {
	_, err := d.KeepAliveOnce(ctx, clientv3.LeaseID(id))
	if errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return kv.ErrLeaseNotFound
	}
	return err
}

func (d stockDriver) compactHistory(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, stockTimeout)
	defer cancel()
	_, err := d.Compact(ctx, revision)
	return err
}

// keepLease calls KeepAlive again whenever it ends, because clientv3 stops renewing after a TTL without a reply.
func (d stockDriver) keepLease(ctx context.Context, ttl time.Duration) (int64, error) {
	id, err := d.grantLease(ctx, ttl)
	if err != nil {
		return 0, err
	}
	go func() {
		for ctx := d.Ctx(); ctx.Err() == nil; sleepFor(ctx, 100*time.Millisecond) {
			replies, err := d.KeepAlive(ctx, clientv3.LeaseID(id))
			for open := err == nil; open; {
				_, open = <-replies
			}
		}
	}()
	return id, nil
}

func (d stockDriver) createSession(ctx context.Context, ttl time.Duration) (*concurrency.Session, error) {
	id, err := d.grantLease(ctx, ttl)
	if err != nil {
		return nil, err
	}
	return concurrency.NewSession(d.Client, concurrency.WithLease(clientv3.LeaseID(id)))
}

func (d stockDriver) observeLeaders(ctx context.Context) (leaders []entry) {
	session, err := d.createSession(ctx, shortTTL)
	if err != nil {
		return nil
	}
	session.Orphan() // Observe uses only the session's client.
	for response := range concurrency.NewElection(session, electionName).Observe(ctx) {
		leaders = append(leaders, convertStockEntries(response.Kvs)...)
	}
	return leaders
}

// stockContender uses either mutex or election. Releasing the other sends nothing.
type stockContender struct {
	key      string
	session  *concurrency.Session
	mutex    *concurrency.Mutex
	election *concurrency.Election
}

func (d stockDriver) createContender(ctx context.Context, name string, ttl time.Duration) (contender, error) {
	session, err := d.createSession(ctx, ttl)
	if err != nil {
		return nil, err
	}
	return stockContender{
		fmt.Sprintf("%s/%x", name, session.Lease()), session, concurrency.NewMutex(session, name),
		concurrency.NewElection(session, name),
	}, nil
}

// executeOperation leaves the Revision of a conflict at 0, because etcd's TryLock does not return it.
func (c stockContender) executeOperation(ctx context.Context, o *operation) (err error) {
	switch o.Kind {
	case kindLock:
		err = c.mutex.Lock(ctx)
	case kindTryLock:
		err = c.mutex.TryLock(ctx)
	case kindCampaign:
		err = c.election.Campaign(ctx, o.Value)
	case kindProclaim:
		err = c.election.Proclaim(ctx, o.Value)
	}
	switch {
	case errors.Is(err, concurrency.ErrLocked):
		return nil
	case errors.Is(err, concurrency.ErrElectionNotLeader):
		o.Outcome = outcomeRejected
	case err != nil:
	case o.Kind == kindCampaign || o.Kind == kindProclaim:
		o.Revision, o.HadEffect = c.election.Header().Revision, true
	default:
		guard := c.mutex.IsOwner()
		o.Revision, o.HadEffect = guard.GetCompare().GetCreateRevision(), true
	}
	return err
}

func (c stockContender) getKey(operationKind) string { return c.key }

// getDeadline returns a zero time: etcd's recipes guarantee exclusion only to a guarded write.
func (stockContender) getDeadline() time.Time { return time.Time{} }

func (c stockContender) isHeld() bool {
	select {
	case <-c.session.Done():
		return false
	default:
		return true
	}
}

// releaseKey ignores errors, because the lease expires after one.
func (c stockContender) releaseKey(ctx context.Context) {
	_ = c.mutex.Unlock(ctx)
	_ = c.election.Resign(ctx)
}

func (c stockContender) abandonLease() { c.session.Orphan() }
