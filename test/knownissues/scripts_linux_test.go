//go:build knownissues

package knownissues_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// A script exits with 0 if the promise held, and otherwise its setup has failed.
	exitBugShowed = 1

	coresPerScript = 3
	scriptTimeout  = 8 * time.Minute
	// Some triggers are probabilistic, and a setup has its own timeouts and may need a particular leader.
	maxAttemptCount = 3
)

// listCoreSets divides this process's cores into arguments of taskset.
func listCoreSets(t *testing.T) chan string {
	var affinity unix.CPUSet
	testsupport.RequireNoError(t, unix.SchedGetaffinity(0, &affinity))
	var cores []string
	for core := 0; len(cores) < affinity.Count(); core++ {
		if affinity.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	sets := make(chan string, max(1, len(cores)/coresPerScript))
	for set := range slices.Chunk(cores, coresPerScript) {
		if len(sets) < cap(sets) {
			sets <- strings.Join(set, ",")
		}
	}
	return sets
}

func runScript(t *testing.T, root, script, binary, coreSet string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "taskset", "-c", coreSet, script, binary)
	command.Dir = root
	command.Env = append(os.Environ(), "ETCD="+filepath.Join(root, "bin/etcd"), "ETCDCTL="+filepath.Join(root, "bin/etcdctl"))
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = 5 * time.Second
	text, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(text))
}

func TestKnownIssuesStillShow(t *testing.T) {
	root, err := filepath.Abs("../..")
	testsupport.RequireNoError(t, err)
	// Some scripts run the servers under other user ids, which cannot enter t.TempDir.
	directory, err := os.MkdirTemp("", "known-issues-")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	testsupport.RequireNoError(t, os.Chmod(directory, 0o755))
	binary := filepath.Join(directory, "cutover")
	if output, err := exec.Command("go", "build", "-o", binary, "../../cmd/cutover").CombinedOutput(); err != nil {
		t.Fatalf("build cutover: %v\n%s", err, output)
	}
	scripts, err := filepath.Glob(filepath.Join(root, "test/knownissues/testdata/*/*.sh"))
	testsupport.RequireNoError(t, err)
	coreSets := listCoreSets(t)
	for _, script := range scripts {
		name := strings.TrimSuffix(filepath.Base(script), ".sh")
		// Each directory's scripts share a launcher.
		if name == "run" || strings.HasPrefix(name, "run-") || strings.HasPrefix(name, "run_") {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			coreSet := <-coreSets
			defer func() { coreSets <- coreSet }()
			var exitCode int
			var output string
			for attempt := 0; attempt < maxAttemptCount && exitCode != exitBugShowed; attempt++ {
				exitCode, output = runScript(t, root, script, binary, coreSet)
				if exitCode != exitBugShowed {
					t.Logf("exit code %d:\n%s", exitCode, output)
				}
			}
			testsupport.ExpectFailure(t, name, exitCode == exitBugShowed, "%.400s", output[strings.LastIndexByte(output, '\n')+1:])
		})
	}
}
