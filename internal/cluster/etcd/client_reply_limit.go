package etcd

import (
	"context"
	"regexp"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// minEtcdReplyLimit is the reply that a gateway's slot covers. etcd builds a larger one twice, because only its refusal
// tells how much to reserve.
const minEtcdReplyLimit = 16 << 20

type replyLimitKey struct{}

// WithReplyLimit makes Client.Txn refuse a reply of over limitBytes before it receives it. On etcd the limit is at
// least minEtcdReplyLimit.
func WithReplyLimit(ctx context.Context, limitBytes int) context.Context {
	return context.WithValue(ctx, replyLimitKey{}, limitBytes)
}

// getReplyLimit returns 0 if ctx has none.
func getReplyLimit(ctx context.Context) int {
	limitBytes, _ := ctx.Value(replyLimitKey{}).(int)
	return limitBytes
}

var messageLimitPattern = regexp.MustCompile(`larger than max \((\d+) vs\. (\d+)\)`)

// ParseSizeRefusal returns the size of a message that either end of a gRPC call has refused, and that end's limit.
func ParseSizeRefusal(err error) (size, limit int64, isRefusal bool) {
	match := messageLimitPattern.FindStringSubmatch(status.Convert(err).Message())
	if status.Code(err) != codes.ResourceExhausted || match == nil {
		return 0, 0, false
	}
	size, sizeErr := strconv.ParseInt(match[1], 10, 64)
	limit, limitErr := strconv.ParseInt(match[2], 10, 64)
	return size, limit, sizeErr == nil && limitErr == nil
}
