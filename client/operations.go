package client

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// DefaultPageSize is the number of keys that Range and RangePages read with one request.
const DefaultPageSize = 1000

// pageSizeDivisor shrinks a page that exceeds kv.MaxReadReplyBytes. One step suffices from DefaultPageSize.
const pageSizeDivisor = 8

type readOptions struct {
	monotonic bool
	keysOnly  bool
	revision  kv.Revision
	limit     int64
	pageSize  int64
}

// ReadOption modifies a read. Without any, a read is linearizable.
type ReadOption func(readOptions) readOptions

// Monotonic lets any node answer without a quorum. The result may be stale,
// but is never older than a revision that this client has seen.
func Monotonic() ReadOption {
	return func(o readOptions) readOptions { o.monotonic = true; return o }
}

// AtRevision reads the state at revision.
func AtRevision(revision kv.Revision) ReadOption {
	return func(o readOptions) readOptions { o.revision = revision; return o }
}

// KeysOnly omits the values.
func KeysOnly() ReadOption {
	return func(o readOptions) readOptions { o.keysOnly = true; return o }
}

// WithLimit reads at most keyCount keys in total. 0 means no limit.
func WithLimit(keyCount int64) ReadOption {
	return func(o readOptions) readOptions { o.limit = keyCount; return o }
}

// WithPageSize reads at most keyCount keys with each request. 0 means DefaultPageSize.
func WithPageSize(keyCount int64) ReadOption {
	return func(o readOptions) readOptions { o.pageSize = keyCount; return o }
}

func applyReadOptions(options []ReadOption) readOptions {
	var settings readOptions
	for _, option := range options {
		settings = option(settings)
	}
	if settings.pageSize <= 0 {
		settings.pageSize = DefaultPageSize
	}
	return settings
}

// readPage returns up to limit keys and the revision that they were read at.
func (c *Client) readPage(
	ctx context.Context, keys kv.KeyRange, limit int64, settings readOptions,
) (*kv.RangeResponse, kv.Revision, error) {
	response, err := c.Do(ctx, &kv.Request{
		Op: kv.Op{Range: &kv.RangeRequest{
			Keys: keys, Limit: limit, Revision: settings.revision, KeysOnly: settings.keysOnly, SkipCount: true,
		}},
		Monotonic: settings.monotonic,
	})
	if err != nil {
		return nil, 0, err
	}
	if settings.revision > 0 {
		return response.Result.Range, settings.revision, nil
	}
	return response.Result.Range, response.Revision, nil
}

// Get returns key, or nil if it does not exist, and the revision that it was read at.
func (c *Client) Get(ctx context.Context, key string, options ...ReadOption) (*kv.KeyValue, kv.Revision, error) {
	page, revision, err := c.readPage(ctx, kv.SingleKey(key), 0, applyReadOptions(options))
	if err != nil || len(page.KVs) == 0 {
		return nil, revision, err
	}
	return &page.KVs[0], revision, nil
}

// Range returns keys in key order, and the one revision that all were read at.
func (c *Client) Range(
	ctx context.Context, keys kv.KeyRange, options ...ReadOption,
) ([]kv.KeyValue, kv.Revision, error) {
	var all []kv.KeyValue
	revision, err := c.RangePages(ctx, keys, func(page []kv.KeyValue) error {
		if all == nil {
			all = slices.Clip(page)
		} else {
			all = append(all, page...)
		}
		return nil
	}, options...)
	if err != nil {
		return nil, 0, err
	}
	return all, revision, nil
}

// RangePages is Range for a result that is too large to hold: it passes each
// page to visit, and stops at visit's first error. It returns kv.ErrCompacted
// if the revision is compacted between two pages.
func (c *Client) RangePages(
	ctx context.Context, keys kv.KeyRange, visit func(page []kv.KeyValue) error, options ...ReadOption,
) (kv.Revision, error) {
	settings := applyReadOptions(options)
	// overlapCount counts the visited keys that keys still includes, because the start after a very long key had to be
	// cut.
	var overlapCount int
	emptyRequest := kv.Request{
		Group: c.config.Group, Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.KeyRange{End: keys.End}}},
	}
	maxStartBytes := kv.MaxRequestBytes - emptyRequest.GetSize()
	for readCount := int64(0); ; {
		limit := settings.pageSize
		if settings.limit > 0 {
			limit = min(limit, settings.limit-readCount)
		}
		page, revision, err := c.readPage(ctx, keys, limit+int64(overlapCount), settings)
		if errors.Is(err, kv.ErrReplyTooLarge) && limit > 1 {
			settings.pageSize = max(1, limit/pageSizeDivisor)
			continue
		}
		if err != nil {
			return 0, err
		}
		if len(page.KVs) <= overlapCount {
			return revision, nil
		}
		unvisited := page.KVs[overlapCount:]
		start := append(slices.Clip(unvisited[len(unvisited)-1].Key), 0)
		keys.Key = start[:min(len(start), maxStartBytes)]
		startIndex, _ := slices.BinarySearchFunc(page.KVs, keys.Key, func(pair kv.KeyValue, key []byte) int {
			return bytes.Compare(pair.Key, key)
		})
		overlapCount = len(page.KVs) - startIndex
		readCount += int64(len(unvisited))
		if err := visit(unvisited); err != nil {
			return 0, err
		}
		if !page.More || readCount == settings.limit {
			return revision, nil
		}
		// The first page fixed the revision, so the others need no quorum.
		settings.revision, settings.monotonic = revision, true
	}
}

// GetRevision returns the current revision.
func (c *Client) GetRevision(ctx context.Context) (kv.Revision, error) {
	return c.executeForRevision(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}})
}

// Put writes key and returns the revision of the write.
func (c *Client) Put(ctx context.Context, key string, value []byte) (kv.Revision, error) {
	return c.PutWithLease(ctx, key, value, 0)
}

// PutWithLease is Put for a key that is deleted when lease ends.
func (c *Client) PutWithLease(ctx context.Context, key string, value []byte, lease kv.LeaseID) (kv.Revision, error) {
	return c.executeForRevision(ctx,
		&kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(key), Value: value, Lease: lease}}})
}

// Delete deletes keys in one revision.
func (c *Client) Delete(ctx context.Context, keys kv.KeyRange) (deletedCount int64, revision kv.Revision, err error) {
	response, err := c.Do(ctx, &kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: keys}}})
	if err != nil {
		return 0, 0, err
	}
	return response.Result.Delete.DeletedCount, response.Revision, nil
}

// Txn executes txn and returns its result and the revision after it. A failed compare is not an error.
func (c *Client) Txn(ctx context.Context, txn *kv.TxnRequest) (*kv.TxnResponse, kv.Revision, error) {
	response, err := c.Do(ctx, &kv.Request{Op: kv.Op{Txn: txn}})
	if err != nil {
		return nil, 0, err
	}
	return response.Result.Txn, response.Revision, nil
}

// Compact discards the history before revision.
func (c *Client) Compact(ctx context.Context, revision kv.Revision) error {
	_, err := c.Do(ctx, &kv.Request{Compact: &kv.CompactRequest{Revision: revision}})
	return err
}

func (c *Client) executeForRevision(ctx context.Context, request *kv.Request) (kv.Revision, error) {
	response, err := c.Do(ctx, request)
	if err != nil {
		return 0, err
	}
	return response.Revision, nil
}
