package cli

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/testsupport"
)

func TestLockCommandEndsWithItsDescendants(t *testing.T) {
	// The worker is an orphan, has a session of its own, and ignores SIGTERM.
	const script = `(setsid sh -c 'trap "" TERM; echo $$; exec sleep 100' &); sleep 100; true`
	for name, trigger := range map[string]struct {
		signal       syscall.Signal
		signalsGroup bool
		ttl          string
	}{
		"lost":          {0, false, "1h"},
		"hangup":        {syscall.SIGHUP, false, "1h"},
		"killed":        {syscall.SIGKILL, false, "1h"},
		"group killed":  {syscall.SIGKILL, true, "1h"},
		"group stopped": {syscall.SIGSTOP, true, "4s"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startKVFixture(t, "v2")
			reader, writer, err := os.Pipe()
			testsupport.RequireNoError(t, err)
			defer reader.Close()
			// The test itself may run under nohup.
			arguments := slices.Concat([]string{"--default-signal=HUP", os.Args[0], "kv"}, f.flags, []string{"lock", "/lock", "--ttl", trigger.ttl, "--", "sh", "-c", script})
			holder := exec.CommandContext(f.ctx, "env", arguments...)
			holder.Stdout, holder.SysProcAttr = writer, &syscall.SysProcAttr{Setpgid: true}
			testsupport.RequireNoError(t, holder.Start())
			writer.Close()
			var workerID int
			_, err = fmt.Fscan(reader, &workerID)
			testsupport.RequireNoError(t, err)

			switch {
			case trigger.signal == 0:
				f.requireOutput("1 deleted at revision 3\n", "del", "/lock/", "--prefix")
			case trigger.signalsGroup:
				testsupport.RequireNoError(t, syscall.Kill(-holder.Process.Pid, trigger.signal))
			default:
				testsupport.RequireNoError(t, holder.Process.Signal(trigger.signal))
			}
			if trigger.signal == syscall.SIGSTOP {
				for deadline := time.Now().Add(20 * time.Second); syscall.Kill(workerID, 0) == nil; time.Sleep(killInterval) {
					if time.Now().After(deadline) {
						t.Error("the worker outlives the lease of a stopped kv lock")
						break
					}
				}
				testsupport.RequireNoError(t, syscall.Kill(-holder.Process.Pid, syscall.SIGCONT))
			}
			testsupport.RequireNoError(t, reader.SetReadDeadline(time.Now().Add(30*time.Second)))
			if _, err := io.Copy(io.Discard, reader); err != nil {
				_ = syscall.Kill(workerID, syscall.SIGKILL)
				t.Errorf("a process of the command still holds its output: %v", err)
			}
			if holder.Wait() == nil {
				t.Error("kv lock succeeded, although its command was terminated")
			}
		})
	}
}
