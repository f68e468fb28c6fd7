package grpcbudget

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

const (
	// callOverheadBytes is charged for the goroutine of a unary call.
	callOverheadBytes = 16<<10 - streamStateBytes
	// streamOverheadBytes is less than a stream takes. Some clients open one for each watch, and a
	// gateway's share of the planned watches must leave those clients their allowance for calls.
	streamOverheadBytes = 4<<10 - streamStateBytes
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
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (_ any, err error) {
		c := findConnection(ctx)
		if c == nil {
			return handler(service, ctx, decode, interceptor)
		}
		stream := BeginStream(ctx)
		defer func() {
			err = etcdconn.ConvertOverloadError(ctx, err)
			stream.End(err)
		}()
		c.beginCall()
		defer c.endCall()
		if !c.account.TryReserve(budget.Requests, callOverheadBytes) {
			return nil, rpctypes.ErrGRPCRequestTooManyRequests
		}
		call := new(budget.Call)
		call.Start(c.account, callOverheadBytes)
		var requestBytes int64
		response, err := handler(service, context.WithValue(ctx, callKey{}, call), func(request any) (err error) {
			requestBytes, err = c.receiveRequest(ctx, &incomingMessage{message: request.(proto.Message), stream: stream, reserve: call.TryReserve}, decode)
			return err
		}, interceptor)
		c.inFlight.Release(requestBytes)
		if err != nil {
			call.Finish(0).Release()
			return nil, err
		}
		return encodeMessage(response.(proto.Message), call.Finish)
	}
}

// receiveRequest returns how much it has taken from inFlight.
func (c *Connection) receiveRequest(ctx context.Context, request *incomingMessage, decode func(any) error) (int64, error) {
	// Only decode learns the request's size.
	if err := c.inFlight.Acquire(ctx, MaxMessageBytes); err != nil {
		return 0, status.FromContextError(err).Err()
	}
	c.account.BeginTransfer()
	err := request.receive(decode)
	c.account.EndTransfer()
	c.inFlight.Release(MaxMessageBytes - request.encodedBytes)
	return request.encodedBytes, err
}

func wrapStreamHandler(handler grpc.StreamHandler, isRenewal bool) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) (err error) {
		c := findConnection(stream.Context())
		if c == nil {
			return handler(service, stream)
		}
		charged := &chargedStream{ServerStream: stream, account: c.account, stream: BeginStream(stream.Context())}
		defer func() { charged.stream.End(err) }()
		if isRenewal {
			c.account.Charge(budget.Requests, streamOverheadBytes)
		} else if !c.account.TryReserve(budget.Requests, streamOverheadBytes) {
			return errNoRoomForStream
		}
		defer c.account.Release(budget.Requests, streamOverheadBytes)
		c.addStreams(1)
		defer c.addStreams(-1)
		return handler(service, charged)
	}
}

// chargedStream charges for its messages until they are sent. SendMsg blocks once 64 KiB of them are unsent.
type chargedStream struct {
	grpc.ServerStream
	account *budget.Account
	stream  *Stream
	// decodedBytes is the part of stream.fixedBytes that the last received message takes.
	decodedBytes int64
}

// RecvMsg charges for message until the next call. A refusal would end every watch or lease of the stream, so only an evicted connection gets one.
func (s *chargedStream) RecvMsg(message any) error {
	s.setDecodedBytes(0)
	incoming := incomingMessage{message: message.(proto.Message), stream: s.stream, reserve: func(size int64) bool {
		s.setDecodedBytes(size)
		return !s.account.IsClosed()
	}}
	return incoming.receive(s.ServerStream.RecvMsg)
}

func (s *chargedStream) setDecodedBytes(size int64) {
	s.stream.applyChange(func() { s.stream.fixedBytes += size - s.decodedBytes })
	s.decodedBytes = size
}

func (s *chargedStream) SendMsg(message any) error {
	encoded, err := encodeMessage(message.(proto.Message), func(size int) budget.Unsent { return s.account.ChargeUnsent(budget.Updates, size) })
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(encoded)
}
