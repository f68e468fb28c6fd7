package etcdconn

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/replication"
)

// convertOverloadError gives the npm package "too many requests" as FailedPrecondition, and returns any other err
// unchanged. It repeats a call at once after ResourceExhausted, and after three it avoids the host for keepalives too.
func convertOverloadError(ctx context.Context, err error) error {
	if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || IdentifyLibrary(ctx) != replication.LibraryNode {
		return err
	}
	return status.Error(codes.FailedPrecondition, status.Convert(err).Message())
}
