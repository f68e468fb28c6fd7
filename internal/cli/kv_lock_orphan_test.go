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

func TestKnownIssueWorkerOutlivesBothProcessesOfTheLockCommand(t *testing.T) {
	testsupport.SkipIfShort(t)
	f := startKVFixture(t, "v2")
	holder := exec.CommandContext(f.ctx, os.Args[0], slices.Concat([]string{"kv"}, f.flags,
		[]string{"lock", "/lock", "--ttl", "5s", "--", "sh", "-c", "sleep 100 & echo $! $PPID; wait"})...)
	holder.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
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
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", workerID)) // That of a zombie is empty.
	testsupport.ExpectFailure(t, "bug-kv-lock-supervisor-killed", len(commandLine) > 0,
		"the first holder's worker runs beside the next holder")
}
