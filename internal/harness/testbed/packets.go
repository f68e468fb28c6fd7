package testbed

import (
	"fmt"
	"maps"
	"net/netip"
	"os"

	"github.com/prometheus/procfs"

	"github.com/zorvanne/cutover/internal/base/hoststat"
)

// PacketCounter counts by role the TCP segments, received and sent, of the connections to a testbed's
// servers. It misses what a connection carries between the last Count and its close.
type PacketCounter struct {
	testbed *Testbed
	clients netip.Prefix
	// sockets is keyed by cookie.
	sockets map[uint64]countedSocket
	totals  map[Role]float64
}

type countedSocket struct {
	role         Role
	segmentCount uint32
}

// NewPacketCounter returns a counter that attributes the sockets with a local address in clients to RoleGenerator.
func (t *Testbed) NewPacketCounter(clients netip.Prefix) *PacketCounter {
	return &PacketCounter{testbed: t, clients: clients, totals: map[Role]float64{}}
}

// Count returns the totals so far.
func (c *PacketCounter) Count() (map[Role]float64, error) {
	roles, current := c.testbed.layout.addressRoles, make(map[uint64]countedSocket, len(c.sockets))
	dialerRoles := c.testbed.layout.dialerRoles
	addSocket := func(socket hoststat.Socket, role Role) {
		current[socket.Cookie] = countedSocket{role: role, segmentCount: socket.SegmentCount}
		if role != "" {
			c.totals[role] += float64(socket.SegmentCount - c.sockets[socket.Cookie].segmentCount)
		}
	}
	// Addresses identify the sockets of nodes and clients, whose descriptors would take seconds to list.
	var dialed []hoststat.Socket
	err := hoststat.VisitSockets(func(socket hoststat.Socket) {
		switch known, isKnown := c.sockets[socket.Cookie]; {
		case isKnown:
			addSocket(socket, known.role)
		case roles[socket.Local] != "":
			addSocket(socket, roles[socket.Local])
		case roles[socket.Remote] == "":
		case dialerRoles[socket.Remote] != "":
			addSocket(socket, dialerRoles[socket.Remote])
		case c.clients.Contains(socket.Local.Addr()):
			addSocket(socket, RoleGenerator)
		default:
			dialed = append(dialed, socket)
		}
	})
	if len(dialed) > 0 {
		owners := c.testbed.listDescriptorRoles()
		for _, socket := range dialed {
			role := owners[formatSocketDescriptor(socket.Inode)]
			// The remaining dialers are the gateways, which have too many descriptors to list.
			if remote := roles[socket.Remote]; role == "" && remote != RoleGateway &&
				len(c.testbed.Plan.Sites[0].Gateways) > 0 {
				role = RoleGateway
			}
			addSocket(socket, role)
		}
	}
	c.sockets = current
	return maps.Clone(c.totals), err
}

// listDescriptorRoles maps the link target of each descriptor of this process, and of those with few, to its role.
func (t *Testbed) listDescriptorRoles() map[string]Role {
	owners := map[string]Role{}
	addProcess := func(pid int, role Role) {
		for _, target := range listDescriptors(pid) {
			owners[target] = role
		}
	}
	addProcess(os.Getpid(), RoleHarness)
	for _, process := range t.Processes {
		if process.Role == RoleBridge || process.Role == RoleOrchestrator || process.Etcd != nil {
			addProcess(process.getPID(), process.Role)
		}
	}
	return owners
}

// listDescriptors returns the link targets of a process's descriptors, or nil if it has ended.
func listDescriptors(pid int) []string {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	targets, _ := process.FileDescriptorTargets()
	return targets
}

func formatSocketDescriptor(inode uint32) string { return fmt.Sprintf("socket:[%d]", inode) }
