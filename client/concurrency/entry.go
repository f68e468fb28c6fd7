package concurrency

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/leaseinfo"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// entry is one key in the queue of contenders. From reserveEntry to release no other acquisition with the same Lease uses
// that key. A stock client that shares the lease may, and so may the holder of a later lease with its ID.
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

// entryValue is the initial value of an entry's key. If isUnique, no other acquisition writes data.
type entryValue struct {
	data     []byte
	isUnique bool
}

var errForeignKey = errors.New("another user of the lease ID has written the key")

// reservedEntries maps an entryID to its *entry.
var reservedEntries sync.Map

// formatKey returns etcd's key NAME/LEASE for index 0, and NAME/LEASE-INDEX for the lease's further contenders.
func formatKey(lease *client.Lease, name string, index int) string {
	key := fmt.Sprintf("%s/%x", name, int64(lease.GetID()))
	if index > 0 {
		key = fmt.Sprintf("%s-%d", key, index)
	}
	return key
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

// reserveEntry reserves the first key from firstIndex on that no contender uses. It waits for one that is being deleted,
// so repeated attempts during an outage do not accumulate transactions in the background.
func reserveEntry(ctx context.Context, lease *client.Lease, name string, firstIndex int) (*entry, error) {
	lifetime := lease.GetLifetime()
	for index := firstIndex; ctx.Err() == nil && lifetime.Err() == nil; {
		switch e, isReserved := reserveKey(lease, formatKey(lease, name, index)); {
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

// createKey writes the key if absent has none, and then executes extra. If that fails, it releases e.
// ctx ends only the repetition after an unknown outcome; a transaction always runs to completion.
func (e *entry) createKey(ctx context.Context, absent kv.KeyRange, value entryValue, extra []kv.Op) txnOutcome {
	txn := &kv.TxnRequest{
		If:   []kv.Compare{compareCreateRevision(absent, 0)},
		Then: append([]kv.Op{{Put: &kv.PutRequest{Key: e.key.Key, Value: value.data, Lease: e.lease.GetID()}}}, extra...),
		Else: []kv.Op{{Range: &kv.RangeRequest{Keys: e.key, CountOnly: true}}},
	}
	for {
		floor := e.lease.GetClient().GetFloor()
		outcome := e.executeTxn(txn)
		if outcome.hasSucceeded() {
			e.token = outcome.revision
			getTokenHistory(e.lease).recordToken(e.key.Key, e.token)
			return outcome
		}
		// An existing key is never adopted: after a restore, its create revision may be the token of a lost history.
		shouldRepeat := false
		if errors.Is(outcome.err, kv.ErrUnknownOutcome) {
			err := e.deleteOwnerlessKey(&unresolvedPut{value, floor})
			shouldRepeat = err == nil || errors.Is(err, errForeignKey)
		} else if outcome.err == nil && outcome.result.Results[0].Range.Count > 0 {
			err := e.deleteOwnerlessKey(nil)
			shouldRepeat, outcome.isKeyForeign = err == nil, errors.Is(err, errForeignKey)
		}
		if !shouldRepeat || ctx.Err() != nil {
			e.release()
			return outcome
		}
	}
}

// enterQueue is createKey. If ctx ends first, it continues in the background and deletes the key again.
func (e *entry) enterQueue(ctx context.Context, absent kv.KeyRange, value entryValue, extra ...kv.Op) txnOutcome {
	pending := startInBackground(func() txnOutcome { return e.createKey(ctx, absent, value, extra) })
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
	outcome := e.executeTxn(e.buildDelete(e.token))
	// A restore that has lost this key may have revived an earlier one.
	if errors.Is(outcome.err, kv.ErrUnknownOutcome) || outcome.err == nil && !outcome.result.Succeeded {
		_ = e.deleteOwnerlessKey(nil)
	}
	return outcome
}

// leaveQueue is deleteKey, but continues in the background if ctx ends first.
func (e *entry) leaveQueue(ctx context.Context) txnOutcome {
	e.isLeaving.Store(true)
	outcome, _ := waitForOutcome(ctx, startInBackground(e.deleteKey))
	return outcome
}

// unresolvedPut is a put with an unknown outcome, which was sent after the revision floor.
type unresolvedPut struct {
	entryValue
	floor kv.Revision
}

// deleteOwnerlessKey deletes the key if this Lease has written it, or may have with put, which can be nil.
// Otherwise it returns errForeignKey. It gives up if the lease ends, which deletes the key too.
func (e *entry) deleteOwnerlessKey(put *unresolvedPut) error {
	lifetime := e.lease.GetLifetime()
	for {
		stored, _, err := e.lease.GetClient().Get(lifetime, string(e.key.Key))
		if err != nil || stored == nil {
			return err
		}
		history := getTokenHistory(e.lease)
		matchesPut := put != nil && stored.CreateRevision > put.floor && bytes.Equal(stored.Value, put.data)
		if !matchesPut && stored.CreateRevision > history.getLastToken(e.key.Key) {
			return errForeignKey
		}
		if !matchesPut || !put.isUnique {
			if err := e.confirmGrant(); err != nil {
				return err
			}
		}
		history.recordToken(e.key.Key, stored.CreateRevision)
		if err := e.executeTxn(e.buildDelete(stored.CreateRevision)).err; !errors.Is(err, kv.ErrUnknownOutcome) {
			return err
		}
	}
}

// deleteRevivedKey deletes stored if lease has written it and no contender uses it, and reports whether it is gone.
// If ctx ends first, it continues in the background.
func deleteRevivedKey(ctx context.Context, lease *client.Lease, stored kv.KeyValue) (isGone bool) {
	if stored.CreateRevision > getTokenHistory(lease).getLastToken(stored.Key) {
		return false
	}
	e, isReserved := reserveKey(lease, string(stored.Key))
	if !isReserved {
		return false
	}
	e.isLeaving.Store(true)
	outcome, _ := waitForOutcome(ctx, startInBackground(func() txnOutcome {
		defer e.release()
		return txnOutcome{err: e.deleteOwnerlessKey(nil)}
	}))
	return outcome.err == nil
}

// confirmGrant returns nil if the store still has the lease, so that no later one with its ID can have written the key.
func (e *entry) confirmGrant() error {
	lifetime, renewal := e.lease.GetLifetime(), &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{e.lease.GetID()}}}
	// A renewal that arrives late would keep the lease after its holder has exited.
	if e.isGrantStored(lifetime) {
		return context.Cause(lifetime)
	}
	for {
		// A reply that describes another grant ends lifetime.
		if _, err := e.lease.GetClient().Do(lifetime, renewal); err == nil || !wakeup.Sleep(lifetime, keyCheckInterval) {
			return context.Cause(lifetime)
		}
	}
}

// isGrantStored reads the lease, which does not restart its TTL. It returns false if lifetime ends first.
func (e *entry) isGrantStored(lifetime context.Context) bool {
	inspection := &kv.Request{InspectLease: &kv.InspectLeaseRequest{ID: e.lease.GetID()}}
	for {
		if response, err := e.lease.GetClient().Do(lifetime, inspection); err == nil {
			return slices.ContainsFunc(response.Leases, func(stored kv.Lease) bool {
				return leaseinfo.MatchesGrant(stored, leaseinfo.GetGrantID(lifetime), e.lease.GetTTL())
			})
		}
		if !wakeup.Sleep(lifetime, keyCheckInterval) {
			return false
		}
	}
}

func (e *entry) buildDelete(token kv.Revision) *kv.TxnRequest {
	return &kv.TxnRequest{If: []kv.Compare{compareCreateRevision(e.key, token)}, Then: []kv.Op{{Delete: &kv.DeleteRequest{Keys: e.key}}}}
}

// executeTxn retries until the client is closed, because a key that nobody owns
// would block every contender for as long as its lease is renewed.
func (e *entry) executeTxn(txn *kv.TxnRequest) txnOutcome {
	// A key that is attached to a later lease with the same ID would outlast this one.
	expected := &kv.LeaseGrant{ID: e.lease.GetID(), GrantID: leaseinfo.GetGrantID(e.lease.GetLifetime())}
	response, err := e.lease.GetClient().Do(context.Background(), &kv.Request{Op: kv.Op{Txn: txn}, ExpectedLease: expected})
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
