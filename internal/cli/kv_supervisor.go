package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/client"
)

// The command of `kv lock` runs under a supervisor: a second process of this binary that outlives a killed `kv lock`,
// and adopts the command's orphans. Unlike a process group, it leaves the terminal alone, and no descendant can leave it.
// The command stays in the process group of `kv lock`. The supervisor leaves it, so a signal to the job neither kills nor stops it.

const (
	supervisorName = "supervise"
	// killInterval separates the rounds of SIGKILL, each of which can miss a process that is being forked.
	killInterval = 20 * time.Millisecond
	// supervisorTimeout bounds the wait for processes that SIGKILL does not end.
	supervisorTimeout = lockTerminationDelay + 10*time.Second
	// A shell reports a process that a signal has ended as signalExitBase plus the signal's number.
	signalExitBase = 128
)

// runSupervised runs arguments with the streams of command. If ctx or this process ends first, or the
// latest result of getDeadline passes while this process is stopped, all their processes are terminated.
func runSupervised(ctx context.Context, command *cobra.Command, arguments, environment []string, getDeadline func() time.Time) error {
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return err
	}
	if err := becomeSubreaper(); err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go sendDeadlines(ctx, writer, getDeadline)
	// ExtraFiles would replace descriptor 3, which the command may inherit from the shell.
	if _, err := unix.FcntlInt(reader.Fd(), unix.F_SETFD, 0); err != nil {
		return fmt.Errorf("make the deadline pipe inheritable: %w", err)
	}
	// This path stays valid if an upgrade has replaced the binary.
	supervisor := exec.CommandContext(ctx, "/proc/self/exe", append([]string{"kv", supervisorName, fmt.Sprint(reader.Fd()), "--"}, arguments...)...)
	supervisor.Stdin, supervisor.Stdout, supervisor.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	supervisor.Env, supervisor.WaitDelay = environment, supervisorTimeout
	supervisor.Cancel = func() error { return supervisor.Process.Signal(syscall.SIGTERM) }
	supervisor.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	// Pdeathsig follows the thread, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err = supervisor.Run()
	if state := supervisor.ProcessState; state != nil && !state.Exited() {
		terminateOrphans()
	}
	return err
}

// terminateOrphans terminates the processes that a killed supervisor has left to this one.
func terminateOrphans() {
	ctx, cancel := context.WithTimeout(context.Background(), supervisorTimeout)
	defer cancel()
	go func() {
		defer cancel()
		reapChildren(0, nil, make(chan struct{}))
	}()
	terminateDescendants(ctx.Done())
}

func newKVSupervisorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    supervisorName + " DEADLINE_DESCRIPTOR -- COMMAND [ARGUMENT...]",
		Short:  "Run the command of `kv lock`",
		Hidden: true,
		Args:   cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, err := followDeadlines(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			ctx, stop := notifyOfTerminalSignals(ctx)
			exitCode, err := superviseCommand(ctx, arguments[1:])
			if exitCode == 0 && errors.Is(context.Cause(ctx), client.ErrLeaseLapsed) {
				// `kv lock` may have seen a renewal just in time, and must not report a terminated command as complete.
				exitCode = signalExitBase + int(syscall.SIGTERM)
			}
			if stop(); err == nil {
				os.Exit(exitCode)
			}
			return err
		},
	}
}

// notifyOfTerminalSignals returns a context that also ends with SIGQUIT and, unless nohup has disabled it, SIGHUP.
func notifyOfTerminalSignals(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return signal.NotifyContext(ctx, syscall.SIGQUIT)
	}
	return signal.NotifyContext(ctx, syscall.SIGQUIT, syscall.SIGHUP)
}

// becomeSubreaper makes this process adopt the orphans of its descendants, so that signalDescendants finds them.
func becomeSubreaper() error {
	if self, err := procfs.Self(); err != nil || self.PID != os.Getpid() {
		return errors.Join(errors.New("/proc does not list the processes of this PID namespace"), err)
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	return nil
}

// superviseCommand leaves the command's descendants running only if it succeeds, as after starting a daemon.
func superviseCommand(ctx context.Context, arguments []string) (exitCode int, _ error) {
	if err := becomeSubreaper(); err != nil {
		return 0, err
	}
	child := exec.Command(arguments[0], arguments[1:]...)
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	if err := child.Start(); err != nil {
		return 0, err
	}
	// From another group of the same session, this process would keep the job's group from being orphaned
	// until the command exits. The kernel would then send SIGHUP to that group if a member is stopped.
	if _, err := syscall.Setsid(); err != nil {
		return 0, fmt.Errorf("leave the session: %w", err)
	}
	statuses, reaped := make(chan syscall.WaitStatus, 1), make(chan struct{})
	go reapChildren(child.Process.Pid, statuses, reaped)
	var status syscall.WaitStatus
	select {
	case status = <-statuses:
		// A terminal's signal can end the command, or its trap, before it ends ctx.
		if getExitCode(status) != 0 || ctx.Err() != nil {
			terminateDescendants(reaped)
		}
	case <-ctx.Done():
		terminateDescendants(reaped)
		status = <-statuses
	}
	return getExitCode(status), nil
}

func getExitCode(status syscall.WaitStatus) int {
	if status.Signaled() {
		return signalExitBase + int(status.Signal())
	}
	return status.ExitStatus()
}

// reapChildren sends the status of commandID to statuses, and closes reaped once no descendant remains.
func reapChildren(commandID int, statuses chan<- syscall.WaitStatus, reaped chan<- struct{}) {
	defer close(reaped)
	for {
		var status syscall.WaitStatus
		switch processID, err := syscall.Wait4(-1, &status, 0, nil); {
		case errors.Is(err, syscall.ECHILD):
			return
		case processID == commandID:
			statuses <- status
			commandID = 0
		}
	}
}

func terminateDescendants(reaped <-chan struct{}) {
	signalDescendants(syscall.SIGTERM)
	for delay := lockTerminationDelay; ; delay = killInterval {
		select {
		case <-reaped:
			return
		case <-time.After(delay):
			signalDescendants(syscall.SIGKILL)
		}
	}
}

// signalDescendants signals each parent before its children, so that a script does not go on to its next line.
func signalDescendants(number syscall.Signal) {
	processes, err := procfs.AllProcs()
	if err != nil {
		printError(os.Stderr, fmt.Errorf("list the command's processes: %w", err))
	}
	childIDs := map[int][]int{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			childIDs[stat.PPID] = append(childIDs[stat.PPID], process.PID)
		}
	}
	for queue := childIDs[os.Getpid()]; len(queue) > 0; queue = slices.Concat(queue[1:], childIDs[queue[0]]) {
		_ = syscall.Kill(queue[0], number) // It may have exited.
	}
}
