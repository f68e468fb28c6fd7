package etcdapi

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/drain"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
	"github.com/zorvanne/cutover/kv"
)

const (
	// From an outage of minHoldingOutage on, a new call waits unsent, so that it can still be refused without effect.
	minHoldingOutage = 500 * time.Millisecond
	holdInterval     = 100 * time.Millisecond
	// minProbeAge gives a client whose circuit breaker is closed the time to show that, by another call or stream.
	minProbeAge = 500 * time.Millisecond
	// sentProbeTimeout is the outage that ends a sent write which may be a probe. It outlasts an election and a recovery.
	sentProbeTimeout = 3 * time.Second
	// An npm lease without a server opens a stream on a random host every 100 ms, so each host gets one within streamRetryPeriod.
	streamRetryPeriod = 3 * time.Second
)

// getStreamTimeout returns the outage that ends a watch or keepalive stream.
func getStreamTimeout(canReopen bool) time.Duration {
	if canReopen {
		return notServingTimeout
	}
	return finalNotServingTimeout
}

// getCallTimeout returns the outage that ends call now. A sent write gets longer, because only this server can learn its outcome.
//
// Refusals open the npm package's circuit breaker. In an outage of the whole site they would do so for every host, and the client could
// reopen no keepalive stream for up to drain.CircuitBreakerPeriod afterwards. Its calls are therefore held, unless that is harmful too.
func getCallTimeout(call *drain.Stream, isSentWrite bool) time.Duration {
	isNpm := call.Library == replication.LibraryNode
	isProbe := isNpm && call.MayBeProbe(minProbeAge)
	switch {
	case isProbe && isSentWrite:
		return sentProbeTimeout
	case isProbe:
		return notServingTimeout
	case isSentWrite:
		return finalNotServingTimeout
	case !isNpm:
		return getStreamTimeout(call.Library.CanMove())
	case (call.WasBusyWithin(call.GetOutage()) || call.MayShareProbes()) && !call.HasOpenedStreamWithin(streamRetryPeriod):
		// Held calls accumulate or may block keepalives, and no stream of this client is looking for a server.
		return drain.CircuitBreakerPeriod
	}
	return finalNotServingTimeout
}

// checkWaitingCall reports whether the outage ends call. It also keeps the waiting calls from taking
// all streams of their connection, because the client needs one to be sent to another server.
func checkWaitingCall(ctx context.Context, call *drain.Stream, isSentWrite bool) (isOverdue bool) {
	outage := call.GetOutage()
	if outage < notServingTimeout {
		return false
	}
	if call.Library.CanMove() {
		grpcbudget.SuspendCredit(ctx, 2*healthCheckInterval)
	}
	return outage >= getCallTimeout(call, isSentWrite)
}

// holdDuringOutage returns nil once the server's outage has ended, or else the call's refusal or timeout.
func holdDuringOutage(ctx context.Context, call *drain.Stream) error {
	for call.GetOutage() >= minHoldingOutage {
		if !wakeup.Sleep(ctx, holdInterval) {
			return rpctypes.ErrGRPCTimeout
		}
		if checkWaitingCall(ctx, call, false) {
			return call.RefuseCall(ctx)
		}
	}
	return nil
}

// holdProbeWrite keeps a write that may be a probe unsent until the store has answered a read. An outage that the server
// has not yet noticed then ends the call with a refusal, which the npm package repeats, and not with an unknown outcome.
func (s *server) holdProbeWrite(ctx context.Context, call *drain.Stream) error {
	if call.Library != replication.LibraryNode || !call.IsFirstCall() {
		return nil
	}
	_, err := s.sendRequest(ctx, call, &kv.Request{GetRevision: &kv.RevisionRequest{}}, true)
	return err
}

// sendRequest passes request to the store, and abandons it in an outage, as late as a sent write if hasWriteTimeout is true. Its errors are gRPC statuses.
func (s *server) sendRequest(ctx context.Context, call *drain.Stream, request *kv.Request, hasWriteTimeout bool) (*kv.Response, error) {
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(healthCheckInterval, func() {
		for !checkWaitingCall(ctx, call, hasWriteTimeout) {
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
	case requestContext.Err() != nil && ctx.Err() == nil && !request.IsWrite():
		return nil, call.RefuseCall(ctx)
	case requestContext.Err() != nil && !errors.Is(err, kv.ErrOverloaded):
		return nil, rpctypes.ErrGRPCTimeout
	}
	return nil, convertError(err)
}
