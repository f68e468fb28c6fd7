package etcdapi

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

// See journal/stock-refusal.md.
const (
	// From an outage of minHoldingOutage on, a new call waits unsent, so that it can still be refused without effect.
	minHoldingOutage = 500 * time.Millisecond
	holdInterval     = 100 * time.Millisecond
	// longOutageTimeout outlasts a promote, a rollback and an election. See getCallTimeout for the npm package.
	longOutageTimeout = 2 * time.Second
	// A lease with a TTL under minLongTTLSeconds has no time to wait for longOutageTimeout. clientv3 renews 0.5 s after
	// a third of the TTL and takes 0.5 s to reopen a stream, and an outage begins up to 1.5 s after its fault.
	minLongTTLSeconds = 8
	// finalOutageTimeout ends what a client may not repeat or reopen. It outlasts any election or recovery,
	// after which an error is better than a watch that is silently stale.
	finalOutageTimeout = 30 * time.Second
)

// getWatchTimeout returns the outage that ends a watch stream.
func getWatchTimeout(canResume bool) time.Duration {
	if canResume {
		return longOutageTimeout
	}
	return finalOutageTimeout
}

// getKeepaliveTimeout returns the outage that ends a keepalive stream. shortestTTLSeconds is 0 until its first answer.
func getKeepaliveTimeout(library replication.EtcdLibrary, shortestTTLSeconds int64) time.Duration {
	switch {
	case library != replication.LibraryClientv3 && library != replication.LibraryNode:
		return finalOutageTimeout
	case shortestTTLSeconds < minLongTTLSeconds:
		return etcdconn.OutageTimeout
	}
	return longOutageTimeout
}

// getCallTimeout returns the outage that ends a unary call. Only this server can learn the outcome of a sent write.
//
// Any call of the npm package may be the one trial of a half-open circuit breaker, behind which its keepalives wait.
// Refusals in an outage of the whole site open the breaker of every host for 5 s, which the lease clock's grace covers.
func getCallTimeout(library replication.EtcdLibrary, isSentWrite bool) time.Duration {
	switch {
	case library == replication.LibraryNode:
		return longOutageTimeout
	case library == replication.LibraryClientv3 && !isSentWrite:
		return etcdconn.OutageTimeout
	}
	return finalOutageTimeout
}

// holdDuringOutage returns nil once the server's outage has ended, or else the call's refusal or timeout.
func holdDuringOutage(ctx context.Context, call *etcdconn.Call) error {
	for call.GetOutage() >= minHoldingOutage {
		if call.CheckOutage() >= getCallTimeout(call.Library, false) {
			return call.Refuse(ctx)
		}
		if !wakeup.Sleep(ctx, holdInterval) {
			return rpctypes.ErrGRPCTimeout
		}
	}
	return nil
}

// sendRequest passes request to the store, and abandons it in an outage. Its errors are gRPC statuses.
func (s *server) sendRequest(ctx context.Context, call *etcdconn.Call, request *kv.Request) (*kv.Response, error) {
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer call.CancelInOutage(getCallTimeout(call.Library, request.IsWrite()), cancel)()
	response, err := s.sendIfPermitted(requestContext, call, request)
	switch {
	case err == nil:
		call.RecordAnswer()
		return response, nil
	case requestContext.Err() != nil && ctx.Err() == nil && !request.IsWrite():
		return nil, call.Refuse(ctx)
	case requestContext.Err() != nil && !errors.Is(err, kv.ErrOverloaded):
		return nil, rpctypes.ErrGRPCTimeout
	}
	return nil, convertError(err)
}

// checkRequiredLeader returns etcd's error if the call has the require-leader metadata and there is no leader.
func (s *server) checkRequiredLeader(ctx context.Context) error {
	if !s.isMissingRequiredLeader(ctx) {
		return nil
	}
	etcdconn.GetCall(ctx).CheckOutage()
	return rpctypes.ErrGRPCNoLeader
}
