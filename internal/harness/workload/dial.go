package workload

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/network"
)

// LoopbackClients holds the addresses from which clients connect to a server on their own machine.
var LoopbackClients = netip.MustParsePrefix("127.1.0.0/24")

// newHostDialer returns a dialer that connects to loopback addresses from one random loopback
// address, as if from one of many client machines. From a single one, the kernel's search for
// a free port becomes linear at about 14,000 connections to a node, and takes most of the CPU.
func newHostDialer() network.DialFunc {
	host := LoopbackClients.Addr().As4()
	host[3] = 1 + rand.N[byte](250)
	return func(ctx context.Context, address string) (net.Conn, error) {
		var dialer net.Dialer
		if destination, err := netip.ParseAddrPort(address); err == nil && destination.Addr().Is4() && destination.Addr().IsLoopback() {
			dialer.LocalAddr = &net.TCPAddr{IP: host[:]}
			dialer.Control = deferPortSelection
		}
		return dialer.DialContext(ctx, "tcp", address)
	}
}

// deferPortSelection lets connect choose the local port, so that destinations can share one.
func deferPortSelection(_, _ string, connection syscall.RawConn) error {
	var optionErr error
	if err := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	}); err != nil {
		return err
	}
	return optionErr
}
