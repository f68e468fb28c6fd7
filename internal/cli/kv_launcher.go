package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// The supervisor can leave the job's session only after it has forked, or the command would not be in the job's process
// group. It therefore starts a launcher, which waits until the supervisor has left and then replaces itself with the
// command.

const launcherName = "launch"

// openInheritedPipe returns a pipe whose reader children inherit.
// ExtraFiles would replace descriptor 3, which the command may inherit from the shell.
func openInheritedPipe() (reader, writer *os.File, err error) {
	if reader, writer, err = os.Pipe(); err != nil {
		return nil, nil, err
	}
	if _, err := unix.FcntlInt(reader.Fd(), unix.F_SETFD, 0); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("make a pipe inheritable: %w", err), reader.Close(), writer.Close())
	}
	return reader, writer, nil
}

// startCommand starts arguments in this process's group, once this process is in a new session.
func startCommand(arguments []string) (processID int, _ error) {
	reader, writer, err := openInheritedPipe()
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	defer writer.Close()
	launcher := exec.Command(ownExecutable,
		append([]string{"kv", launcherName, fmt.Sprint(reader.Fd()), "--"}, arguments...)...)
	launcher.Stdin, launcher.Stdout, launcher.Stderr = os.Stdin, os.Stdout, os.Stderr
	launcher.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// Pdeathsig follows the thread, not the process.
	runtime.LockOSThread()
	if err := launcher.Start(); err != nil {
		return 0, err
	}
	// From another group of the same session, this process would keep the job's group from being orphaned
	// until the command exits. The kernel would then send SIGHUP to that group if a member is stopped.
	if _, err := syscall.Setsid(); err != nil {
		return 0, fmt.Errorf("leave the session: %w", err)
	}
	_, err = writer.Write([]byte{0})
	return launcher.Process.Pid, err
}

func newKVLauncherCommand() *cobra.Command {
	return &cobra.Command{
		Use:    launcherName + " DESCRIPTOR -- COMMAND [ARGUMENT...]",
		Short:  "Become the command of `kv lock` once a byte arrives",
		Hidden: true,
		Args:   cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			descriptor, err := strconv.Atoi(arguments[0])
			if err != nil {
				return err
			}
			path, err := exec.LookPath(arguments[1])
			if err != nil {
				return err
			}
			// Only the thread that calls Exec keeps its Pdeathsig.
			runtime.LockOSThread()
			if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(syscall.SIGKILL), 0, 0, 0); err != nil {
				return fmt.Errorf("set the parent-death signal: %w", err)
			}
			pipe := os.NewFile(uintptr(descriptor), "pipe")
			_, err = io.ReadFull(pipe, make([]byte, 1))
			if err = errors.Join(err, pipe.Close(), command.Context().Err()); err != nil {
				return fmt.Errorf("wait for the supervisor: %w", err)
			}
			return fmt.Errorf("execute %s: %w", path, syscall.Exec(path, arguments[1:], os.Environ()))
		},
	}
}
