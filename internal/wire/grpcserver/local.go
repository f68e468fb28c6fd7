package grpcserver

import (
	"cmp"
	"context"
	"io"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/wire/h2server"
)

// ErrAbandoned ends a call of LocalClient that finds no slot while its connection is closing.
var ErrAbandoned = status.Error(codes.Unavailable,
	"cutover: this server is overloaded and is closing the connection; the request had no effect")

// LocalClient calls the services of the server that runs a handler, as that handler's client would: with its metadata,
// interceptors, slots and budget. Each context must derive from the handler's. Call options are ignored.
type LocalClient struct{}

// localCall implements task and transport.
type localCall struct {
	call
	// response is set if the caller is Server.HTTPHandler.
	response *httpResponse
	// requests is closed by CloseSend, and done once err is set.
	requests  chan []byte
	replies   chan *encodedMessage
	done      chan struct{}
	err       error
	closeOnce sync.Once
}

func newLocalCall(ctx context.Context, name string) (*localCall, error) {
	c := &localCall{call: call{connection: findConnection(ctx)}, done: make(chan struct{})}
	if findCall(ctx) == nil {
		c.response, _ = ctx.Value(httpResponseKey{}).(*httpResponse)
	}
	incoming, _ := metadata.FromIncomingContext(ctx)
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	c.ctx = c.newContext(metadata.NewOutgoingContext(ctx, nil), metadata.Join(incoming, outgoing))
	var err error
	c.method, err = c.connection.server.findMethod(name)
	return c, err
}

func encodeRequest(request any) ([]byte, error) {
	data, err := proto.Marshal(request.(proto.Message))
	switch {
	case err != nil:
		return nil, status.Errorf(codes.InvalidArgument, "cutover: cannot encode the request: %v", err)
	case len(data) > MaxMessageBytes:
		return nil, newTooLargeError(len(data))
	}
	return data, nil
}

// Invoke implements grpc.ClientConnInterface. It waits for a handler that has started, even after ctx has ended.
func (LocalClient) Invoke(ctx context.Context, name string, request, reply any, _ ...grpc.CallOption) error {
	c, err := newLocalCall(ctx, name)
	if err != nil {
		return err
	}
	data, err := encodeRequest(request)
	if err != nil {
		return err
	}
	c.requests, c.replies = make(chan []byte, 1), make(chan *encodedMessage, 1)
	c.requests <- data
	c.lane = c.connection.selectLane(c.method, false)
	scheduler := c.lane.scheduler
	size := h2server.StreamStateBytes + int64(len(data))
	position := &ticket{task: c, lane: c.lane, size: size}
	switch scheduler.submit(position) {
	case resultAccepted:
	case resultClosing:
		return ErrAbandoned
	case resultFull:
		return c.convertError(c.ctx, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		if scheduler.withdraw(position) {
			return c.convertError(c.ctx, rpctypes.ErrGRPCRequestTooManyRequests)
		}
		<-c.done
	}
	if c.err != nil {
		return c.err
	}
	return c.decodeReply(<-c.replies, reply)
}

// RunTask serves a unary call.
func (c *localCall) RunTask() {
	defer c.lane.scheduler.releaseSlot(c.lane)
	reply, err := c.runUnary(c)
	c.replies <- reply
	c.finish(err)
}

func (c *localCall) abandon() { c.finish(ErrAbandoned) }

func (c *localCall) finish(err error) {
	c.err = convertToStatus(err).Err()
	close(c.done)
}

// decodeReply leaves message charged until an HTTP request has written it.
func (c *localCall) decodeReply(message *encodedMessage, reply any) error {
	if c.response != nil {
		return c.response.holdReply(message, reply.(proto.Message))
	}
	defer message.Release()
	return proto.Unmarshal(message.data[prefixBytes:], reply.(proto.Message))
}

// NewStream implements grpc.ClientConnInterface. The stream lasts until its handler returns, or ctx ends.
func (LocalClient) NewStream(ctx context.Context, _ *grpc.StreamDesc, name string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	ctx, cancel := context.WithCancel(ctx)
	c, err := newLocalCall(ctx, name)
	if err != nil {
		cancel()
		return nil, err
	}
	c.requests, c.replies = make(chan []byte), make(chan *encodedMessage)
	c.connection.handlers.Go(func() {
		defer cancel()
		c.finish(c.runStream(c))
	})
	return localStream{c}, nil
}

func (c *localCall) readMessage(ctx context.Context) (data []byte, isCompressed bool, err error) {
	select {
	case data, isOpen := <-c.requests:
		if !isOpen {
			return nil, false, io.EOF
		}
		return data, false, nil
	case <-ctx.Done():
		return nil, false, convertStreamError(ctx, ctx.Err())
	}
}

func (c *localCall) writeMessage(ctx context.Context, message *encodedMessage) error {
	select {
	case c.replies <- message:
		return nil
	case <-ctx.Done():
		message.Release()
		return convertStreamError(ctx, ctx.Err())
	}
}

// localStream implements grpc.ClientStream.
type localStream struct{ call *localCall }

func (s localStream) Header() (metadata.MD, error) { return nil, nil }
func (s localStream) Trailer() metadata.MD         { return nil }
func (s localStream) Context() context.Context     { return s.call.ctx }

func (s localStream) CloseSend() error {
	s.call.closeOnce.Do(func() { close(s.call.requests) })
	return nil
}

// SendMsg drops a request that the handler has not read before its end, whose cause RecvMsg returns.
func (s localStream) SendMsg(request any) error {
	data, err := encodeRequest(request)
	if err != nil {
		return err
	}
	select {
	case s.call.requests <- data:
	case <-s.call.done:
	}
	return nil
}

func (s localStream) RecvMsg(reply any) error {
	select {
	case message := <-s.call.replies:
		return s.call.decodeReply(message, reply)
	case <-s.call.done:
		return cmp.Or(s.call.err, io.EOF)
	}
}
