package socket

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/inputlag"
)

// getReadUntil returns the time up to which the input is read, or 0 before the first marker.
func getReadUntil() time.Duration {
	const future = 1000 * time.Hour
	return (future - inputMeter.GetLag(future)) % future
}

func waitForInputLag(t *testing.T, description string, isExpected func(time.Duration) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isExpected(GetInputLag()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the input lag is %v, expected %s", GetInputLag(), description)
		}
	}
}

func TestLongRunQueueIsInputLagUntilItEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer MonitorInput()()
	waitForInputLag(t, "a first measurement", func(time.Duration) bool { return getReadUntil() != 0 })
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	for range 200 {
		workers.Go(func() {
			for !isStopped.Load() {
				// Timers stay punctual, because no goroutine runs for long.
				for start := time.Now(); time.Since(start) < time.Millisecond; {
					continue
				}
				runtime.Gosched()
			}
		})
	}
	defer workers.Wait()
	defer isStopped.Store(true)
	waitForInputLag(t, "over 100ms", func(lag time.Duration) bool { return lag > 100*time.Millisecond })
	readUntil := getReadUntil()
	waitForInputLag(t, "progress in the overload", func(time.Duration) bool { return getReadUntil() > readUntil })
	isStopped.Store(true)
	waitForInputLag(t, "0", func(lag time.Duration) bool { return lag == 0 })
}

func TestPauseIsInputLagUntilPeersHaveHadTimeToAnswer(t *testing.T) {
	const variable, pauseDuration = "CUTOVER_TEST_PAUSED_PROCESS", 600 * time.Millisecond
	if os.Getenv(variable) != "" {
		defer MonitorInput()()
		waitForInputLag(t, "a first measurement", func(time.Duration) bool { return getReadUntil() != 0 })
		fmt.Println("ready")
		_, _ = os.Stdin.Read(make([]byte, 1))
		time.Sleep(inputlag.MarkerInterval / 5)
		if lag := GetInputLag(); lag < pauseDuration/2 {
			t.Errorf("the input lag is %v after a pause of %v", lag, pauseDuration)
		}
		waitForInputLag(t, "0", func(lag time.Duration) bool { return lag == 0 })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"=1")
	input, _ := child.StdinPipe()
	output, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(output)
	lines.Scan()
	_ = child.Process.Signal(syscall.SIGSTOP)
	time.Sleep(pauseDuration)
	_ = input.Close()
	_ = child.Process.Signal(syscall.SIGCONT)
	for lines.Scan() {
		t.Log(lines.Text())
	}
	if err := child.Wait(); err != nil {
		t.Fatal(err)
	}
}
