package etcdconn

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
)

const shedRetryDelay = 250 * time.Millisecond

// RepeatWhileShed repeats attempt, which returns a gRPC status, until that is neither "too many requests" nor
// grpcserver.ErrAbandoned, or ctx ends.
func RepeatWhileShed(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		// convertOverloadError keeps the message.
		if status.Convert(err).Message() != rpctypes.ErrTooManyRequests.Error() &&
			!errors.Is(err, grpcserver.ErrAbandoned) {
			return err
		}
		if !wakeup.Sleep(ctx, shedRetryDelay) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// convertOverloadError gives the npm package "too many requests" as FailedPrecondition, and returns any other err
// unchanged. It repeats a call at once after ResourceExhausted, and after three it avoids the host for keepalives too.
func convertOverloadError(ctx context.Context, err error) error {
	if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || IdentifyLibrary(ctx) != replication.LibraryNode {
		return err
	}
	return status.Error(codes.FailedPrecondition, status.Convert(err).Message())
}
