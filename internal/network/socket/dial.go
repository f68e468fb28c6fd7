package socket

import (
	"context"
	"net"
)

// DialFunc connects to a host:port address.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// DialTCP is a DialFunc whose connections have the options that every connection needs.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	conn, err := dialer.DialContext(ctx, "tcp", address)
	UseLinearTimeouts(conn)
	return WrapRaw(conn), err
}
