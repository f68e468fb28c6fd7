// Package network opens every TCP connection of a server process, so that
// package fault can partition or delay each class of traffic.
package network

import (
	"context"
	"net"

	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/network/socket"
)

// Class is a class of traffic.
type Class = fault.Class

// The classes; see package fault.
const (
	ClassClient  = fault.ClassClient
	ClassPeer    = fault.ClassPeer
	ClassLink    = fault.ClassLink
	ClassControl = fault.ClassControl
)

// DialFunc connects to a host:port address.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// NewDialer returns a TCP dialer whose connections belong to class.
func NewDialer(class Class) DialFunc { return fault.GetGate(class).WrapDialer(DialTCP) }

// DialTCP is a DialFunc to which no fault applies.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	conn, err := dialer.DialContext(ctx, "tcp", address)
	socket.UseLinearTimeouts(conn)
	return socket.WrapRaw(conn), err
}

// Listen returns a TCP listener on address whose connections belong to class, and are limited in number; see MarkInUse.
func Listen(class Class, address string) (net.Listener, error) {
	listener, err := listenWithLimit(address, getMaxConnectionCount(class))
	if err != nil {
		return nil, err
	}
	return fault.GetGate(class).WrapListener(listener), nil
}
