package etcdconn

import (
	"context"
	"errors"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/zorvanne/cutover/internal/replication"
)

// grpc-go starts a goroutine for every call that arrives, before any admission queue sees it, so a greedy client could
// take all of a server's CPU and memory. The connection's reader therefore sheds the excess. It sheds no stream.
// See journal/stock-call-shedding.md.
const (
	// callLimit is the number of unary calls that a server keeps in progress. It covers a site's planned writes during
	// the 2 s for which a step may stall. A lower one costs more, because applications repeat what is shed.
	callLimit = 16384
	// minCallShare is the number of calls that a connection may always have in progress.
	minCallShare = 4
)

// callLoad counts the unary calls in progress on a server.
type callLoad struct {
	mutex     sync.Mutex
	callCount int
	// callerCount counts the connections with a call in progress.
	callerCount int
}

// tryBeginCall counts a call of c until endCall, unless the server is at its limit and c has an equal share of it.
func (l *callLoad) tryBeginCall(c *connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.callCount >= callLimit && c.callCount >= max(callLimit/l.callerCount, minCallShare) {
		return false
	}
	if c.callCount == 0 {
		l.callerCount++
	}
	c.callCount++
	l.callCount++
	return true
}

func (l *callLoad) endCall(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.callCount--
	l.callCount--
	if c.callCount == 0 {
		l.callerCount--
	}
}

func (l *callLoad) newTapHandle(c *connection) tap.ServerInHandle {
	return func(ctx context.Context, info *tap.Info) (context.Context, error) {
		if !isSheddable(info.FullMethodName) {
			return ctx, nil
		}
		if !l.tryBeginCall(c) {
			return ctx, ConvertOverloadError(ctx, rpctypes.ErrGRPCRequestTooManyRequests)
		}
		// grpc-go ends ctx on every path, including those that run no handler.
		context.AfterFunc(ctx, func() { l.endCall(c) })
		return ctx, nil
	}
}

// isSheddable reports whether method is a unary call that goes to the store.
func isSheddable(method string) bool {
	return strings.HasPrefix(method, etcdMethodPrefix+"KV/") ||
		strings.HasPrefix(method, etcdMethodPrefix+"Lease/") && method != pb.Lease_LeaseKeepAlive_FullMethodName
}

// ConvertOverloadError gives the npm package "too many requests" as FailedPrecondition, and returns any other err
// unchanged. It repeats a call at once after ResourceExhausted, and after three it avoids the host for keepalives too.
func ConvertOverloadError(ctx context.Context, err error) error {
	if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || IdentifyLibrary(ctx) != replication.LibraryNode {
		return err
	}
	return status.Error(codes.FailedPrecondition, status.Convert(err).Message())
}
