package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/client"
)

// The command of `kv lock` runs under a supervisor: a second process of this binary that outlives a killed `kv lock`,
// and adopts the command's orphans. Unlike a process group, it leaves the terminal alone, and no descendant can leave
// it. The command stays in the process group of `kv lock`. The supervisor leaves it, so a signal to the job neither
// kills nor stops it.

const (
	supervisorName = "supervise"
	// ownExecutable stays valid if an upgrade has replaced the binary.
	ownExecutable = "/proc/self/exe"
	// killInterval separates the rounds of SIGKILL, each of which can miss a process that is being forked.
	killInterval = 20 * time.Millisecond
	// supervisorTimeout bounds the wait for descendants that SIGKILL does not end. The lock is held for as long as the
	// command itself runs.
	supervisorTimeout = lockTerminationDelay + 10*time.Second
	// A shell reports a process that a signal has ended as signalExitBase plus the signal's number.
	signalExitBase = 128
)

// runSupervised runs arguments with the streams of command. If ctx or this process ends first, or lease
// is about to lapse, all their processes are terminated. They are killed before it can expire, also if this process is
// stopped.
func runSupervised(
	ctx context.Context, command *cobra.Command, arguments, environment []string, lease *client.Lease,
) error {
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return err
	}
	if err := becomeSubreaper(); err != nil {
		return err
	}
	defer catchBrokenPipes()()
	reader, writer, err := openInheritedPipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	guard, err := openJobGuard()
	if err != nil {
		return err
	}
	defer guard.close()
	// The renewals continue while an interrupted command ends.
	sendCtx, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	go sendSchedules(sendCtx, writer, lease)
	supervisor := exec.CommandContext(ctx, ownExecutable,
		append([]string{"kv", supervisorName, fmt.Sprint(reader.Fd()), guard.formatArgument(), "--"}, arguments...)...)
	supervisor.Stdin, supervisor.Stdout, supervisor.Stderr = command.InOrStdin(), command.OutOrStdout(),
		command.ErrOrStderr()
	supervisor.Env = environment
	supervisor.Cancel = func() error { return supervisor.Process.Signal(syscall.SIGTERM) }
	supervisor.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	// Pdeathsig follows the thread, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err = supervisor.Run()
	if state := supervisor.ProcessState; state != nil && !state.Exited() {
		// A killed supervisor has left the command's processes to this one.
		reaped := make(chan struct{})
		go reapChildren(0, nil, reaped)
		terminateDescendants(reaped, signalDescendants, func() bool { return lease.Err() != nil })
		<-reaped // Any of them may be the command itself.
	}
	return err
}

func newKVSupervisorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    supervisorName + " DEADLINE_DESCRIPTOR GUARD_DESCRIPTORS -- COMMAND [ARGUMENT...]",
		Short:  "Run the command of `kv lock`",
		Hidden: true,
		Args:   cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			// A crash must end with a signal, or `kv lock` would take it for the command's exit.
			debug.SetTraceback("crash")
			guard, err := inheritJobGuard(arguments[1])
			if err != nil {
				return err
			}
			ctx, isKillDue, err := followSchedules(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			ctx, stop := notifyOfTerminalSignals(ctx)
			exitCode, err := superviseCommand(ctx, arguments[2:], isKillDue)
			guard.close()
			if errors.Is(context.Cause(ctx), errLeaseEnding) {
				printError(os.Stderr, errLeaseEnding)
				// `kv lock` may have seen a renewal just in time, and must not report a terminated command as complete.
				exitCode = cmp.Or(exitCode, signalExitBase+int(syscall.SIGTERM))
			}
			stop()
			if err == nil {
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

// catchBrokenPipes keeps a write to a standard stream without a reader from ending this process. Children would inherit
// an ignored SIGPIPE.
func catchBrokenPipes() (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGPIPE)
	return func() { signal.Stop(signals) }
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
func superviseCommand(ctx context.Context, arguments []string, isKillDue func() bool) (exitCode int, _ error) {
	if err := becomeSubreaper(); err != nil {
		return 0, err
	}
	defer catchBrokenPipes()()
	commandID, err := startCommand(arguments)
	if err != nil {
		return 0, err
	}
	statuses, reaped := make(chan syscall.WaitStatus, 1), make(chan struct{})
	go reapChildren(commandID, statuses, reaped)
	var status syscall.WaitStatus
	select {
	case status = <-statuses:
		// A terminal's signal can end the command, or its trap, before it ends ctx.
		if getExitCode(status) != 0 || ctx.Err() != nil {
			if !status.Signaled() {
				// A logger of the command may still be reading its output.
				select {
				case <-reaped:
				case <-ctx.Done():
				case <-time.After(lockTerminationDelay):
				}
			}
			terminateDescendants(reaped, signalDescendants, isKillDue)
		}
	case <-ctx.Done():
		terminateDescendants(reaped, signalDescendants, isKillDue)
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

// terminateDescendants sends SIGKILL lockTerminationDelay after SIGTERM, or earlier once isKillDue returns true.
func terminateDescendants(reaped <-chan struct{}, sendSignal func(syscall.Signal), isKillDue func() bool) {
	sendSignal(syscall.SIGTERM)
	timeout := time.After(supervisorTimeout)
	for terminatedAt := time.Now(); ; {
		select {
		case <-reaped:
			return
		case <-timeout:
			printError(os.Stderr, fmt.Errorf("some of the command's processes still run %v after SIGTERM; "+
				"they may belong to another user", supervisorTimeout))
			return
		case <-time.After(killInterval):
			if time.Since(terminatedAt) >= lockTerminationDelay || isKillDue() {
				sendSignal(syscall.SIGKILL)
			}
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
