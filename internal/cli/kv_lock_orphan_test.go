package cli

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestWorkerEndsWithBothProcessesOfALockCommandThatLeadsItsGroup(t *testing.T) {
	if isWorkerRunningAfterKills(t, 0) {
		t.Error("the first holder's worker runs beside the next holder")
	}
}

func TestKnownIssueWorkerOutlivesBothProcessesOfTheLockCommand(t *testing.T) {
	caller := exec.CommandContext(t.Context(), "sleep", "100")
	caller.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	testsupport.RequireNoError(t, caller.Start())
	t.Cleanup(func() { _ = caller.Wait() }) // It reports the end of the context.
	isRunning := isWorkerRunningAfterKills(t, caller.Process.Pid)
	if !hasCommandLine(caller.Process.Pid) {
		t.Error("the leader of the caller's process group has been killed")
	}
	testsupport.ExpectFailure(t, "bug-kv-lock-supervisor-killed", isRunning,
		"the first holder's worker runs beside the next holder")
}

// hasCommandLine is false for a process that has ended, also if it is a zombie.
func hasCommandLine(processID int) bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", processID))
	return len(commandLine) > 0
}

// isWorkerRunningAfterKills kills both processes of a `kv lock` in the process group groupID, or in its own if that is
// 0. It reports whether its command's child still runs once another process has had the lock.
func isWorkerRunningAfterKills(t *testing.T, groupID int) bool {
	testsupport.SkipIfShort(t)
	f := startKVFixture(t, "v2")
	holder := exec.CommandContext(f.ctx, os.Args[0], slices.Concat([]string{"kv"}, f.flags,
		[]string{"lock", "/lock", "--ttl", "5s", "--", "sh", "-c", "sleep 100 & echo $! $PPID; wait"})...)
	holder.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: groupID}
	output, err := holder.StdoutPipe()
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, holder.Start())
	var workerID, supervisorID int
	_, err = fmt.Fscan(output, &workerID, &supervisorID)
	testsupport.RequireNoError(t, err)
	defer func() { _ = syscall.Kill(workerID, syscall.SIGKILL) }()

	// Neither process may react to the other's end.
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, processID := range []int{supervisorID, holder.Process.Pid} {
			testsupport.RequireNoError(t, syscall.Kill(processID, signal))
		}
	}
	_ = holder.Wait() // It reports the signal.
	successor := exec.CommandContext(f.ctx, os.Args[0], slices.Concat([]string{"kv"}, f.flags,
		[]string{"lock", "/lock", "--", "true"})...)
	testsupport.RequireNoError(t, successor.Run())
	return hasCommandLine(workerID)
}
