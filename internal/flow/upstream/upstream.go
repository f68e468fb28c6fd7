// Package upstream tells a server how large a reply it has received from another server for a call that it serves.
// It keeps the dialing side, which the client library links, independent of package budget.
package upstream

import "context"

// SmallReplyBytes is the size up to which a reply is not recorded.
const SmallReplyBytes = 32 << 10

// Call is a call that this server serves.
type Call interface{ RecordUpstreamReply(size int) }

type callKey struct{}

// NewContext returns a context for which RecordReply tells call.
func NewContext(ctx context.Context, call Call) context.Context {
	return context.WithValue(ctx, callKey{}, call)
}

// FindCall returns the argument of NewContext, or nil.
func FindCall(ctx context.Context) Call {
	call, _ := ctx.Value(callKey{}).(Call)
	return call
}

// RecordReply records a reply of size bytes to a request that was sent with ctx.
func RecordReply(ctx context.Context, size int) {
	if size <= SmallReplyBytes {
		return
	}
	if call := FindCall(ctx); call != nil {
		call.RecordUpstreamReply(size)
	}
}
