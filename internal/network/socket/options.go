package socket

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Statistics describes what one end of a TCP connection has sent.
type Statistics struct {
	// SentCount is the number of segments with data, of which RetransmittedCount were retransmissions. Both wrap
	// around.
	SentCount, RetransmittedCount uint32
	// DuplicateCount is the number of segments that the peer reports to have received twice, as in RFC 2883. It wraps
	// around.
	DuplicateCount uint32
	// RoundTrip is the smoothed round-trip time, which includes the peer's delay of ACKs.
	RoundTrip time.Duration
}

// peerRetransmissionTimeout is what a lost packet between servers costs if no later one reveals the loss.
const peerRetransmissionTimeout = 20 * time.Millisecond

// MarkPeer says that conn is one of the few between servers, for which every write waits: those of Raft, the mirror
// and the relays. A process with many clients reads it before them. Both ends must call it. conn may be wrapped as for
// MarkClient.
func MarkPeer(conn net.Conn) {
	setMinRetransmissionTimeout(conn, peerRetransmissionTimeout)
	if c := findRawConnection(conn); c != nil {
		c.isPeer.Store(true)
		c.monitorInput()
	}
}

// DisableKeepAlive stops the TCP keepalives of a connection that has heartbeats of its own. Go sends them from
// both ends after 15 s of idle time. conn may be wrapped as for MarkClient; if it has no TCP socket, nothing changes.
func DisableKeepAlive(conn net.Conn) {
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0)
	})
}

// ResetOnClose makes Close discard the bytes of conn and send a reset, which unlike a FIN does not wait behind
// undelivered bytes. conn may be wrapped as for MarkClient.
func ResetOnClose(conn net.Conn) {
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

// InputGate is a wrapper of a connection that emulates a faulty path.
type InputGate interface {
	// IsHoldingInput reports whether the bytes in the socket count as still in transit.
	IsHoldingInput() bool
}

// HasUnreadData reports whether the kernel has received bytes on conn that this process has not read. It does not
// block. conn may be wrapped as for MarkClient; if it has no TCP socket, the result is false.
func HasUnreadData(conn net.Conn) (hasData bool) {
	if gate, isGate := conn.(InputGate); isGate && gate.IsHoldingInput() {
		return false
	}
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return HasUnreadData(wrapper.NetConn())
	}
	controlSocket(conn, func(descriptor uintptr) {
		count, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		hasData = err == nil && count > 0
	})
	return hasData
}

// controlSocket calls control with the descriptor under conn, unless there is none or it is closed.
func controlSocket(conn net.Conn, control func(descriptor uintptr)) {
	switch c := conn.(type) {
	case interface{ NetConn() net.Conn }:
		controlSocket(c.NetConn(), control)
	case *rawConnection:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.polled == nil {
			_ = c.raw.Control(control)
		} else if !c.isClosed {
			control(uintptr(c.polled.descriptor))
		}
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(control)
		}
	}
}
