package socket

import (
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// Duplicates take the highDescriptorCount descriptors below the process's limit, or below maxHighDescriptor,
	// because the kernel's table grows to the highest one.
	highDescriptorCount = 128
	maxHighDescriptor   = 1 << 17
)

// CloseFirstAtExit makes the peer of conn learn early that this process has died. Linux closes a dead process's sockets
// from the highest descriptor down, at about 20 µs each, so one that is older than 10,000 clients stays open for 200
// ms. A duplicate at a high descriptor moves it to the front. The socket stays open until release has been called. conn
// may be wrapped as for MarkClient. If that has marked it, or it has no socket, or no high descriptor is free, nothing
// changes.
func CloseFirstAtExit(conn net.Conn) (release func()) {
	release = func() {}
	if !isClient(conn) {
		controlSocket(conn, func(descriptor uintptr) { release = duplicateHigh(descriptor) })
	}
	return release
}

func isClient(conn net.Conn) bool {
	c := findRawConnection(conn)
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isClient
}

// CloseListenerFirstAtExit is CloseFirstAtExit for a listener.
func CloseListenerFirstAtExit(listener syscall.Conn) (release func()) {
	release = func() {}
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { release = duplicateHigh(descriptor) })
	}
	return release
}

func duplicateHigh(descriptor uintptr) (release func()) {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource.
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC,
		int(min(limit.Cur, maxHighDescriptor))-highDescriptorCount)
	if err != nil {
		return func() {}
	}
	return sync.OnceFunc(func() { _ = unix.Close(duplicate) })
}
