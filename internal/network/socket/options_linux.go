package socket

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DelayAcks lets the next reply on conn carry the ACK of its request. Linux waits 40 ms for a reply, but after one
// that was later it acknowledges at once, in a packet of its own. conn may be wrapped as for MarkClient.
func DelayAcks(conn net.Conn) {
	controlSocket(conn, func(descriptor uintptr) {
		var isQuick int32
		_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
	})
}
