package cli

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// jobGuard makes the kernel kill the process group of `kv lock` if both that process and its supervisor are killed.
// It is a pipe whose ends only those two hold, and which is never written. When the last of them ends, the kernel
// closes one end, and signals the owner of the other. See journal/bugs/bug-kv-lock-supervisor-killed.md.
type jobGuard [2]int

// openJobGuard returns a guard that the next child inherits. It is armed only if this process leads its group, which
// otherwise includes the caller.
func openJobGuard() (guard jobGuard, err error) {
	if err := unix.Pipe(guard[:]); err != nil {
		return guard, fmt.Errorf("create the pipe that guards the process group: %w", err)
	}
	if groupID := os.Getpid(); unix.Getpgrp() == groupID {
		err = errors.Join(guard.setOption(unix.F_SETSIG, int(unix.SIGKILL)), guard.setOption(unix.F_SETOWN, -groupID),
			guard.setOption(unix.F_SETFL, unix.O_ASYNC))
	}
	if err != nil {
		guard.close()
		return guard, fmt.Errorf("guard the process group: %w", err)
	}
	return guard, nil
}

// inheritJobGuard takes the result of the parent's formatArgument, and keeps that guard from this process's children.
func inheritJobGuard(argument string) (guard jobGuard, _ error) {
	if _, err := fmt.Sscanf(argument, "%d,%d", &guard[0], &guard[1]); err != nil {
		return guard, fmt.Errorf("parse the descriptors %q: %w", argument, err)
	}
	return guard, guard.setOption(unix.F_SETFD, unix.FD_CLOEXEC)
}

func (g jobGuard) formatArgument() string { return fmt.Sprintf("%d,%d", g[0], g[1]) }

func (g jobGuard) setOption(command, value int) error {
	_, readerErr := unix.FcntlInt(uintptr(g[0]), command, value)
	_, writerErr := unix.FcntlInt(uintptr(g[1]), command, value)
	return errors.Join(readerErr, writerErr)
}

// close disarms the guard for both processes.
func (g jobGuard) close() {
	_ = g.setOption(unix.F_SETOWN, 0) // It cannot fail on an open descriptor.
	_, _ = unix.Close(g[0]), unix.Close(g[1])
}
