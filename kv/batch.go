package kv

import "context"

const (
	// MaxBatchSize bounds the requests of one BatchService.DoBatch.
	MaxBatchSize = 64
	// MaxBatchedReplyBytes bounds the Result of each.
	MaxBatchedReplyBytes = 16 << 10
	maxBatchedLeaseCount = 64
)

// BatchService is a Service that can execute several requests with the waits of one.
type BatchService interface {
	Service
	// DoBatch sets responses[i] to what Do would return for requests[i], or leaves it nil for the caller to call Do, as
	// it does in place of any error of a request. The requests are IsBatchable, and either all renewals or all reads of
	// one Group and IsDeferred. An error means that the whole batch was shed or cancelled before it began.
	DoBatch(ctx context.Context, requests []*Request, responses []*Response) error
}

// IsBatchable reports whether r is a small renewal, or a linearizable read of one key's current value.
// Either is safe to repeat, and takes a bounded time.
func (r *Request) IsBatchable() bool {
	if r.Renew != nil {
		return len(r.Renew.IDs) <= maxBatchedLeaseCount
	}
	read := r.Op.Range
	return read != nil && len(read.Keys.End) == 0 && read.Revision <= 0 && !r.Monotonic
}
