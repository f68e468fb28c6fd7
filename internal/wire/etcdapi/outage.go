package etcdapi

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wakeup"
	"github.com/zorvanne/cutover/internal/wire/drain"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
	"github.com/zorvanne/cutover/kv"
)

const (
	// From an outage of minHoldingOutage on, a new call waits unsent, so that it can still be refused without effect.
	minHoldingOutage = 500 * time.Millisecond
	holdInterval     = 100 * time.Millisecond
)

// getStreamTimeout returns the outage that ends a watch or keepalive stream.
func getStreamTimeout(canReopen bool) time.Duration {
	if canReopen {
		return notServingTimeout
	}
	return finalNotServingTimeout
}

// getCallTimeout returns the outage from which the calls of library are refused.
func getCallTimeout(library replication.EtcdLibrary) time.Duration {
	if library == replication.LibraryNode {
		// In an outage of the whole site, refusals open the circuit breaker of every host. The client then
		// cannot reopen a keepalive stream for up to drain.CircuitBreakerPeriod after the outage.
		return finalNotServingTimeout
	}
	return getStreamTimeout(library.CanMove())
}

// holdDuringOutage returns nil once the server's outage has ended, or else the call's refusal or timeout.
func holdDuringOutage(ctx context.Context, call *drain.Stream) error {
	for call.GetOutage() >= minHoldingOutage {
		if !wakeup.Sleep(ctx, holdInterval) {
			return rpctypes.ErrGRPCTimeout
		}
		if outage := call.GetOutage(); outage >= getCallTimeout(call.Library) ||
			call.Library == replication.LibraryNode && outage >= drain.CircuitBreakerPeriod && call.WasBusyWithin(outage) {
			return call.RefuseCall(ctx)
		}
	}
	return nil
}

// sendRequest passes request to the store, and abandons it in an outage. Its errors are gRPC statuses.
func (s *server) sendRequest(ctx context.Context, call *drain.Stream, request *kv.Request) (*kv.Response, error) {
	timeout, isWrite := getCallTimeout(call.Library), request.IsWrite()
	if isWrite {
		// Only this server can learn the outcome.
		timeout = finalNotServingTimeout
	}
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(healthCheckInterval, func() {
		for call.GetOutage() < timeout {
			if !wakeup.Sleep(requestContext, healthCheckInterval) {
				return
			}
		}
		cancel()
	}).Stop()
	response, err := grpcbudget.Do(requestContext, request, s.service.Do)
	switch {
	case err == nil:
		call.RecordAnswer()
		return response, nil
	case requestContext.Err() != nil && ctx.Err() == nil && !isWrite:
		return nil, call.RefuseCall(ctx)
	case requestContext.Err() != nil && !errors.Is(err, kv.ErrOverloaded):
		return nil, rpctypes.ErrGRPCTimeout
	}
	return nil, convertError(err)
}
