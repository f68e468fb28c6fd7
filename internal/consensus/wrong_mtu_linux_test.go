package consensus

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/test/testsupport"
)

// attachMTUFilter makes the kernel drop the packets of over 1400 bytes that arrive for the socket.
func attachMTUFilter(descriptor int) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1400, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
	}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
		&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}

// requireSocketFilters skips the test on a kernel that reserves the filters of TCP sockets for CAP_NET_ADMIN.
func requireSocketFilters(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	testsupport.RequireNoError(t, err)
	defer unix.Close(descriptor)
	if err := attachMTUFilter(descriptor); err != nil {
		testsupport.SkipUnsupported(t, "this user cannot attach a filter to a TCP socket: %v", err)
	}
}

// dropLargePackets applies attachMTUFilter to conn.
func dropLargePackets(conn net.Conn) {
	localPort, remotePort := conn.LocalAddr().(*net.TCPAddr).Port, conn.RemoteAddr().(*net.TCPAddr).Port
	(&socketSet{ports: []int{localPort}}).visitSockets(func(descriptor int) {
		// Another test may reuse the descriptor, but not its duplicate.
		duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return
		}
		defer unix.Close(duplicate)
		if getPort(unix.Getsockname(duplicate)) == localPort && getPort(unix.Getpeername(duplicate)) == remotePort {
			_ = attachMTUFilter(duplicate) // The test times out if this fails.
		}
	})
}

// startWrongMTU applies dropLargePackets to the present and future connections to or from node faulty, until the result
// is called.
func (c *testCluster) startWrongMTU(faulty int, isInbound bool) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	isFiltered := map[*linkConnection]bool{}
	var poller sync.WaitGroup
	poller.Go(func() {
		wakeup.RunEvery(ctx, time.Millisecond, func() {
			for receiver := range c.nodes {
				for key, link := range c.getProcess(receiver).transport.getLinks() {
					isFaulty := isInbound && receiver == faulty || !isInbound && key.peer == nodeID(faulty+1)
					if current := link.current.Load(); isFaulty && current != nil && !isFiltered[current] {
						isFiltered[current] = true
						dropLargePackets(current.socket)
					}
				}
			}
		})
	})
	stop = func() {
		cancel()
		poller.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// The cluster is new and idle, so neither a tenure nor a large command takes part in the detection.
func TestNodeWithAWrongMTUNeitherServesNorLeads(t *testing.T) {
	requireSocketFilters(t)
	t.Parallel()
	for offset, role := range []string{"leader", "follower"} {
		for _, isInbound := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, inbound %t", role, isInbound), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t, codec.V2, 3)
				c.startAll()
				faulty := (c.waitForLeader() + offset) % 3
				stopFault := c.startWrongMTU(faulty, isInbound)
				testsupport.WaitUntil(t, testTimeout, "only the faulty node is degraded, and it does not lead",
					func() bool {
						for index := range c.nodes {
							if state := c.getProcess(index).GetState(); state.IsDegraded != (index == faulty) ||
								state.IsDegraded && state.IsLeader {
								return false
							}
						}
						return true
					})
				c.writeCommand((faulty+1)%3, 3000, proposalTimeout)
				stopFault()
				c.verify()
			})
		}
	}
}
