package testbed

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestCoreLimitsOverlapAndSurviveARestart(t *testing.T) {
	var all unix.CPUSet
	testsupport.RequireNoError(t, unix.SchedGetaffinity(os.Getpid(), &all))
	// The shell takes the --supervised flag as its $0.
	process := &Process{
		Spec:   Spec{Name: "shell", Arguments: []string{"-c", "read line"}, LogPath: filepath.Join(t.TempDir(), "log")},
		binary: "/bin/sh", reportFailure: func(err error) { t.Error(err) },
	}
	processes := Processes{process}
	defer processes.Terminate()
	expectCoreCount := func(expected int) {
		t.Helper()
		var actual unix.CPUSet
		if err := unix.SchedGetaffinity(process.child.command.Process.Pid, &actual); err != nil ||
			actual.Count() != expected {
			t.Errorf("the process has %d cores, expected %d; error: %v", actual.Count(), expected, err)
		}
	}
	processes.Kill()()
	liftLow, liftHigh := processes.LimitCores(1), processes.LimitCores(all.Count()+1)
	expectCoreCount(1)
	processes.Kill()()
	expectCoreCount(1)
	liftLow()
	expectCoreCount(all.Count())
	liftHigh()
	expectCoreCount(all.Count())
}
