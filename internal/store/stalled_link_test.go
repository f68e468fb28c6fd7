package store_test

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
)

// stallableLink holds back what a bridge sends to the nodes, without closing a connection.
// The zero value passes everything.
type stallableLink struct {
	sentBytes atomic.Int64
	// stalledAt is the value of sentBytes at which writes block, or 0.
	stalledAt atomic.Int64
	// gate delays both directions.
	gate fault.Gate
}

func (l *stallableLink) stallAfter(byteCount int64) {
	l.stalledAt.Store(max(1, l.sentBytes.Load()+byteCount))
}

func (l *stallableLink) heal() { l.stalledAt.Store(0) }

func (l *stallableLink) isStalled() bool {
	limit := l.stalledAt.Load()
	return limit != 0 && l.sentBytes.Load() >= limit
}

func (l *stallableLink) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := network.NewDialer(network.ClassLink)(ctx, address)
	if err != nil {
		return nil, err
	}
	return &stallableConnection{Conn: l.gate.Wrap(connection), link: l}, nil
}

type stallableConnection struct {
	net.Conn
	link     *stallableLink
	isClosed atomic.Bool
}

func (c *stallableConnection) Write(data []byte) (int, error) {
	for c.link.isStalled() && !c.isClosed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	c.link.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func (c *stallableConnection) Close() error {
	defer c.isClosed.Store(true)
	return c.Conn.Close()
}
