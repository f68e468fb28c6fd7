package consensus

import (
	"net"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/test/testsupport"
)

// linkConditions apply to each direction of every connection between the nodes.
type linkConditions struct {
	delay       time.Duration
	lossPercent uint32
}

// socketSet applies linkConditions to the connections of test clusters, and counts their packets.
type socketSet struct {
	gate  fault.Gate
	ports []int
}

func (s *socketSet) add(conn net.Conn) net.Conn { return s.gate.Wrap(conn) }

// getPort returns 0 unless address is one of IPv4.
func getPort(address unix.Sockaddr, _ error) int {
	if inet, isInet := address.(*unix.SockaddrInet4); isInet {
		return inet.Port
	}
	return 0
}

// visitSockets calls visit with each of this process's connected sockets that has an end at one of s.ports.
func (s *socketSet) visitSockets(visit func(descriptor int)) {
	hasPort := func(address unix.Sockaddr, err error) bool { return slices.Contains(s.ports, getPort(address, err)) }
	entries, _ := os.ReadDir("/proc/self/fd") // the count of packets shows a failure
	// A socket may have several descriptors.
	isVisited := map[string]bool{}
	for _, entry := range entries {
		name, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		if isVisited[name] {
			continue
		}
		isVisited[name] = true
		descriptor, _ := strconv.Atoi(entry.Name())
		if remote, err := unix.Getpeername(descriptor); err == nil &&
			(hasPort(remote, nil) || hasPort(unix.Getsockname(descriptor))) {
			visit(descriptor)
		}
	}
}

// setLoss makes the kernel drop packets before TCP sees them, so that TCP recovers as on a real network.
// A connection that is dialled later loses no packets.
func (s *socketSet) setLoss(t testing.TB, lossPercent uint32, clusters ...*testCluster) {
	const randomNumberOffset = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomNumberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: lossPercent * (1 << 32 / 100), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
	}
	for _, c := range clusters {
		for _, node := range c.nodes {
			s.ports = append(s.ports, node.listener.Addr().(*net.TCPAddr).Port)
		}
	}
	s.visitSockets(func(descriptor int) {
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		testsupport.RequireNoError(t,
			unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	})
}

// countPackets returns the segments that the open sockets have sent, acknowledgements included.
func (s *socketSet) countPackets() (count int) {
	s.visitSockets(func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count += int(info.Segs_out)
		}
	})
	return count
}
