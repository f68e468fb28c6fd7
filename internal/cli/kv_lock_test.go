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
	for name, signal := range map[string]syscall.Signal{"lost": 0, "hangup": syscall.SIGHUP, "killed": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			f := startKVFixture(t, "v2")
			reader, writer, err := os.Pipe()
			testsupport.RequireNoError(t, err)
			defer reader.Close()
			// The test itself may run under nohup.
			arguments := slices.Concat([]string{"--default-signal=HUP", os.Args[0], "kv"}, f.flags, []string{"lock", "/lock", "--", "sh", "-c", script})
			holder := exec.CommandContext(f.ctx, "env", arguments...)
			holder.Stdout = writer
			testsupport.RequireNoError(t, holder.Start())
			writer.Close()
			var workerID int
			_, err = fmt.Fscan(reader, &workerID)
			testsupport.RequireNoError(t, err)

			if signal == 0 {
				f.requireOutput("1 deleted at revision 3\n", "del", "/lock/", "--prefix")
			} else {
				testsupport.RequireNoError(t, holder.Process.Signal(signal))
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
