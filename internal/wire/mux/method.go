package mux

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Method selects what a call does. The values are part of the wire formats.
type Method uint8

// The methods. A renewal has methods of its own, which give it priority and a separate in-flight limit.
const (
	MethodDo Method = iota + 1
	MethodRenew
	MethodForward
	MethodForwardRenew
	MethodConfirm
	MethodGetStatus
	MethodExecute
	MethodReadChanges
	MethodApplyChanges
	MethodAcknowledge
	MethodReadSeed
	MethodStageSeed
	MethodScan
	// MethodInit is MethodExecute for the only command that an operator may send.
	MethodInit
	methodCount
)

// Backend is what a server serves. Any field may be nil.
type Backend struct {
	Service  kv.Service
	Endpoint replication.Endpoint
	Relay    replication.Relay
	// Status replaces Endpoint for GetStatus.
	Status StatusFunc
	// GetRequiredVersion returns the lowest version of a build that may carry the cluster's changes and requests.
	GetRequiredVersion func() version.Number
	// OlderGatewayCount counts the open sessions of gateways with an older build.
	OlderGatewayCount *atomic.Int64
	// Logger gets the refusals at the limit of client connections, and the evictions.
	Logger *slog.Logger
	// Budgets is budget.ProcessSet if nil.
	Budgets *budget.Set
}

// StatusFunc returns the status of a server. It must not block.
type StatusFunc func(*replication.StatusRequest) *replication.Status

// GetStatus implements that method of replication.Endpoint.
func (f StatusFunc) GetStatus(_ context.Context, request *replication.StatusRequest) (*replication.Status, error) {
	return f(request), nil
}

type statusSource interface {
	GetStatus(context.Context, *replication.StatusRequest) (*replication.Status, error)
}

// slotBytes is the request size for which a call takes one more slot.
const slotBytes = 16 << 10

// countSlots returns the share of its method's in-flight limit that a request of size bytes takes.
func countSlots(size int) int64 { return 1 + int64(size/slotBytes) }

// methodLimits bounds the calls of one method on one connection.
type methodLimits struct {
	maxRequestBytes uint64
	maxSlots        int64
}

var (
	sessionLimits = methodLimits{maxRequestBytes: 2 << 20, maxSlots: 4 << 10}
	forwardLimits = methodLimits{maxRequestBytes: 4 << 20, maxSlots: 64 << 10}
	controlLimits = methodLimits{maxRequestBytes: 1 << 20, maxSlots: 4 << 10}
	bulkLimits    = methodLimits{maxRequestBytes: replication.MaxMessageBytes, maxSlots: 32 << 10}
)

// handler decodes the request and calls the backend. It returns a pointer to the response.
type handler func(call *serverCall) (any, error)

type methodSpecification struct {
	name string
	methodLimits
	priority bool
	handle   handler
}

var methods = [methodCount]methodSpecification{
	MethodDo:           {"Do", sessionLimits, false, bindCall(getService, doRequest)},
	MethodRenew:        {"Renew", sessionLimits, true, bindCall(getService, doRequest)},
	MethodForward:      {"Forward", forwardLimits, false, bindCall(getRelay, forwardRequest)},
	MethodForwardRenew: {"ForwardRenew", forwardLimits, true, bindCall(getRelay, forwardRequest)},
	MethodConfirm:      {"Confirm", controlLimits, true, bindMethod(getRelay, replication.Relay.Confirm)},
	MethodGetStatus:    {"GetStatus", controlLimits, true, bindMethod(getStatusSource, statusSource.GetStatus)},
	MethodExecute:      {"Execute", controlLimits, true, bindMethod(getEndpoint, replication.Endpoint.Execute)},
	MethodReadChanges:  {"ReadChanges", controlLimits, false, bindMethod(getEndpoint, replication.Endpoint.ReadChanges)},
	MethodApplyChanges: {"ApplyChanges", bulkLimits, false, bindMethod(getEndpoint, replication.Endpoint.ApplyChanges)},
	MethodAcknowledge:  {"Acknowledge", controlLimits, true, bindMethod(getEndpoint, replication.Endpoint.Acknowledge)},
	MethodReadSeed:     {"ReadSeed", forwardLimits, false, bindMethod(getEndpoint, replication.Endpoint.ReadSeed)},
	MethodStageSeed:    {"StageSeed", bulkLimits, false, bindMethod(getEndpoint, replication.Endpoint.StageSeed)},
	MethodScan:         {"Scan", controlLimits, false, bindMethod(getEndpoint, replication.Endpoint.Scan)},
	MethodInit:         {"Init", controlLimits, true, bindMethod(getEndpoint, executeInit)},
}

func (m Method) isKnown() bool { return m >= MethodDo && m < methodCount }

func (m Method) needsSession() bool { return m == MethodDo || m == MethodRenew }

func getService(backend *Backend) kv.Service { return backend.Service }

func getEndpoint(backend *Backend) replication.Endpoint { return backend.Endpoint }

func getStatusSource(backend *Backend) statusSource {
	if backend.Status != nil {
		return backend.Status
	}
	return backend.Endpoint
}

func getRelay(backend *Backend) replication.Relay {
	if backend.Endpoint != nil {
		return backend.Endpoint
	}
	return backend.Relay
}

func doRequest(service kv.Service, call *serverCall, request *kv.Request) (*kv.Response, error) {
	return call.charge.Do(call.ctx, request, service.Do)
}

func forwardRequest(relay replication.Relay, call *serverCall, request *replication.ForwardRequest) (*kv.Response, error) {
	if request.Request == nil {
		return nil, kv.NewError(kv.CodeInvalidRequest, "ForwardRequest.Request is not set")
	}
	return call.charge.Do(call.ctx, request.Request, func(ctx context.Context, limited *kv.Request) (*kv.Response, error) {
		forwarded := request
		if limited != request.Request {
			forwarded = new(*request)
			forwarded.Request = limited
		}
		return relay.Forward(ctx, forwarded)
	})
}

func executeInit(endpoint replication.Endpoint, ctx context.Context, command *replication.InitCommand) (*replication.Status, error) { //nolint:revive // has the shape of a method expression
	return endpoint.Execute(ctx, &replication.Command{Init: command})
}

var errNotServed = kv.NewError(kv.CodeInvalidRequest, "the server at this address does not serve this call")

func bindMethod[Target, Request, Response any](
	getTarget func(*Backend) Target, method func(Target, context.Context, *Request) (*Response, error),
) handler {
	return bindCall(getTarget, func(target Target, call *serverCall, request *Request) (*Response, error) {
		return method(target, call.ctx, request)
	})
}

func bindCall[Target, Request, Response any](
	getTarget func(*Backend) Target, execute func(Target, *serverCall, *Request) (*Response, error),
) handler {
	return func(call *serverCall) (any, error) {
		server := call.connection.server
		target := getTarget(&server.backend)
		if any(target) == nil {
			return nil, errNotServed
		}
		request := new(Request)
		decodedBytes, err := call.connection.decodeMessage(call.header, call.body, request)
		if call.charge.AddRequestBytes(decodedBytes); err != nil {
			return nil, err
		}
		response, err := execute(target, call, request)
		if err != nil {
			return nil, kv.ConvertError(err)
		}
		if response == nil {
			response = new(Response)
		}
		return response, nil
	}
}
