package client

import (
	"context"
	"net"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

// connection is one multiplexed connection to a node.
type connection interface {
	kv.Session
	// DoUntil executes request. It returns context.Canceled if cancelled is closed first.
	DoUntil(ctx context.Context, cancelled <-chan struct{}, request *kv.Request) (*kv.Response, error)
	// CountCancelledCalls returns the requests, except renewals, that DoUntil has given up and the node has not ended.
	// If there are any, a new goroutine calls onEnd once none is left.
	CountCancelledCalls(onEnd func()) int
	// GetArrivals returns the arguments of route.Router.HandleArrivals.
	GetArrivals() (dataAt, replyFragmentAt time.Time, transferDuration time.Duration)
	// HasUnreadData reports whether bytes have arrived that GetArrivals does not include yet. It makes a system call.
	HasUnreadData() bool
	// SendPing makes a node that receives it advance GetLastPong, however long its requests take. It does not block.
	SendPing()
	GetLastPong() time.Time
	// LimitUploadDelay bounds the time for which a renewal waits behind other requests in the buffers of the path. It
	// does no I/O.
	LimitUploadDelay(maxDelay time.Duration)
	// Done is closed when the connection has ended.
	Done() <-chan struct{}
}

type socketConnection struct {
	// Connection is a copy, which saves each message a cache miss.
	wire.Connection
	conn net.Conn
}

func (c *socketConnection) HasUnreadData() bool { return socket.HasUnreadData(c.conn) }

// openFunc opens a session on target. It calls onConnect when the host has accepted the connection, before any
// handshake.
type openFunc func(ctx context.Context, target route.Target, hello kv.Hello, onConnect func()) (connection, error)

// dialNode is the openFunc of direct sessions.
func (c *Config) dialNode(
	ctx context.Context, target route.Target, hello kv.Hello, onConnect func(),
) (connection, error) {
	format, err := codec.ParseFormat(target.Protocol)
	if err != nil {
		return nil, err
	}
	var conn net.Conn
	opened, err := wire.DialSession(ctx, format, target.Address, hello,
		c.newNodeDialer(target, func(accepted net.Conn) {
			conn = accepted
			onConnect()
		}))
	if err != nil {
		return nil, err
	}
	return &socketConnection{Connection: *opened, conn: conn}, nil
}
