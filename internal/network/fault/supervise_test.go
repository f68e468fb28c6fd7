package fault

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// childVariable makes the test binary a supervised process that reaches the point "point".
const childVariable = "CUTOVER_FAULT_TEST_CHILD"

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	if err := Supervise(context.Background(), os.Stdin, os.Stdout); err != nil {
		os.Exit(1)
	}
	Reach("point")
	fmt.Println("continued")
}

func executeLines(t *testing.T, reports io.Writer, lines ...string) {
	t.Helper()
	testsupport.RequireNoError(t, Supervise(t.Context(), strings.NewReader(strings.Join(lines, "\n")), reports))
}

func isBlocked(class Class) bool { return GetGate(class).getBlockedSignal() != nil }

func TestCommandsSelectClasses(t *testing.T) {
	executeLines(t, io.Discard, `{"partition":true}`, `{"class":"peer","partition":false,"delay_ns":5}`)
	if !isBlocked(ClassClient) || !isBlocked(ClassControl) || isBlocked(ClassPeer) {
		t.Error("expected every class but peer to be partitioned")
	}
	if GetGate(ClassPeer).getDelay() != 5 || GetGate(ClassLink).getDelay() != 0 {
		t.Error("expected only class peer to be delayed")
	}
	executeLines(t, io.Discard, `{"partition":false,"delay_ns":0}`)
	for class := range gates {
		if gates[class].state.Load() != nil {
			t.Errorf("class %s still has a fault", Class(class))
		}
	}
}

func TestPointFiresOnce(t *testing.T) {
	var reports bytes.Buffer
	executeLines(t, &reports, `{"point":"a","action":"partition","class":"link"}`, `{"point":"b","action":"partition"}`,
		`{"point":"b","action":"disarm"}`)
	Reach("b")
	Reach("a")
	if !isBlocked(ClassLink) || isBlocked(ClassPeer) {
		t.Error("expected only class link to be partitioned")
	}
	setBlocked(AllClasses, false)
	Reach("a")
	if expected := `{"point":"a","action":"partition"}` + "\n"; reports.String() != expected || isBlocked(ClassLink) {
		t.Errorf("reports are %q; expected only %q", reports.String(), expected)
	}
}

func TestInvalidCommandsAreRefused(t *testing.T) {
	for _, line := range []string{
		`{"class":"disk"}`, `{"delay_ns":-1}`, `{"point":"a"}`, `{"action":"kill"}`, `{"blocked":true}`, `{`,
	} {
		if Supervise(t.Context(), strings.NewReader(line), io.Discard) == nil {
			t.Errorf("%s was accepted", line)
		}
	}
}

// startChild returns a process that has reported action, and the rest of its output.
func startChild(t *testing.T, action Action) (*exec.Cmd, io.Reader) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	line := fmt.Sprintf(`{"point":"point","action":%q}`+"\n", action)
	child := exec.CommandContext(ctx, os.Args[0])
	child.Env, child.Stdin = append(os.Environ(), childVariable+"=1"), strings.NewReader(line)
	pipe, err := child.StdoutPipe()
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, child.Start())
	output := bufio.NewReader(pipe)
	if report, err := output.ReadString('\n'); report != line {
		t.Fatalf("report is %q with error %v; expected %q", report, err, line)
	}
	return child, output
}

func TestKillEndsProcessAtPoint(t *testing.T) {
	child, output := startChild(t, ActionKill)
	rest, _ := io.ReadAll(output)
	if err := child.Wait(); len(rest) > 0 || child.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		t.Fatalf("the child wrote %q and ended with %v", rest, err)
	}
}

func TestPauseStopsProcessAtPoint(t *testing.T) {
	child, output := startChild(t, ActionPause)
	var status syscall.WaitStatus
	_, err := syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil)
	testsupport.RequireNoError(t, err)
	if !status.Stopped() {
		t.Fatalf("wait status is %#x; expected a stop", status)
	}
	time.Sleep(quietInterval)
	testsupport.RequireNoError(t, child.Process.Signal(syscall.SIGCONT))
	if rest, _ := io.ReadAll(output); string(rest) != "continued\n" {
		t.Errorf("the child wrote %q after SIGCONT", rest)
	}
	testsupport.RequireNoError(t, child.Wait())
}
