// Package upstream tells a server how large a reply it has received from another server for a call that it serves.
// It keeps the dialing side, which the client library links, independent of package budget.
package upstream

import (
	"context"
	"sync/atomic"
)

// SmallReplyBytes is the size up to which a reply is not recorded.
const SmallReplyBytes = 32 << 10

type replyBytesKey struct{}

// NewContext returns a context for which RecordReply stores the size in replyBytes.
func NewContext(ctx context.Context, replyBytes *atomic.Int64) context.Context {
	return context.WithValue(ctx, replyBytesKey{}, replyBytes)
}

// RecordReply records a reply of size bytes to a request that was sent with ctx.
func RecordReply(ctx context.Context, size int) {
	if size <= SmallReplyBytes {
		return
	}
	if replyBytes, found := ctx.Value(replyBytesKey{}).(*atomic.Int64); found {
		replyBytes.Store(int64(size))
	}
}
