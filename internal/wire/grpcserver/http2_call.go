package grpcserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/wire/h2server"
)

const (
	// maxUnreadBytes is what a client can send to a parked call.
	maxUnreadBytes = 64 << 10
	// A parked call does not start if less than its wait over minRemainingDivisor is left of its timeout.
	// It would probably time out with an unknown outcome.
	minRemainingDivisor = 4
)

var errIncompleteMessage = status.Error(codes.Internal, "cutover: the request ends inside a message, or has none")

// http2Call is a gRPC call on a stream. It implements h2server.Observer, task and transport.
type http2Call struct {
	call
	stream *h2server.Stream
	ticket ticket
	// arrivedAt and isDispatched belong to the connection's reader until the call runs.
	arrivedAt    time.Time
	isDispatched bool
	// inFlightBytes is what a unary call holds of connection.inFlight.
	inFlightBytes int64
	hasSentHeader bool

	// mutex also guards call.cancel until the handler runs.
	mutex    sync.Mutex
	isClosed bool
}

func (c *Connection) newObserver(stream *h2server.Stream) h2server.Observer {
	isPost := stream.GetField(":method") == http.MethodPost
	if !isPost || !strings.HasPrefix(stream.GetField("content-type"), grpcContentType) {
		return newHTTP2Request(c, stream)
	}
	return &http2Call{call: call{connection: c}, stream: stream}
}

// HandleInput starts a stream at once. A unary call gets no slot before its request has begun to arrive.
func (c *http2Call) HandleInput(data []byte, isEnd bool) {
	if c.isDispatched {
		return
	}
	if c.method == nil {
		var err error
		c.arrivedAt = time.Now()
		c.method, err = c.connection.server.findMethod(c.stream.GetField(":path"))
		if err != nil {
			c.isDispatched = true
			c.writeStatus(err)
			return
		}
	}
	switch {
	case c.method.stream != nil:
		c.isDispatched = true
		c.connection.handlers.Go(c.serveStream)
	case len(data) > 0 || isEnd:
		c.isDispatched = true
		c.submit(data)
	}
}

func (c *http2Call) submit(firstData []byte) {
	size, isUpload := int64(maxUnreadBytes), true
	if len(firstData) >= prefixBytes {
		messageBytes := int64(binary.BigEndian.Uint32(firstData[1:]))
		size, isUpload = min(size, messageBytes), int64(len(firstData)) < prefixBytes+messageBytes
	}
	c.mutex.Lock()
	c.lane = c.connection.selectLane(c.method, isUpload)
	c.mutex.Unlock()
	c.ticket = ticket{task: c, lane: c.lane, size: h2server.StreamStateBytes + size, arrivedAt: c.arrivedAt}
	if text := c.stream.GetField("grpc-timeout"); text != "" {
		// begin reports the error.
		c.ticket.timeout, _ = parseTimeout(text)
	}
	c.stream.HasEffect.Store(!c.method.isRead)
	c.connection.handlers.Add(1)
	switch c.lane.scheduler.submit(&c.ticket) {
	case resultAccepted:
	case resultClosing:
		c.abandon()
	case resultFull:
		ctx := c.newContext(c.connection.base, convertFields(c.stream.Fields))
		c.writeStatus(c.convertError(ctx, rpctypes.ErrGRPCRequestTooManyRequests))
		c.connection.handlers.Done()
	}
}

// abandon resets the stream, after which a gRPC library repeats the call without telling the application.
func (c *http2Call) abandon() {
	c.stream.Refuse()
	c.connection.handlers.Done()
}

// HandleClose implements h2server.Observer.
func (c *http2Call) HandleClose() {
	c.mutex.Lock()
	c.isClosed = true
	cancel, own := c.cancel, c.lane
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	} else if own != nil && own.scheduler.withdraw(&c.ticket) {
		c.connection.handlers.Done()
	}
}

// begin returns the handler's context, which ends with the stream or at its deadline. The stream is not reset then:
// a clientv3 that has not reached its own deadline would send the call again, even a write that has taken effect.
func (c *http2Call) begin() (ctx context.Context, cancel context.CancelFunc, err error) {
	ctx = c.newContext(c.connection.base, convertFields(c.stream.Fields))
	if text := c.stream.GetField("grpc-timeout"); text == "" {
		ctx, cancel = context.WithCancel(ctx)
	} else {
		var timeout time.Duration
		timeout, err = parseTimeout(text)
		ctx, cancel = context.WithDeadline(ctx, c.arrivedAt.Add(timeout))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ctx, c.cancel = ctx, cancel
	if c.isClosed {
		cancel()
	}
	return ctx, cancel, err
}

func (c *http2Call) serveStream() {
	ctx, cancel, err := c.begin()
	defer cancel()
	if err == nil {
		defer context.AfterFunc(ctx, c.stream.Interrupt)()
		err = c.runStream(c)
	}
	c.writeStatus(err)
}

// RunTask serves a unary call.
func (c *http2Call) RunTask() {
	defer c.connection.handlers.Done()
	defer c.lane.scheduler.releaseSlot(c.lane)
	defer c.lane.scheduler.recordEnd(&c.ticket)
	ctx, cancel, err := c.begin()
	defer cancel()
	if err == nil && c.isTooLate(ctx) {
		err = c.convertError(ctx, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	var reply *encodedMessage
	if err == nil {
		reply, err = c.runUnary(c)
		c.connection.inFlight.Release(c.inFlightBytes)
	}
	if err != nil {
		c.writeStatus(err)
		return
	}
	// Write fails only if the client has left.
	_ = c.stream.Write(h2server.Part{Fields: responseHeader}, h2server.Part{Data: reply.data, Owner: reply},
		h2server.Part{Fields: successTrailer, IsLast: true})
}

func (c *http2Call) isTooLate(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || !c.ticket.wasParked {
		return false
	}
	return time.Until(deadline) < time.Since(c.arrivedAt)/minRemainingDivisor
}

func (c *http2Call) writeStatus(err error) {
	// Write fails only if the client has left.
	_ = c.stream.Write(h2server.Part{Fields: encodeStatus(err, !c.hasSentHeader), IsLast: true})
}

func (c *http2Call) readMessage(ctx context.Context) (data []byte, isCompressed bool, err error) {
	isUnary := c.method.unary != nil
	data, err = c.stream.Peek(prefixBytes)
	if errors.Is(err, io.EOF) && len(data) == 0 && !isUnary {
		return nil, false, io.EOF
	} else if err != nil {
		return nil, false, convertStreamError(ctx, err)
	}
	size := int(binary.BigEndian.Uint32(data[1:]))
	if err := c.checkPrefix(data[0], size); err != nil {
		return nil, false, err
	}
	if isUnary {
		if err := c.connection.inFlight.Acquire(ctx, int64(size)); err != nil {
			return nil, false, convertStreamError(ctx, err)
		}
		c.inFlightBytes = int64(size)
	}
	end := prefixBytes + size
	if len(data) < end {
		if isUnary {
			defer context.AfterFunc(ctx, c.stream.Interrupt)()
		}
		data, err = c.stream.Peek(end)
		if err != nil {
			return nil, false, convertStreamError(ctx, err)
		}
	}
	c.stream.Discard(end)
	return data[prefixBytes:end:end], data[0] != 0, nil
}

func (c *http2Call) checkPrefix(compressionFlag byte, size int) error {
	if size > MaxMessageBytes {
		return newTooLargeError(size)
	}
	if compressionFlag == 0 {
		return nil
	}
	if encoding := c.stream.GetField("grpc-encoding"); encoding != "gzip" {
		return status.Errorf(codes.Unimplemented, "cutover: a message has the encoding %.50q; expected gzip", encoding)
	}
	return nil
}

// newTooLargeError has grpc-go's text, which Kubernetes recognizes.
func newTooLargeError(size int) error {
	return status.Errorf(codes.ResourceExhausted,
		"grpc: received message larger than max (%d vs. %d)", size, MaxMessageBytes)
}

func (c *http2Call) writeMessage(ctx context.Context, message *encodedMessage) (err error) {
	body := h2server.Part{Data: message.data, Owner: message}
	if c.hasSentHeader {
		err = c.stream.Write(body)
	} else {
		err = c.stream.Write(h2server.Part{Fields: responseHeader}, body)
		c.hasSentHeader = err == nil
	}
	return convertStreamError(ctx, err)
}

func convertStreamError(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF):
		return errIncompleteMessage
	}
	return status.FromContextError(cmp.Or(ctx.Err(), context.Canceled)).Err()
}
