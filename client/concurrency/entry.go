package concurrency

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/leaseinfo"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// retryDelay precedes the repetition of a transaction that the store could not execute or resolve.
const retryDelay = 50 * time.Millisecond

// entry is one key in the queue of contenders. From reserveKey to release no other acquisition with the same Lease uses
// that key. Each key that a Lease writes has its tag: in the value for a lock, and in the name for an election.
// So the store itself tells it from the key of a stock client that shares the lease, or of a later lease with its ID.
type entry struct {
	lease *client.Lease
	key   kv.KeyRange
	// index is the argument of formatKey.
	index int
	// token is the create revision of key. It is set once, by createKey.
	token kv.Revision

	// isLeaving is true once the caller has given up the entry, whose deletion may still be in progress.
	isLeaving atomic.Bool
	// reservation ends with release or with the lease.
	reservation context.Context
	release     func()
}

type entryID struct {
	lease *client.Lease
	key   string
}

var errForeignKey = errors.New("another user of the lease ID has written the key")

// reservedEntries maps an entryID to its *entry.
var reservedEntries sync.Map

func getTag(lease *client.Lease) string { return leaseinfo.Get(lease.GetLifetime()).Tag }

// formatStockKey returns etcd's key NAME/LEASE.
func formatStockKey(lease *client.Lease, name string) string {
	return fmt.Sprintf("%s/%x", name, int64(lease.GetID()))
}

// formatKey returns firstKey for index 0, and adds -INDEX for the lease's further contenders.
func (c *claim) formatKey(index int) string {
	if index == 0 {
		return c.firstKey
	}
	return fmt.Sprintf("%s-%d", c.firstKey, index)
}

// reserveKey returns a new entry for key, or the one that uses it already.
func reserveKey(lease *client.Lease, key string) (_ *entry, isReserved bool) {
	id := entryID{lease, key}
	reservation, endReservation := context.WithCancel(lease.GetLifetime())
	e := &entry{lease: lease, key: kv.SingleKey(key), reservation: reservation}
	e.release = func() {
		reservedEntries.CompareAndDelete(id, e)
		endReservation()
	}
	if other, isTaken := reservedEntries.LoadOrStore(id, e); isTaken {
		endReservation()
		return other.(*entry), false
	}
	context.AfterFunc(reservation, e.release)
	return e, true
}

// reserveEntry reserves the first key from firstIndex on that no contender uses. It waits for one that is being
// deleted, so repeated attempts during an outage do not accumulate transactions in the background.
func (c *claim) reserveEntry(ctx context.Context, firstIndex int) (*entry, error) {
	lifetime := c.lease.GetLifetime()
	for index := firstIndex; ctx.Err() == nil && lifetime.Err() == nil; {
		switch e, isReserved := reserveKey(c.lease, c.formatKey(index)); {
		case isReserved:
			e.index = index
			return e, nil
		case e.isLeaving.Load():
			select {
			case <-e.reservation.Done():
			case <-ctx.Done():
			}
		default:
			index++
		}
	}
	if lifetime.Err() != nil {
		return nil, context.Cause(lifetime)
	}
	return nil, ctx.Err()
}

// createKey writes the key if absent has none. If that fails, it releases e. The last result is the oldest key of
// queue. ctx ends only the repetition after an unknown outcome; a transaction always runs to completion.
func (e *entry) createKey(ctx context.Context, absent, queue kv.KeyRange, value []byte) txnOutcome {
	readOldest := kv.Op{
		Range: &kv.RangeRequest{Keys: queue, SortBy: kv.FieldCreateRevision, Limit: 1, KeysOnly: true, SkipCount: true},
	}
	txn := &kv.TxnRequest{
		If:   []kv.Compare{compareCreateRevision(absent, 0)},
		Then: []kv.Op{{Put: &kv.PutRequest{Key: e.key.Key, Value: value, Lease: e.lease.GetID()}}, readOldest},
		Else: []kv.Op{e.buildCount(), readOldest},
	}
	for {
		outcome := e.executeTxn(txn)
		if outcome.hasSucceeded() {
			e.token = outcome.revision
			return outcome
		}
		// An existing key is never adopted: after a restore, its create revision may be the token of a lost history.
		shouldRepeat := false
		if errors.Is(outcome.err, kv.ErrUnknownOutcome) {
			err := e.deleteOwnKey()
			shouldRepeat = err == nil || errors.Is(err, errForeignKey)
		} else if outcome.err == nil && outcome.result.Results[0].Range.Count > 0 {
			err := e.deleteOwnKey()
			shouldRepeat, outcome.isKeyForeign = err == nil, errors.Is(err, errForeignKey)
		}
		if !shouldRepeat || ctx.Err() != nil {
			e.release()
			return outcome
		}
	}
}

// enterQueue is createKey. If ctx ends first, it continues in the background and deletes the key again.
func (e *entry) enterQueue(ctx context.Context, absent, queue kv.KeyRange, value []byte) txnOutcome {
	pending := startInBackground(func() txnOutcome { return e.createKey(ctx, absent, queue, value) })
	outcome, isReceived := waitForOutcome(ctx, pending)
	if !isReceived {
		e.isLeaving.Store(true)
		go func() {
			if (<-pending).hasSucceeded() {
				e.deleteKey()
			}
		}()
	}
	return outcome
}

// deleteKey deletes the key that createKey wrote, and releases e.
func (e *entry) deleteKey() txnOutcome {
	defer e.release()
	txn := e.buildDelete(compareCreateRevision(e.key, e.token))
	// A restore that has lost this key may have revived an earlier one.
	txn.Else = []kv.Op{{Txn: e.buildDelete(e.buildOwnershipCompare())}}
	outcome := e.executeTxn(txn)
	if errors.Is(outcome.err, kv.ErrUnknownOutcome) {
		e.executeUntilResolved(txn)
	}
	return outcome
}

// leaveQueue is deleteKey, but continues in the background if ctx ends first.
func (e *entry) leaveQueue(ctx context.Context) txnOutcome {
	e.isLeaving.Store(true)
	outcome, _ := waitForOutcome(ctx, startInBackground(e.deleteKey))
	return outcome
}

// buildOwnershipCompare returns a compare that holds if the key exists and this Lease has written it.
func (e *entry) buildOwnershipCompare() kv.Compare {
	tag := getTag(e.lease)
	if strings.Contains(string(e.key.Key), tag) {
		return kv.Compare{Keys: e.key, Field: kv.FieldCreateRevision, Operator: kv.Greater}
	}
	return kv.Compare{Keys: e.key, Field: kv.FieldValue, Operator: kv.Equal, Value: []byte(tag)}
}

// deleteOwnKey deletes the key if this Lease has written it. It returns errForeignKey if another writer's remains.
func (e *entry) deleteOwnKey() error {
	txn := e.buildDelete(e.buildOwnershipCompare())
	txn.Else = []kv.Op{e.buildCount()}
	outcome := e.executeUntilResolved(txn)
	if outcome.err == nil && !outcome.result.Succeeded && outcome.result.Results[0].Range.Count > 0 {
		return errForeignKey
	}
	return outcome.err
}

// deleteRevivedKey deletes key if the lease has written it and no contender uses it, and reports whether it is gone.
// If ctx ends first, it continues in the background.
func (c *claim) deleteRevivedKey(ctx context.Context, key []byte) (isGone bool) {
	suffix, hasLease := strings.CutPrefix(string(key), formatStockKey(c.lease, c.name))
	if !hasLease || suffix != "" && suffix[0] != '-' {
		return false
	}
	e, isReserved := reserveKey(c.lease, string(key))
	if !isReserved {
		return false
	}
	e.isLeaving.Store(true)
	outcome, _ := waitForOutcome(ctx, startInBackground(func() txnOutcome {
		defer e.release()
		return txnOutcome{err: e.deleteOwnKey()}
	}))
	return outcome.err == nil
}

func (e *entry) buildCount() kv.Op {
	return kv.Op{Range: &kv.RangeRequest{Keys: e.key, CountOnly: true}}
}

func (e *entry) buildDelete(condition kv.Compare) *kv.TxnRequest {
	return &kv.TxnRequest{If: []kv.Compare{condition}, Then: []kv.Op{{Delete: &kv.DeleteRequest{Keys: e.key}}}}
}

// executeUntilResolved repeats a deletion after each unknown outcome. It gives up if the lease ends, which deletes the
// key too.
func (e *entry) executeUntilResolved(deletion *kv.TxnRequest) txnOutcome {
	for {
		outcome := e.executeTxn(deletion)
		if !errors.Is(outcome.err, kv.ErrUnknownOutcome) || !wakeup.Sleep(e.lease.GetLifetime(), retryDelay) {
			return outcome
		}
	}
}

// executeTxn retries until the client is closed, because a key that nobody owns
// would block every contender for as long as its lease is renewed.
func (e *entry) executeTxn(txn *kv.TxnRequest) txnOutcome {
	// A key that is attached to a later lease with the same ID would outlast this one.
	expected := &kv.LeaseGrant{ID: e.lease.GetID(), GrantID: leaseinfo.Get(e.lease.GetLifetime()).GrantID}
	response, err := e.lease.GetClient().Do(context.Background(),
		&kv.Request{Op: kv.Op{Txn: txn}, ExpectedLease: expected})
	if err != nil {
		return txnOutcome{err: err}
	}
	return txnOutcome{result: response.Result.Txn, revision: response.Revision}
}

// txnOutcome holds the results of client.Txn.
type txnOutcome struct {
	result   *kv.TxnResponse
	revision kv.Revision
	err      error
	// isKeyForeign is true if createKey failed because of errForeignKey.
	isKeyForeign bool
}

func (o txnOutcome) hasSucceeded() bool { return o.err == nil && o.result.Succeeded }

// getOldestKey returns that of the queue after a transaction of createKey that has no error.
func (o txnOutcome) getOldestKey() kv.KeyValue { return o.result.Results[1].Range.KVs[0] }

func startInBackground(execute func() txnOutcome) <-chan txnOutcome {
	pending := make(chan txnOutcome, 1)
	go func() { pending <- execute() }()
	return pending
}

// waitForOutcome returns an unknown outcome and false if ctx ends first.
func waitForOutcome(ctx context.Context, pending <-chan txnOutcome) (outcome txnOutcome, isReceived bool) {
	select {
	case outcome = <-pending:
		return outcome, true
	case <-ctx.Done():
		return txnOutcome{err: fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, ctx.Err())}, false
	}
}

func compareCreateRevision(keys kv.KeyRange, revision kv.Revision) kv.Compare {
	return kv.Compare{Keys: keys, Field: kv.FieldCreateRevision, Operator: kv.Equal, Number: int64(revision)}
}
