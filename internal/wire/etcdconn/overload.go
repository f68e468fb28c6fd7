package etcdconn

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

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
	// sustainedCallLimit is the number of unary calls that a server keeps in progress in an overload.
	sustainedCallLimit = 4096
	// burstCallLimit holds instead until the server has had over half of sustainedCallLimit for burstDuration.
	// They cover a site's planned writes on one server during the 2 s for which a migration step may stall.
	burstCallLimit = 16384
	burstDuration  = 3 * time.Second
	// minCallShare is the number of calls that a connection may always have in progress.
	minCallShare = 4
)

// callLoad counts the unary calls in progress on a server.
type callLoad struct {
	mutex     sync.Mutex
	callCount int
	// callerCount counts the connections with a call in progress.
	callerCount int
	// busySince is zero while callCount is at most half of sustainedCallLimit.
	busySince time.Time
}

// tryBeginCall counts a call of c until endCall, unless the server is at its limit and c has an equal share of it.
func (l *callLoad) tryBeginCall(c *connection, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := burstCallLimit
	if !l.busySince.IsZero() && now.Sub(l.busySince) >= burstDuration {
		limit = sustainedCallLimit
	}
	if l.callCount >= limit && c.callCount >= max(limit/l.callerCount, minCallShare) {
		return false
	}
	if c.callCount == 0 {
		l.callerCount++
	}
	c.callCount++
	l.callCount++
	if l.callCount > sustainedCallLimit/2 && l.busySince.IsZero() {
		l.busySince = now
	}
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
	if l.callCount <= sustainedCallLimit/2 {
		l.busySince = time.Time{}
	}
}

func (l *callLoad) newTapHandle(c *connection) tap.ServerInHandle {
	return func(ctx context.Context, info *tap.Info) (context.Context, error) {
		if !isSheddable(info.FullMethodName) {
			return ctx, nil
		}
		if !l.tryBeginCall(c, time.Now()) {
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
