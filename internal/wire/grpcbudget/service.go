package grpcbudget

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/budget"
	"github.com/zorvanne/cutover/kv"
)

const (
	// callOverheadBytes is charged for the goroutine and the HTTP/2 stream of a unary call.
	callOverheadBytes = 16 << 10
	// streamOverheadBytes is less than a stream takes. Some clients open one for each watch, and a
	// gateway's share of the planned watches must leave those clients their allowance for calls.
	streamOverheadBytes = 4 << 10
)

const renewalStreamName = "LeaseKeepAlive"

// errNoRoomForStream has the code after which clientv3 reopens a watch stream instead of ending its watches.
var errNoRoomForStream = status.Error(codes.Unavailable, "cutover: the connection's calls in progress exceed its share of the server's memory budget")

// Registrar adds services whose calls are charged to their Connection. The server must use NewCodec.
type Registrar struct{ grpc.ServiceRegistrar }

// RegisterService implements grpc.ServiceRegistrar.
func (r Registrar) RegisterService(description *grpc.ServiceDesc, service any) {
	wrapped := *description
	wrapped.Methods, wrapped.Streams = slices.Clone(wrapped.Methods), slices.Clone(wrapped.Streams)
	for index, method := range wrapped.Methods {
		wrapped.Methods[index].Handler = wrapUnaryHandler(method.Handler)
	}
	for index, stream := range wrapped.Streams {
		wrapped.Streams[index].Handler = wrapStreamHandler(stream.Handler, stream.StreamName == renewalStreamName)
	}
	r.ServiceRegistrar.RegisterService(&wrapped, service)
}

type callKey struct{}

// Do is budget.Call.Do for the unary call of ctx. The call must not use it concurrently.
func Do(ctx context.Context, request *kv.Request, do budget.DoFunc) (*kv.Response, error) {
	if call, found := ctx.Value(callKey{}).(*budget.Call); found {
		return call.Do(ctx, request, do)
	}
	return do(ctx, request)
}

// SetAccount charges the events of session to the connection of ctx's stream.
func SetAccount(ctx context.Context, session kv.Session) {
	if budgeted, isBudgeted := session.(budget.Session); isBudgeted {
		if c := findConnection(ctx); c != nil {
			budgeted.SetAccount(c.account)
		}
	}
}

// wrapUnaryHandler is no interceptor, because that would run only after the request has been read.
func wrapUnaryHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		c := findConnection(ctx)
		if c == nil {
			return handler(service, ctx, decode, interceptor)
		}
		c.beginCall()
		defer c.endCall()
		if !c.account.TryReserve(budget.Requests, callOverheadBytes) {
			return nil, rpctypes.ErrGRPCRequestTooManyRequests
		}
		call := new(budget.Call)
		call.Start(c.account, callOverheadBytes)
		var requestBytes int64
		response, err := handler(service, context.WithValue(ctx, callKey{}, call), func(request any) (err error) {
			requestBytes, err = c.receiveRequest(ctx, request.(proto.Message), decode)
			return err
		}, interceptor)
		c.account.Release(budget.Requests, requestBytes)
		c.inFlight.Release(requestBytes)
		if err != nil {
			call.Finish(0).Release()
			return nil, err
		}
		return encodeMessage(response.(proto.Message), call.Finish)
	}
}

// receiveRequest returns how much it has taken from both inFlight and the account.
func (c *Connection) receiveRequest(ctx context.Context, request proto.Message, decode func(any) error) (int64, error) {
	c.updateUndecoded(1, 0)
	// Only decode learns the request's size.
	if err := c.inFlight.Acquire(ctx, MaxMessageBytes); err != nil {
		c.updateUndecoded(-1, 0)
		return 0, status.FromContextError(err).Err()
	}
	c.account.BeginTransfer()
	err := decode(request)
	c.account.EndTransfer()
	size := min(int64(proto.Size(request)), MaxMessageBytes)
	c.updateUndecoded(-1, -size)
	if err == nil && !c.account.TryReserve(budget.Requests, size) {
		err = rpctypes.ErrGRPCRequestTooManyRequests
	}
	if err != nil {
		size = 0
	}
	c.inFlight.Release(MaxMessageBytes - size)
	return size, err
}

func wrapStreamHandler(handler grpc.StreamHandler, isRenewal bool) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		c := findConnection(stream.Context())
		if c == nil {
			return handler(service, stream)
		}
		if isRenewal {
			c.account.Charge(budget.Requests, streamOverheadBytes)
		} else if !c.account.TryReserve(budget.Requests, streamOverheadBytes) {
			return errNoRoomForStream
		}
		defer c.account.Release(budget.Requests, streamOverheadBytes)
		c.addStreams(1)
		defer c.addStreams(-1)
		return handler(service, chargedStream{stream, c.account})
	}
}

// chargedStream charges for its messages until they are sent. SendMsg blocks once 64 KiB of them are unsent.
type chargedStream struct {
	grpc.ServerStream
	account *budget.Account
}

func (s chargedStream) SendMsg(message any) error {
	encoded, err := encodeMessage(message.(proto.Message), func(size int) budget.Unsent { return s.account.ChargeUnsent(budget.Updates, size) })
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(encoded)
}
