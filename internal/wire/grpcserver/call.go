package grpcserver

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/h2server"
	"github.com/zorvanne/cutover/kv"
)

const (
	// callOverheadBytes is charged for the goroutine of a unary call.
	callOverheadBytes = 16<<10 - h2server.StreamStateBytes
	// streamOverheadBytes is less than a stream takes. Some clients open one for each watch, and a
	// gateway's share of the planned watches must leave those clients their allowance for calls.
	streamOverheadBytes = 4<<10 - h2server.StreamStateBytes
	// defaultMaxStreamCount bounds the rest. A watch stream takes about 10 KiB in all, so these take 2 GiB.
	defaultMaxStreamCount = 200_000
	reservedStreamCount   = 4
)

// errNoRoomForStream has the code after which clientv3 reopens a watch stream instead of ending its watches.
var errNoRoomForStream = status.Error(codes.Unavailable,
	"cutover: the connection's calls in progress exceed its share of the server's memory budget")

var errMetadataUnsupported = status.Error(codes.Internal, "cutover: the server sends no metadata")

// transport carries the messages of one call. Its errors are gRPC statuses, or io.EOF after the last request.
type transport interface {
	readMessage(ctx context.Context) (data []byte, isCompressed bool, err error)
	// writeMessage releases message in any case. It blocks while the receiver is slow.
	writeMessage(ctx context.Context, message *encodedMessage) error
}

// call is the part of a call that does not depend on its transport. It implements grpc.ServerTransportStream.
type call struct {
	connection *Connection
	method     *method
	// ctx is the handler's. cancel ends it, and is nil unless the call has its own HTTP/2 stream and has begun.
	ctx    context.Context
	cancel context.CancelFunc
	// charge and lane are those of a unary call.
	charge budget.Call
	lane   *lane
}

func (c *call) Context() context.Context     { return c.ctx }
func (c *call) Method() string               { return c.method.name }
func (c *call) SetHeader(metadata.MD) error  { return errMetadataUnsupported }
func (c *call) SendHeader(metadata.MD) error { return errMetadataUnsupported }
func (c *call) SetTrailer(metadata.MD) error { return errMetadataUnsupported }

func (c *call) newContext(parent context.Context, fields metadata.MD) context.Context {
	return grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(parent, fields), c)
}

// findCall returns nil for a handler that another server runs.
func findCall(ctx context.Context) *call {
	found, _ := grpc.ServerTransportStreamFromContext(ctx).(*call)
	return found
}

// Do is budget.Call.Do for the unary call of ctx. The call must not use it concurrently.
func Do(ctx context.Context, request *kv.Request, do budget.DoFunc) (*kv.Response, error) {
	if c := findCall(ctx); c != nil {
		return c.charge.Do(ctx, request, do)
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

// CancelCall ends the context of the gRPC call of ctx, which interrupts its blocked reads and writes.
func CancelCall(ctx context.Context) {
	if c := findCall(ctx); c != nil && c.cancel != nil {
		c.cancel()
	}
}

// ReleaseSlot lets another call run in place of the unary call of ctx, which must call reacquire before it returns.
// A call that waits for long would otherwise keep the others parked.
func ReleaseSlot(ctx context.Context) (reacquire func()) {
	c := findCall(ctx)
	if c == nil {
		return func() {}
	}
	c.lane.scheduler.releaseSlot(c.lane)
	return func() { c.lane.scheduler.forceSlot(c.lane) }
}

func (c *call) convertError(ctx context.Context, err error) error {
	if convert := c.connection.interceptors.ConvertError; convert != nil {
		return convert(ctx, err)
	}
	return err
}

// runUnary returns the reply, which the caller must release.
func (c *call) runUnary(t transport) (*encodedMessage, error) {
	ctx, account := c.ctx, c.connection.account
	if !account.TryReserve(budget.Requests, callOverheadBytes) {
		return nil, c.convertError(ctx, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	c.charge.Start(account, callOverheadBytes)
	response, err := c.method.unary(c.method.service, ctx, func(request any) error {
		data, isCompressed, err := t.readMessage(ctx)
		if err != nil {
			return err
		}
		return decodeMessage(data, isCompressed, request, c.charge.TryReserve)
	}, c.connection.interceptors.Unary)
	if err != nil {
		c.charge.Finish(0).Release()
		return nil, c.convertError(ctx, err)
	}
	return encodeMessage(response, c.charge.Finish)
}

func (c *call) runStream(t transport) error {
	connection, account := c.connection, c.connection.account
	if !c.method.isRenewal {
		ownCount, totalCount := connection.streamCount.Add(1), connection.server.streamCount.Add(1)
		defer connection.streamCount.Add(-1)
		defer connection.server.streamCount.Add(-1)
		if limit := connection.server.MaxStreamCount; totalCount > limit && ownCount > reservedStreamCount {
			return status.Errorf(codes.Unavailable,
				"cutover: the server has reached its limit of %d streams; put several watches on each", limit)
		}
	}
	if c.method.isRenewal {
		account.Charge(budget.Requests, streamOverheadBytes)
	} else if !account.TryReserve(budget.Requests, streamOverheadBytes) {
		return errNoRoomForStream
	}
	defer account.Release(budget.Requests, streamOverheadBytes)
	stream := &serverStream{ctx: c.ctx, account: account, transport: t}
	defer stream.end()
	if intercept := c.connection.interceptors.Stream; intercept != nil {
		return intercept(c.method.service, stream, &grpc.StreamServerInfo{FullMethod: c.method.name}, c.method.stream)
	}
	return c.method.stream(c.method.service, stream)
}

// serverStream implements grpc.ServerStream. It charges for its messages until they are sent.
type serverStream struct {
	ctx       context.Context
	account   *budget.Account
	transport transport

	// A handler may return while another goroutine is in RecvMsg.
	mutex        sync.Mutex
	hasEnded     bool
	decodedBytes int64
}

func (s *serverStream) SetHeader(metadata.MD) error  { return errMetadataUnsupported }
func (s *serverStream) SendHeader(metadata.MD) error { return errMetadataUnsupported }
func (s *serverStream) SetTrailer(metadata.MD)       {}
func (s *serverStream) Context() context.Context     { return s.ctx }

// RecvMsg charges for message until its next call. A refusal would end every watch or lease of the stream,
// so only an evicted connection gets one.
func (s *serverStream) RecvMsg(message any) error {
	s.setDecodedBytes(0)
	data, isCompressed, err := s.transport.readMessage(s.ctx)
	if err != nil {
		return err
	}
	return decodeMessage(data, isCompressed, message, func(size int64) bool {
		s.setDecodedBytes(size)
		return !s.account.IsClosed()
	})
}

func (s *serverStream) setDecodedBytes(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasEnded {
		s.account.Charge(budget.Requests, size-s.decodedBytes)
		s.decodedBytes = size
	}
}

func (s *serverStream) end() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.account.Release(budget.Requests, s.decodedBytes)
	s.hasEnded = true
}

func (s *serverStream) SendMsg(message any) error {
	encoded, err := encodeMessage(message, func(size int) budget.Unsent {
		return s.account.ChargeUnsent(budget.Updates, size)
	})
	if err != nil {
		return err
	}
	return s.transport.writeMessage(s.ctx, encoded)
}
