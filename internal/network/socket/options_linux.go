package socket

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DelayAcks lets the next reply on conn carry the ACK of its request. Linux waits 40 ms for a reply, but after one
// that was later it acknowledges at once, in a packet of its own. conn may be wrapped as for MarkClient.
func DelayAcks(conn net.Conn) {
	controlSocket(conn, func(descriptor uintptr) {
		var isQuick int32
		_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK,
			uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
	})
}

// UseLinearTimeouts keeps the retransmission timeout of conn from doubling for the first six retransmissions, while
// fewer than four segments are in flight. Such a stream has too few ACKs for a fast retransmit, so k successive losses
// would cost 2^k timeouts of at least 200 ms. Bulk transfers still back off. See the kernel's tcp-thin documentation.
// conn may be wrapped as for MarkClient; if it has no TCP socket, nothing changes.
func UseLinearTimeouts(conn net.Conn) {
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// LimitUnsentBytes makes a write to conn wait while the kernel holds byteCount unsent bytes, which no urgent message
// can pass. The default is the whole send buffer, of up to megabytes. Bytes in flight do not count. conn may be wrapped
// as for MarkClient.
func LimitUnsentBytes(conn net.Conn, byteCount int) {
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// SetUnreachableTimeout makes the kernel close conn once the peer's kernel has acknowledged nothing for timeout, which
// must exceed 2 s. An idle connection sends a keepalive each second. A paused peer keeps the connection, unless its
// receive buffer is full for that long. conn may be wrapped as for MarkClient.
func SetUnreachableTimeout(conn net.Conn, timeout time.Duration) {
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// GetStatistics returns the kernel's statistics of conn, which may be wrapped as for MarkClient.
// They are zero if conn has no TCP socket or is closed.
func GetStatistics(conn net.Conn) (statistics Statistics) {
	controlSocket(conn, func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			statistics = Statistics{
				SentCount: info.Data_segs_out, RetransmittedCount: info.Total_retrans, DuplicateCount: info.Dsack_dups,
				RoundTrip: time.Duration(info.Rtt) * time.Microsecond,
			}
		}
	})
	return statistics
}

// setMinRetransmissionTimeout replaces the 200 ms that Linux adds to the round trip before it repeats a segment whose
// loss no later one reveals. Both ends must call it, because it also shortens delayed ACKs, which the other end would
// take for losses. It has an effect from Linux 6.15, if timeout is at least four of the kernel's ticks. conn may be
// wrapped as for MarkClient.
func setMinRetransmissionTimeout(conn net.Conn, timeout time.Duration) {
	controlSocket(conn, func(descriptor uintptr) {
		if unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US,
			int(timeout.Microseconds()/2)) == nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds()))
		}
	})
}
