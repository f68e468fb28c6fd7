//go:build !linux

package socket

import "net"

// GetDelivery returns a zero Delivery, except on Linux.
func GetDelivery(net.Conn) Delivery { return Delivery{} }
