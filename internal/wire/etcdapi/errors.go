package etcdapi

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

// etcdErrors holds the errors that clientv3 recognizes by their exact text.
var etcdErrors = map[kv.Code]error{
	kv.CodeCompacted:        rpctypes.ErrGRPCCompacted,
	kv.CodeFutureRevision:   rpctypes.ErrGRPCFutureRev,
	kv.CodeLeaseNotFound:    rpctypes.ErrGRPCLeaseNotFound,
	kv.CodeLeaseExists:      rpctypes.ErrGRPCLeaseExist,
	kv.CodeLeaseTTLTooLarge: rpctypes.ErrGRPCLeaseTTLTooLarge,
	kv.CodeEmptyKey:         rpctypes.ErrGRPCEmptyKey,
	kv.CodeKeyNotFound:      rpctypes.ErrGRPCKeyNotFound,
	kv.CodeValueProvided:    rpctypes.ErrGRPCValueProvided,
	kv.CodeLeaseProvided:    rpctypes.ErrGRPCLeaseProvided,
	kv.CodeTooManyOps:       rpctypes.ErrGRPCTooManyOps,
	kv.CodeDuplicateKey:     rpctypes.ErrGRPCDuplicateKey,
	kv.CodeRequestTooLarge:  rpctypes.ErrGRPCRequestTooLarge,
	kv.CodeInvalidSort:      rpctypes.ErrGRPCInvalidSortOption,
	kv.CodeLimitExceeded:    rpctypes.ErrGRPCRequestTooManyRequests,
	kv.CodeOverloaded:       rpctypes.ErrGRPCRequestTooManyRequests,
	kv.CodeNoSpace:          rpctypes.ErrGRPCNoSpace,
	kv.CodePermissionDenied: rpctypes.ErrGRPCPermissionDenied,
}

// errNotServing makes clientv3 reopen a watch stream without telling the application,
// which it does for any Unavailable status except "no leader".
var errNotServing = status.Error(codes.Unavailable, "cutover: this server is cut off or behind; reconnect to another")

// errStopping has the same effect as errNotServing.
var errStopping = status.Error(codes.Unavailable, "cutover: this server is stopping; reconnect to another")

var errUnknownMembers = status.Error(codes.FailedPrecondition,
	"cutover: this server cannot list members: a node needs --etcd-endpoints, and a gateway needs --plan or a site "+
		"with dedicated gateways")

// lockDelayError has a code that no stock client repeats, and that npm counts as no failure of the host.
type lockDelayError struct {
	message string
	// remaining is a lower bound, because the lease clock runs no faster than time.
	remaining time.Duration
}

func (e lockDelayError) Error() string {
	return "cutover: " + e.message + "; the request had no effect"
}

// GRPCStatus is called by package status.
func (e lockDelayError) GRPCStatus() *status.Status {
	return status.New(codes.FailedPrecondition, e.Error())
}

// convertError returns the gRPC status for an error of kv.Service, or nil for nil. It never
// gives Canceled or DeadlineExceeded, after which clientv3 repeats a write and ends a watch.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	// The last copy's refusal does not settle an earlier one.
	if errors.Is(err, kv.ErrUnknownOutcome) {
		return rpctypes.ErrGRPCTimeout
	}
	converted := kv.ConvertError(err)
	if etcdError, found := etcdErrors[converted.Code]; found {
		return etcdError
	}
	code := codes.Unavailable
	switch converted.Code {
	case kv.CodeInvalidRequest:
		code = codes.InvalidArgument
	case kv.CodeLockDelay:
		return lockDelayError{converted.Message, converted.RetryAfter}
	case kv.CodeReplyTooLarge:
		code = codes.ResourceExhausted
	}
	// The prefix also keeps the text from matching one that makes clientv3 retry a write.
	return status.Error(code, "cutover: "+converted.Message)
}

// replaceUnavailable gives the npm package FailedPrecondition, with suffix after the message, in place of Unavailable.
// After that code it repeats any call and closes its connection, and after three in a row it avoids the host for 5 s.
func replaceUnavailable(ctx context.Context, err error, suffix string) error {
	if status.Code(err) != codes.Unavailable || etcdconn.IdentifyLibrary(ctx) != replication.LibraryNode {
		return err
	}
	return status.Error(codes.FailedPrecondition, status.Convert(err).Message()+suffix)
}
