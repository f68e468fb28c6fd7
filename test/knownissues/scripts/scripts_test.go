//go:build knownissues

package scripts

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

const scriptTimeout = 8 * time.Minute

func TestScripts(t *testing.T) {
	root, err := filepath.Abs("../../..")
	testsupport.RequireNoError(t, err)
	binary := filepath.Join(t.TempDir(), "cutover")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-C", root, "-o", binary,
		"./cmd/cutover").CombinedOutput(); err != nil {
		t.Fatalf("build the program: %v\n%s", err, output)
	}
	// The names of the shared files have no hyphen.
	paths, err := filepath.Glob(filepath.Join(root, "test/knownissues/scripts/testdata/*/*-*.sh"))
	testsupport.RequireNoError(t, err)
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".sh")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, path, binary)
			command.Dir, command.SysProcAttr = root, &syscall.SysProcAttr{Setpgid: true}
			command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
			output, err := command.CombinedOutput()
			exit, hasExited := errors.AsType[*exec.ExitError](err)
			if err != nil && (!hasExited || exit.ExitCode() != 1) {
				t.Fatalf("the setup failed: %v\n%s", err, output)
			}
			text := strings.TrimSpace(string(output))
			testsupport.ExpectFailure(t, name, err != nil, "%s", text[strings.LastIndex(text, "\n")+1:])
		})
	}
}
