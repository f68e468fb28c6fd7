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
type Class fault.Class

// The classes; see package fault.
const (
	ClassClient  = Class(fault.ClassClient)
	ClassPeer    = Class(fault.ClassPeer)
	ClassLink    = Class(fault.ClassLink)
	ClassControl = Class(fault.ClassControl)
)

func (c Class) getGate() *fault.Gate { return fault.GetGate(fault.Class(c)) }

// DialFunc connects to a host:port address.
type DialFunc = socket.DialFunc

// NewDialer returns a TCP dialer whose connections belong to class.
func NewDialer(class Class) DialFunc { return class.getGate().WrapDialer(DialTCP) }

// DialTCP is a DialFunc to which no fault applies.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return socket.DialTCP(ctx, address)
}

// Listen returns a TCP listener on address whose connections belong to c, and are limited in number; see MarkInUse.
func (c Class) Listen(address string) (net.Listener, error) {
	listener, err := listenWithLimit(address, getMaxConnectionCount(c))
	if err != nil {
		return nil, err
	}
	return c.getGate().WrapListener(listener), nil
}
