package cli

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLockCommandEndsWithItsDescendants(t *testing.T) {
	testsupport.SkipIfShort(t)
	// The worker is an orphan, has a session of its own, and ignores SIGTERM.
	const script = `trap 'exit 1' USR1; ` +
		`(setsid sh -c 'trap "" TERM; echo $$ $0 $1; exec sleep 100' $PPID $$ &); sleep 100 & wait`
	for name, trigger := range map[string]struct {
		signal    syscall.Signal
		recipient string
		ttl       string
	}{
		"lost":               {0, "", "1h"},
		"hangup":             {syscall.SIGHUP, "holder", "1h"},
		"killed":             {syscall.SIGKILL, "holder", "1h"},
		"group killed":       {syscall.SIGKILL, "group", "1h"},
		"group stopped":      {syscall.SIGSTOP, "group", "4s"},
		"supervisor killed":  {syscall.SIGKILL, "supervisor", "1h"},
		"supervisor crashed": {syscall.SIGABRT, "supervisor", "1h"},
		"command failed":     {syscall.SIGUSR1, "command", "1h"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startKVFixture(t, "v2")
			reader, writer, err := os.Pipe()
			testsupport.RequireNoError(t, err)
			defer reader.Close()
			// The test itself may run under nohup.
			arguments := slices.Concat([]string{"--default-signal=HUP", os.Args[0], "kv"}, f.flags,
				[]string{"lock", "/lock", "--ttl", trigger.ttl, "--", "sh", "-c", script})
			holder := exec.CommandContext(f.ctx, "env", arguments...)
			holder.Stdout, holder.SysProcAttr = writer, &syscall.SysProcAttr{Setpgid: true}
			testsupport.RequireNoError(t, holder.Start())
			writer.Close()
			var workerID, supervisorID, commandID int
			_, err = fmt.Fscan(reader, &workerID, &supervisorID, &commandID)
			testsupport.RequireNoError(t, err)

			switch trigger.recipient {
			case "":
				f.requireOutput("1 deleted at revision 3\n", "del", "/lock/", "--prefix")
			case "supervisor":
				testsupport.RequireNoError(t, syscall.Kill(supervisorID, trigger.signal))
			case "command":
				testsupport.RequireNoError(t, syscall.Kill(commandID, trigger.signal))
			case "group":
				testsupport.RequireNoError(t, syscall.Kill(-holder.Process.Pid, trigger.signal))
			default:
				testsupport.RequireNoError(t, holder.Process.Signal(trigger.signal))
			}
			if trigger.signal == syscall.SIGSTOP {
				for deadline := time.Now().Add(20 * time.Second); syscall.Kill(workerID,
					0) == nil; time.Sleep(killInterval) {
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

// The kernel sends SIGHUP to a group with a stopped member when an exit makes that group orphaned.
func TestLockCommandSparesItsCallersStoppedProcesses(t *testing.T) {
	testsupport.SkipIfShort(t)
	const script = `sleep 100 >/dev/null 2>&1 & kill -STOP $!
until grep -q stopped /proc/$!/status; do sleep 0.01; done
"$@"; grep State /proc/$!/status; kill -KILL $!`
	f := startKVFixture(t, "v2")
	arguments := slices.Concat([]string{"-c", script, "sh", os.Args[0], "kv"}, f.flags,
		[]string{"lock", "/lock", "--", "true"})
	caller := exec.CommandContext(f.ctx, "sh", arguments...)
	caller.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if output, err := caller.CombinedOutput(); err != nil || string(output) != "State:\tT (stopped)\n" {
		t.Errorf("the caller printed %q with error %v, expected only that its other process is still stopped", output,
			err)
	}
}

func TestLockCommandStartsAfterItsSupervisorHasLeftTheSession(t *testing.T) {
	f := startKVFixture(t, "v2")
	for range 30 {
		f.requireOutput("", "lock", "/lock", "--", "sh", "-c",
			`read -r _ _ _ _ _ session _ </proc/$PPID/stat; test $session = $PPID`)
	}
}

func TestFailedLockCommandKeepsTheEndOfItsLog(t *testing.T) {
	testsupport.SkipIfShort(t)
	f := startKVFixture(t, "v2")
	// The logger reads only after the script has exited.
	const script = `echo message | (while kill -0 $$ 2>/dev/null; do :; done; sleep 0.2; cat) & exit 255`
	arguments := slices.Concat([]string{"kv"}, f.flags, []string{"lock", "/lock", "--", "sh", "-c", script})
	if output, err := exec.CommandContext(f.ctx, os.Args[0], arguments...).Output(); err == nil ||
		string(output) != "message\n" {
		t.Errorf("kv lock printed %q with error %v, expected the message and the script's failure", output, err)
	}
}

func TestTerminationOfDescendantsHasATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		terminateDescendants(nil, func(syscall.Signal) {
			if elapsed := time.Since(start); elapsed > supervisorTimeout {
				t.Fatalf("a descendant that survives SIGKILL was still signalled after %v", elapsed)
			}
		}, func() bool { return false })
	})
}

func TestLockIsHeldUntilACommandOfAnotherUserEnds(t *testing.T) {
	testsupport.SkipIfShort(t)
	if os.Geteuid() != 0 {
		testsupport.SkipUnsupported(t, "only root can start a command as another user")
	}
	for _, killsSupervisor := range []bool{false, true} {
		t.Run(fmt.Sprint("killsSupervisor=", killsSupervisor), func(t *testing.T) {
			t.Parallel()
			checkLockOutlastsCommand(t, killsSupervisor)
		})
	}
}

// checkLockOutlastsCommand interrupts a `kv lock` that cannot signal its command, and whose standard error has no
// reader.
func checkLockOutlastsCommand(t *testing.T, killsSupervisor bool) {
	f := startKVFixture(t, "v2")
	script := fmt.Sprintf("echo $$ $PPID; exec sleep %v", (2*supervisorTimeout + 2*time.Second).Seconds())
	arguments := slices.Concat([]string{"--bounding-set=-kill", os.Args[0], "kv"}, f.flags,
		[]string{"lock", "/lock", "--", "setpriv", "--reuid=65534", "sh", "-c", script})
	holder := exec.CommandContext(t.Context(), "setpriv", arguments...)
	output, err := holder.StdoutPipe()
	testsupport.RequireNoError(t, err)
	errorOutput, err := holder.StderrPipe()
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, holder.Start())
	testsupport.RequireNoError(t, errorOutput.Close())
	var commandID, supervisorID int
	_, err = fmt.Fscan(output, &commandID, &supervisorID)
	testsupport.RequireNoError(t, err)
	if killsSupervisor {
		testsupport.RequireNoError(t, syscall.Kill(supervisorID, syscall.SIGKILL))
	} else {
		testsupport.RequireNoError(t, holder.Process.Signal(syscall.SIGTERM))
	}
	if err := holder.Wait(); syscall.Kill(commandID, syscall.SIGKILL) == nil {
		t.Errorf("kv lock released the lock and exited with error %v while its command ran", err)
	}
}

func TestLockCommandIsKilledBeforeItsLeaseCanExpire(t *testing.T) {
	testsupport.SkipIfShort(t)
	f := startKVFixture(t, "v2")
	const script = `trap 'echo terminated' TERM; echo $$; while :; do sleep 0.05; done`
	arguments := slices.Concat([]string{"kv"}, f.flags,
		[]string{"lock", "/lock", "--ttl", "5s", "--", "sh", "-c", script})
	holder := exec.CommandContext(f.ctx, os.Args[0], arguments...)
	output, err := holder.StdoutPipe()
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, holder.Start())
	var commandID int
	_, err = fmt.Fscan(output, &commandID)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, holder.Process.Signal(syscall.SIGSTOP))

	if _, err := f.runCommand("", "lock", "/lock", "--", "sh", "-c", fmt.Sprint("! kill -0 ", commandID)); err != nil {
		t.Errorf("the next holder failed with %v, expected that the first one's command had ended", err)
	}
	testsupport.RequireNoError(t, holder.Process.Signal(syscall.SIGCONT))
	if rest, _ := io.ReadAll(output); holder.Wait() == nil || string(rest) != "terminated\n" {
		t.Errorf("the command printed %q, expected SIGTERM before SIGKILL, and a failure of kv lock", rest)
	}
}
