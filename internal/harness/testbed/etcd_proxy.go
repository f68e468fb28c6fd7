package testbed

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"

	"github.com/zorvanne/cutover/internal/base/hoststat"
	"github.com/zorvanne/cutover/internal/network"
)

// addEtcdProxies puts each etcd member's traffic through its gate until ctx ends, since etcd takes no fault commands.
func (t *Testbed) addEtcdProxies(ctx context.Context) {
	for _, process := range t.Processes {
		if process.Etcd != nil {
			process.openProxies = func() error { return t.openProxies(ctx, process) }
		}
	}
}

// openProxies listens until the process stops, so a member that is down refuses connections. It needs process.mutex.
func (t *Testbed) openProxies(ctx context.Context, process *Process) error {
	for index, addresses := range process.Etcd.Listeners {
		listener, err := net.Listen("tcp", addresses.Advertised)
		if err != nil {
			return fmt.Errorf("proxy of %s: %w", process.Name, err)
		}
		process.proxyListeners = append(process.proxyListeners, listener)
		context.AfterFunc(ctx, func() { listener.Close() })
		t.tasks.Go(func() {
			for {
				connection, err := listener.Accept()
				if err != nil {
					return
				}
				t.tasks.Go(func() { t.proxyConnection(ctx, connection, process, index) })
			}
		})
	}
	return nil
}

// proxyConnection applies the faults of server, and those of the member that dialed, if one did.
func (t *Testbed) proxyConnection(ctx context.Context, accepted net.Conn, server *Process, listenerIndex int) {
	defer accepted.Close()
	inbound := accepted
	if listenerIndex == peerListener {
		if dialer := t.findDialingMember(accepted); dialer != nil {
			inbound = dialer.gate.Wrap(accepted)
		}
	}
	outbound, err := server.gate.WrapDialer(network.DialTCP)(ctx, server.Etcd.Listeners[listenerIndex].Bound)
	if err != nil {
		return
	}
	closeBoth := func() {
		inbound.Close()
		outbound.Close()
	}
	defer context.AfterFunc(ctx, closeBoth)()
	// An error of either copy means that an end has closed.
	t.tasks.Go(func() {
		_, _ = io.Copy(inbound, outbound)
		closeBoth()
	})
	_, _ = io.Copy(outbound, inbound)
	closeBoth()
}

// findDialingMember returns the etcd member that owns the other end of accepted, or nil.
func (t *Testbed) findDialingMember(accepted net.Conn) *Process {
	local, remote := netip.MustParseAddrPort(accepted.LocalAddr().String()),
		netip.MustParseAddrPort(accepted.RemoteAddr().String())
	var inode uint32
	err := hoststat.VisitSockets(func(socket hoststat.Socket) {
		if socket.Local == remote && socket.Remote == local {
			inode = socket.Inode
		}
	})
	if err != nil {
		t.Processes[0].reportFailure(fmt.Errorf("find the process at %v: %w", remote, err))
	}
	for _, process := range t.Processes {
		if process.Etcd != nil && slices.Contains(listDescriptors(process.getPID()), formatSocketDescriptor(inode)) {
			return process
		}
	}
	return nil
}
