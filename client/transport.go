package client

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

// connection is one multiplexed connection to a node.
type connection interface {
	kv.Session
	// DoUntil executes request. It returns context.Canceled if cancelled is closed first.
	DoUntil(ctx context.Context, cancelled <-chan struct{}, request *kv.Request) (*kv.Response, error)
	// GetArrivals returns the arguments of route.Router.HandleArrivals.
	GetArrivals() (dataAt, replyFragmentAt time.Time, transferDuration time.Duration)
	// HasUnreadData reports whether bytes have arrived that GetArrivals does not include yet. It makes a system call.
	HasUnreadData() bool
	// SendPing makes a node that receives it advance GetLastPong, however long its requests take. It does not block.
	SendPing()
	GetLastPong() time.Time
	// LimitUploadDelay bounds the time for which a renewal waits behind other requests in the buffers of the path. It does no I/O.
	LimitUploadDelay(maxDelay time.Duration)
	// Done is closed when the connection has ended.
	Done() <-chan struct{}
}

type socketConnection struct {
	*wire.Connection
	conn net.Conn
}

func (c *socketConnection) HasUnreadData() bool { return socket.HasUnreadData(c.conn) }

// openFunc opens a connection to an endpoint of the cluster with the given index.
// It calls onConnect when the host has accepted the connection, before any handshake.
type openFunc func(ctx context.Context, cluster int, address string, hello kv.Hello, onConnect func()) (connection, error)

func newOpenFunc(config *Config) (openFunc, error) {
	formats := make([]codec.Format, len(config.Clusters))
	for i, cluster := range config.Clusters {
		var err error
		if formats[i], err = codec.ParseFormat(cluster.Protocol); err != nil {
			return nil, fmt.Errorf("protocol of cluster %d: %w", i, err)
		}
	}
	return func(ctx context.Context, cluster int, address string, hello kv.Hello, onConnect func()) (connection, error) {
		var conn net.Conn
		opened, err := wire.DialSession(ctx, formats[cluster], address, hello, config.newDialer(config.Clusters[cluster], func(accepted net.Conn) {
			conn = accepted
			onConnect()
		}))
		if err != nil {
			return nil, err
		}
		return &socketConnection{Connection: opened, conn: conn}, nil
	}, nil
}
