package wire

import (
	"cmp"
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
	"github.com/zorvanne/cutover/internal/wire/wirev2"
	"github.com/zorvanne/cutover/kv"
)

// Connection is a session on one node, and carries that client's requests. It implements kv.Session.
type Connection struct{ client *mux.Client }

var _ kv.Session = (*Connection)(nil)

// DialSession opens a session on the node at address. ctx bounds only this call.
// A nil dial means socket.DialTCP.
func DialSession(
	ctx context.Context, format codec.Format, address string, hello kv.Hello, dial socket.DialFunc,
) (*Connection, error) {
	client, err := dialClient(ctx, format, address, &hello, dial)
	if err != nil {
		return nil, err
	}
	return &Connection{client: client}, nil
}

// Do executes request on the node, as kv.Service.Do does. It is safe for concurrent use.
func (c *Connection) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	return c.DoUntil(ctx, nil, request)
}

// DoUntil is Do with the cancelled channel of mux.Client.Call.
func (c *Connection) DoUntil(
	ctx context.Context, cancelled <-chan struct{}, request *kv.Request,
) (*kv.Response, error) {
	method := mux.MethodDo
	if request.Renew != nil {
		method = mux.MethodRenew
	}
	return callMethod[kv.Response](ctx, cancelled, c.client, method, request)
}

// CountCancelledCalls is mux.Client.CountCancelledCalls.
func (c *Connection) CountCancelledCalls(onEnd func()) int {
	return c.client.CountCancelledCalls(onEnd)
}

// Send queues message, and blocks only while the node has 4 MiB of messages to apply.
// If the node refuses a message, the connection ends and Receive returns that error.
func (c *Connection) Send(message *kv.SessionMessage) error { return c.client.Send(message) }

// Receive waits for the next update. Replies do not depend on its being called.
func (c *Connection) Receive(ctx context.Context) (*kv.Update, error) { return c.client.Receive(ctx) }

// ReceiveOrPark implements mux.ParkingSession.
func (c *Connection) ReceiveOrPark(resume func()) (*kv.Update, error) {
	return c.client.ReceiveOrPark(resume)
}

// SendPing is that method of mux.Client.
func (c *Connection) SendPing() { c.client.SendPing() }

// GetLastPong is that method of mux.Client.
func (c *Connection) GetLastPong() time.Time { return c.client.GetLastPong() }

// LimitUploadDelay is that of mux.Client.
func (c *Connection) LimitUploadDelay(maxDelay time.Duration) { c.client.LimitUploadDelay(maxDelay) }

// GetArrivals is mux.Client.GetArrivals.
func (c *Connection) GetArrivals() (dataAt, replyFragmentAt time.Time, transferDuration time.Duration) {
	return c.client.GetArrivals()
}

// Close ends the session and fails its calls.
func (c *Connection) Close() { c.client.Close() }

// Done returns a channel that is closed when the connection has ended.
func (c *Connection) Done() <-chan struct{} { return c.client.Done() }

// Err returns why the connection ended, or nil if it has not.
func (c *Connection) Err() error { return c.client.Err() }

func callMethod[Response any](
	ctx context.Context, cancelled <-chan struct{}, client *mux.Client, method mux.Method, request any,
) (*Response, error) {
	response := new(Response)
	if err := client.Call(ctx, cancelled, method, request, response); err != nil {
		return nil, err
	}
	return response, nil
}

// dialClient returns ctx's error or a *kv.Error if it fails.
func dialClient(
	ctx context.Context, format codec.Format, address string, hello *kv.Hello, dial socket.DialFunc,
) (*mux.Client, error) {
	transport, err := dialTransport(ctx, format, address, hello != nil, dial)
	if err != nil {
		return nil, err
	}
	return mux.Open(ctx, format, transport, address, hello)
}

func checkFormat(format codec.Format) error {
	if format != codec.V1 && format != codec.V2 {
		return kv.NewError(kv.CodeIncompatible, "unknown protocol version %d", uint8(format))
	}
	return nil
}

func dialTransport(
	ctx context.Context, format codec.Format, address string, isClient bool, dial socket.DialFunc,
) (mux.Transport, error) {
	if err := checkFormat(format); err != nil {
		return nil, err
	}
	if dial == nil {
		dial = socket.DialTCP
	}
	conn, err := dial(ctx, address)
	if err != nil {
		return nil, cmp.Or(ctx.Err(),
			error(kv.NewError(kv.ConvertError(err).Code, "cannot connect to %s: %v", address, err)))
	}
	if isClient {
		socket.MarkClient(conn)
		socket.DisableKeepAlive(conn)
	} else {
		mux.MarkReplicationConnection(conn)
	}
	if format == codec.V1 {
		return wirev1.NewClientTransport(conn), nil
	}
	return wirev2.NewClientTransport(conn), nil
}
