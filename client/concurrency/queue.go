package concurrency

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// acquireHold joins the queue of contenders and waits until it is first. It returns the fencing token.
func (c *claim) acquireHold(ctx context.Context, value []byte) (kv.Revision, error) {
	lifetime := c.lease.GetLifetime()
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(lifetime, cancel)()

	if lost := c.takeAcquisition(true); lost != nil {
		lost.leaveQueue(waitCtx)
	}
	// A key that waited for the release would block every other contender too.
	err := c.waitForRelease(waitCtx, true)
	var e *entry
	if err == nil {
		e, err = c.joinWithFreeKey(waitCtx, value)
	}
	if err == nil {
		return e.token, nil
	}
	if ctx.Err() == nil && lifetime.Err() != nil {
		err = context.Cause(lifetime)
	}
	return 0, err
}

// joinWithFreeKey calls joinQueue with the first key that no other contender with the lease's ID uses.
// It waits out a lock delay.
func (c *claim) joinWithFreeKey(ctx context.Context, value []byte) (*entry, error) {
	for index := 0; ; {
		e, err := c.reserveEntry(ctx, index)
		if err != nil {
			return nil, err
		}
		switch err := c.joinQueue(ctx, e, value); {
		case errors.Is(err, errForeignKey):
			index = e.index + 1
		case !errors.Is(err, kv.ErrLockDelay):
			return e, err
		case !wakeup.Sleep(ctx, max(kv.ConvertError(err).RetryAfter, retryDelay)):
			return nil, fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

// joinQueue creates the key of e and waits until it is first. After a failure it deletes the key.
func (c *claim) joinQueue(ctx context.Context, e *entry, value []byte) error {
	created := e.enterQueue(ctx, e.key, c.prefix, value)
	if created.isKeyForeign {
		return errForeignKey
	}
	if !created.hasSucceeded() {
		return cmp.Or(created.err,
			error(kv.NewError(kv.CodeLeaseNotFound, "key %q exists, and its lease ended before it could be replaced",
				e.key.Key)))
	}
	err := c.waitUntilFirst(ctx, e, created.getOldestKey().CreateRevision == e.token)
	if err != nil {
		e.leaveQueue(ctx)
	}
	return err
}

// readPredecessor fails its compare if the key of e is gone. Otherwise its result has the next older key, if any.
func (c *claim) readPredecessor(ctx context.Context, e *entry) (*kv.TxnResponse, kv.Revision, error) {
	return c.client.Txn(ctx, &kv.TxnRequest{
		If: []kv.Compare{compareCreateRevision(e.key, e.token)},
		Then: []kv.Op{{Range: &kv.RangeRequest{
			Keys: c.prefix, MaxCreateRevision: e.token - 1, SortBy: kv.FieldCreateRevision,
			Descending: true, Limit: 1, KeysOnly: true, SkipCount: true,
		}}},
	})
}

// waitUntilFirst begins the hold once one revision has the contender's key and no older one, and the lease is valid.
func (c *claim) waitUntilFirst(ctx context.Context, e *entry, isFirst bool) error {
	for seenRevision := e.token; ; {
		if isFirst {
			if validity := c.lease.GetValidity(); c.lease.Err() == nil && validity.Err() == nil &&
				c.beginHold(validity, e, seenRevision) {
				return nil
			}
			if err := c.waitForRelease(ctx, false); err != nil {
				return err
			}
			if err := c.lease.WaitValid(ctx); err != nil {
				return err
			}
		}
		result, revision, err := c.readPredecessor(ctx, e)
		if err != nil {
			return err
		}
		if !result.Succeeded {
			return kv.NewError(kv.CodeLeaseNotFound,
				"key %q was deleted while it waited: its lease has ended, or another client deleted it", e.key.Key)
		}
		seenRevision = revision
		predecessors := result.Results[0].Range.KVs
		isFirst = len(predecessors) == 0
		if isFirst || c.deleteRevivedKey(ctx, predecessors[0].Key) {
			continue
		}
		err = waitForEvent(ctx, c.client, kv.KeyRange{Key: predecessors[0].Key},
			client.WatchOptions{StartRevision: revision + 1, SkipPuts: true})
		if err != nil {
			return err
		}
	}
}

// waitForEvent returns nil after an event, or after a compaction that may hide one, so the caller must read again.
func waitForEvent(ctx context.Context, owner *client.Client, keys kv.KeyRange, options client.WatchOptions) error {
	if err := receiveEvent(ctx, owner, keys, options); !errors.Is(err, kv.ErrCompacted) {
		return err
	}
	return nil
}

// receiveEvent returns nil after an event, and otherwise the error that ended the watch.
func receiveEvent(ctx context.Context, owner *client.Client, keys kv.KeyRange, options client.WatchOptions) error {
	watch, err := owner.Watch(ctx, keys, options)
	if err != nil {
		return err
	}
	defer watch.Close()
	_, err = watch.Next(ctx)
	return err
}
