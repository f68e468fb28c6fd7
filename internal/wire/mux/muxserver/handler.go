package muxserver

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// Backend is what a server serves. Any field may be nil.
type Backend struct {
	Service  kv.Service
	Endpoint replication.Endpoint
	Relay    replication.Relay
	Proxy    Proxy
	// Status replaces Endpoint for GetStatus.
	Status StatusFunc
	// GetRequiredVersion returns the lowest version of a build that may carry the cluster's changes and requests.
	GetRequiredVersion func() version.Number
	// HasLink, if set, reports whether a bridge can pass on the requests of another cluster.
	HasLink func() bool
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

// handler decodes the request and calls the backend. It returns a pointer to the response.
type handler func(call *serverCall) (any, error)

var handlers = [mux.MethodCount]handler{
	mux.MethodDo:            bindCall(getService, doRequest),
	mux.MethodRenew:         bindCall(getService, doRequest),
	mux.MethodForward:       bindCall(getRelay, forwardRequest),
	mux.MethodForwardRenew:  bindCall(getRelay, forwardRequest),
	mux.MethodForwardWrites: bindCall(getRelay, forwardWrites),
	mux.MethodConfirm:       bindMethod(getRelay, replication.Relay.Confirm),
	mux.MethodGetStatus:     bindCall(getStatusSource, getStatus),
	mux.MethodExecute:       bindCall(getEndpoint, executeCommand),
	mux.MethodOverride:      bindMethod(getEndpoint, replication.Endpoint.Execute),
	mux.MethodReadChanges:   bindMethod(getEndpoint, replication.Endpoint.ReadChanges),
	mux.MethodApplyChanges:  bindMethod(getEndpoint, replication.Endpoint.ApplyChanges),
	mux.MethodAcknowledge:   bindMethod(getEndpoint, replication.Endpoint.Acknowledge),
	mux.MethodReadSeed:      bindMethod(getEndpoint, replication.Endpoint.ReadSeed),
	mux.MethodStageSeed:     bindCall(getEndpoint, stageSeed),
	mux.MethodScan:          bindMethod(getEndpoint, replication.Endpoint.Scan),
	mux.MethodReadBackup:    bindCall(getArchiver, readBackup),
	mux.MethodRestore:       bindMethod(getArchiver, replication.Archiver.Restore),
	mux.MethodInit:          bindMethod(getEndpoint, executeInit),
	mux.MethodFreeze:        bindMethod(getEndpoint, executeFreeze),
	mux.MethodDeclare:       bindMethod(getEndpoint, executeDeclaration),
	mux.MethodChangeMembers: bindMethod(getEndpoint, executeMemberCommand),
}

func getService(backend *Backend) kv.Service { return backend.Service }

func getEndpoint(backend *Backend) replication.Endpoint { return backend.Endpoint }

func getArchiver(backend *Backend) replication.Archiver {
	archiver, _ := backend.Endpoint.(replication.Archiver)
	return archiver
}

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
	call.meterRequest(request)
	return call.channel.policy.Do(call.ctx, request,
		func(ctx context.Context, request *kv.Request) (*kv.Response, error) {
			return call.charge.Do(ctx, request, service.Do)
		})
}

func stageSeed(
	endpoint replication.Endpoint, call *serverCall, request *replication.StageSeedRequest,
) (*replication.SeedProgress, error) {
	return endpoint.StageSeed(replication.WithRecycler(call.ctx, new(call.body).Recycle), request)
}

func readBackup(
	archiver replication.Archiver, call *serverCall, request *replication.ReadBackupRequest,
) (*replication.BackupBlock, error) {
	if identity := call.channel.peer.Identity; request.SavedUnixMicroseconds != 0 &&
		identity.Role == security.RoleGateway {
		return nil, kv.NewError(kv.CodePermissionDenied, "%s is not permitted to report a saved backup", identity)
	}
	return archiver.ReadBackup(call.ctx, request)
}

// getStatus takes reports only from a bridge, and shows a node only what it needs in order to forward.
func getStatus(source statusSource, call *serverCall, request *replication.StatusRequest) (*replication.Status, error) {
	if role := call.channel.peer.Identity.Role; role != "" && role != security.RoleBridge {
		request = &replication.StatusRequest{ListsSessions: request.ListsSessions}
	}
	status, err := source.GetStatus(call.ctx, request)
	if status == nil {
		return nil, err
	}
	if call.channel.peer.Identity.Role == security.RoleNode {
		return &replication.Status{Site: status.Site}, err
	}
	// The backend may share its status.
	completed := *status
	completed.Capacity = call.channel.connection.server.getCapacity()
	return &completed, err
}

func forwardRequest(
	relay replication.Relay, call *serverCall, request *replication.ForwardRequest,
) (*kv.Response, error) {
	if request.Request == nil {
		return nil, kv.NewError(kv.CodeInvalidRequest, "ForwardRequest.Request is not set")
	}
	return call.charge.Do(call.ctx, request.Request,
		func(ctx context.Context, limited *kv.Request) (*kv.Response, error) {
			forwarded := request
			if limited != request.Request {
				forwarded = new(*request)
				forwarded.Request = limited
			}
			return relay.Forward(ctx, forwarded)
		})
}

//nolint:revive // has the shape of a method expression
func executeInit(
	endpoint replication.Endpoint, ctx context.Context, command *replication.InitCommand,
) (*replication.Status, error) {
	return endpoint.Execute(ctx, &replication.Command{Init: command})
}

//nolint:revive // as above
func executeFreeze(
	endpoint replication.Endpoint, ctx context.Context, command *replication.Command,
) (*replication.Status, error) {
	return endpoint.Execute(ctx, &replication.Command{Freeze: command.Freeze})
}

//nolint:revive // as above
func executeDeclaration(
	endpoint replication.Endpoint, ctx context.Context, declaration *replication.Declaration,
) (*replication.Status, error) {
	return endpoint.Execute(ctx, &replication.Command{Declaration: declaration})
}

//nolint:revive // as above
func executeMemberCommand(
	endpoint replication.Endpoint, ctx context.Context, command *replication.MemberCommand,
) (*replication.Status, error) {
	return endpoint.Execute(ctx, &replication.Command{Members: command})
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
		server := call.channel.connection.server
		target := getTarget(&server.backend)
		if any(target) == nil {
			return nil, errNotServed
		}
		request, _ := any(call.request).(*Request)
		if request == nil {
			request = new(Request)
			decodedBytes, err := call.channel.decodeMessage(call.header, call.body, request)
			call.charge.AddRequestBytes(decodedBytes)
			if err != nil {
				return nil, err
			}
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
