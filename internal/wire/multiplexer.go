package wire

import (
	"context"
	"net"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// Multiplexer is a gateway's connection to one node, and carries the sessions of many clients.
type Multiplexer struct{ *mux.Multiplexer }

// DialMultiplexer is DialSession for a multiplexed connection. A node of release v0.2.0 gives kv.CodeIncompatible.
func DialMultiplexer(
	ctx context.Context, format codec.Format, address string, dial socket.DialFunc,
) (Multiplexer, error) {
	if dial == nil {
		dial = socket.DialTCP
	}
	var conn net.Conn
	transport, err := dialTransport(ctx, format, address, false,
		func(ctx context.Context, address string) (_ net.Conn, err error) {
			conn, err = dial(ctx, address)
			return conn, err
		})
	if err != nil {
		return Multiplexer{}, err
	}
	opened, err := mux.OpenMultiplexer(ctx, format, transport, conn, address)
	return Multiplexer{opened}, err
}

// OpenSession is that method of mux.Multiplexer. Closing the result leaves the other sessions open.
func (m Multiplexer) OpenSession(hello kv.Hello, clientVersion version.Number) (*Connection, error) {
	client, err := m.Multiplexer.OpenSession(hello, clientVersion)
	if err != nil {
		return nil, err
	}
	return &Connection{client: client}, nil
}
