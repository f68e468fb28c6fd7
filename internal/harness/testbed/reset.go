package testbed

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ResetConnections aborts the processes' TCP connections. It needs the right to trace them.
func (processes Processes) ResetConnections() (err error) {
	for _, process := range processes {
		if pid := process.getPID(); pid != 0 {
			if resetErr := resetConnections(pid); resetErr != nil && !errors.Is(resetErr, unix.ESRCH) {
				err = errors.Join(err, fmt.Errorf("reset the connections of %s: %w", process.Name, resetErr))
			}
		}
	}
	return err
}

func resetConnections(pid int) error {
	handle, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer unix.Close(handle)
	process, err := procfs.NewProc(pid)
	if err != nil {
		return unix.ESRCH
	}
	descriptors, _ := process.FileDescriptors() // A process that has just ended has none.
	for _, descriptor := range descriptors {
		duplicate, err := unix.PidfdGetfd(handle, int(descriptor), 0)
		if errors.Is(err, unix.EBADF) {
			continue // The process has closed it meanwhile.
		}
		if err == nil {
			err = errors.Join(resetSocket(duplicate), unix.Close(duplicate))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resetSocket ignores a descriptor that is no established TCP connection. A connect to AF_UNSPEC sends a RST, and fails
// the local reads and writes.
func resetSocket(descriptor int) error {
	info, _ := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if info == nil || info.State != unix.BPF_TCP_ESTABLISHED {
		return nil
	}
	address := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(descriptor), uintptr(unsafe.Pointer(&address)),
		unsafe.Sizeof(address))
	if errno != 0 {
		return errno
	}
	return nil
}
