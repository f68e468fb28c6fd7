package testbed

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/test/testsupport"
)

const testPoint = "test.point"

// TestMain lets the test binary stand in for the processes that a testbed starts.
func TestMain(m *testing.M) {
	switch append(os.Args, "")[1] {
	case "serve":
		fmt.Fprintln(os.Stderr, "mock server started")
		go func() {
			for range time.Tick(5 * time.Millisecond) {
				fault.Reach(testPoint)
			}
		}()
		_ = fault.Supervise(context.Background(), os.Stdin, os.Stdout)
	case "parent":
		child, err := StartChild(os.Args[0], []string{"serve"}, os.Args[2], func(output io.Reader) {
			_, _ = io.Copy(io.Discard, output)
		})
		if err != nil {
			panic(err)
		}
		child.SendSignal(syscall.SIGSTOP)
		fmt.Println(child.command.Process.Pid)
		<-child.Exited()
	default:
		os.Exit(m.Run())
	}
}

func startMockTestbed(t *testing.T) (*Testbed, <-chan error) {
	t.Helper()
	testsupport.SkipIfShort(t)
	failures := make(chan error, 100)
	bed, err := startProcesses(Config{
		Binary: os.Args[0], Directory: t.TempDir(), SiteCount: 1, Groups: []string{"web"},
	}, func(err error) {
		failures <- err
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := bed.Close(); err != nil || len(failures) > 0 {
			t.Errorf("Close returned %v with %d unexpected failures", err, len(failures))
		}
	})
	return bed, failures
}

// waitForState waits until the process's state is one of states. A process that does not exist has state X.
func waitForState(t *testing.T, pid int, states string) {
	t.Helper()
	err := WaitUntil(t.Context(), 30*time.Second, func(context.Context) error {
		status, exists := readProcessStatus(pid)
		if !exists {
			status.state = "X"
		}
		if !strings.Contains(states, status.state) {
			return fmt.Errorf("process %d has state %s, expected one of %s", pid, status.state, states)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestConcurrentTestbedsUseDistinctPorts(t *testing.T) {
	seen := map[string]bool{}
	for range 20 {
		var ports portAllocator
		if err := ports.reserveAddresses(100); err != nil {
			t.Fatal(err)
		}
		defer ports.releaseBlocks()
		for range 100 {
			seen[ports.takeAddress()] = true
		}
	}
	if len(seen) != 2000 {
		t.Errorf("got %d distinct addresses, expected 2000", len(seen))
	}
}

func TestOverlappingFaultsEndWithTheLastOne(t *testing.T) {
	bed, _ := startMockTestbed(t)
	target := bed.Select(0, RoleBridge)[:1]
	firstPID := target[0].getPID()
	resume := target.Pause()
	waitForState(t, firstPID, "T")
	restartFirst, restartSecond := target.Kill(), target.Kill()
	waitForState(t, firstPID, "X")
	restartFirst()
	if target[0].getPID() != 0 {
		t.Fatal("the process restarted while a second kill was active")
	}
	restartSecond()
	waitForState(t, target[0].getPID(), "T")
	resume()
	waitForState(t, target[0].getPID(), "RS")

	restart := target.Kill()
	target.Terminate()
	restart()
	if target[0].getPID() != 0 {
		t.Error("a terminated process restarted")
	}
	if usage := target[0].GetUsage(); usage.PeakMemoryBytes == 0 {
		t.Errorf("usage = %+v after two runs", usage)
	}
}

func TestStoppedProcessRestartsWithoutAFailure(t *testing.T) {
	bed, _ := startMockTestbed(t)
	target := bed.Select(0, RoleBridge)[:1]
	firstPID := target[0].getPID()
	restart := target.Stop()
	waitForState(t, firstPID, "X")
	restart()
	if target[0].getPID() == 0 || !target[0].IsHealthy() {
		t.Error("the process did not restart")
	}
}

func TestUnexpectedExitIsReportedWithTheLog(t *testing.T) {
	bed, failures := startMockTestbed(t)
	process := bed.Select(0, RoleTarget)[2]
	process.mutex.Lock()
	process.child.Stdin.Close()
	process.mutex.Unlock()
	if message := (<-failures).Error(); !strings.Contains(message, "site-1-target-3") ||
		!strings.Contains(message, "mock server started") {
		t.Errorf("the failure lacks the name or the log: %s", message)
	}
}

func TestTriggerFiresOnceAndReleasesEveryProcess(t *testing.T) {
	bed, _ := startMockTestbed(t)
	bridges := bed.Select(0, RoleBridge)
	states := make(chan string, len(bridges))
	trigger := bridges.ArmPoint(testPoint, fault.ActionPause, func(reached *Process) {
		status, _ := readProcessStatus(reached.getPID())
		states <- status.state
	})
	if state := <-states; state != "T" || !trigger.Disarm() {
		t.Errorf("the process had state %s at the point, expected T and a fired trigger", state)
	}
	for _, bridge := range bridges {
		waitForState(t, bridge.getPID(), "RS")
	}
	if len(states) != 0 {
		t.Error("the trigger fired twice")
	}
	if bridges.ArmPoint("unknown.point", fault.ActionPause, nil).Disarm() {
		t.Error("a point that is never reached fired")
	}
}

func TestDiskFaults(t *testing.T) {
	bed, _ := startMockTestbed(t)
	node := bed.Select(0, RoleSource)[:1]
	path := filepath.Join(node[0].DataDirectory, "log")
	original := strings.Repeat("record", 1000) + strings.Repeat("\x00", 1<<20)
	readData := func() string { data, _ := os.ReadFile(path); return string(data) }
	if err := os.Mkdir(node[0].DataDirectory, 0o700); err != nil || os.WriteFile(path, []byte(original), 0o600) != nil {
		t.Fatal("cannot create the data file", err)
	}
	restore, err := node.CopyDisks()
	if err != nil {
		t.Fatal(err)
	}
	if err := node.CorruptDisks(rand.New(rand.NewPCG(1, 1))); err != nil || readData()[:6000] == original[:6000] ||
		readData()[6000:] != original[6000:] {
		t.Errorf("CorruptDisks did not change the data alone: %v", err)
	}
	if err := node.EraseDisks(); err != nil || readData() != "" {
		t.Errorf("EraseDisks left the file: %v", err)
	}
	if err := restore(); err != nil || readData() != original {
		t.Errorf("the copy was not restored: %v", err)
	}
}

func TestStoppedChildEndsWithItsKilledParent(t *testing.T) {
	testsupport.SkipIfShort(t)
	parent := exec.Command(os.Args[0], "parent", filepath.Join(t.TempDir(), "child.log"))
	output, err := parent.StdoutPipe()
	if err != nil || parent.Start() != nil {
		t.Fatal("cannot start the parent", err)
	}
	var childPID int
	if _, err := fmt.Fscan(bufio.NewReader(output), &childPID); err != nil {
		t.Fatal(err)
	}
	waitForState(t, childPID, "T")
	_ = parent.Process.Kill()
	_ = parent.Wait()
	waitForState(t, childPID, "ZX")
}

func TestStopBackgroundSparesAProcessWithAReusedPID(t *testing.T) {
	bed, _ := startMockTestbed(t)
	bystander := bed.Processes[0]
	status, _ := readProcessStatus(bystander.getPID())
	arguments := bystander.child.command.Args[1:]
	directory := t.TempDir()
	state := backgroundState{Version: processesFileVersion, Processes: []backgroundProcess{
		{Spec: Spec{Arguments: arguments}, PID: bystander.getPID(), StartTicks: status.startTicks - 1},
		{Spec: Spec{Arguments: []string{"serve", "other"}}, PID: bystander.getPID(), StartTicks: status.startTicks},
	}}
	if err := writeJSON(filepath.Join(directory, ProcessesFile), state); err != nil {
		t.Fatal(err)
	}
	if count, err := StopBackground(directory); count != 0 || err != nil {
		t.Errorf("StopBackground killed %d processes: %v", count, err)
	}
}
