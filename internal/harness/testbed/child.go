package testbed

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

const logTailBytes = 4 << 10

// Child is a running command that the kernel kills when this process ends.
type Child struct {
	// Stdin is the command's standard input.
	Stdin   io.WriteCloser
	command *exec.Cmd
	logPath string
	exited  chan struct{}
	// peakMemoryBytes is read before the kill, because the peak in the exit status includes this process's own.
	peakMemoryBytes atomic.Int64
}

// StartChild starts binary with its standard error appended to logPath.
// readOutput must read the standard output to its end. This process's environment overrides variables.
func StartChild(binary string, arguments []string, logPath string, readOutput func(io.Reader), variables ...string,
) (*Child, error) {
	log, err := openLog(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(binary, arguments...)
	command.Stderr, command.Env = log, slices.Concat(variables, getEnvironment())
	// SIGKILL also ends a stopped child. The process group keeps a terminal's SIGINT for the parent.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	child := &Child{command: command, logPath: logPath, exited: make(chan struct{})}
	if child.Stdin, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the thread that forked ends, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err != nil {
			return
		}
		outputEnded := make(chan struct{})
		go func() {
			defer close(outputEnded)
			readOutput(output)
		}()
		<-outputEnded
		_ = command.Wait() // DescribeExit reports the status.
		close(child.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return child, nil
}

// getEnvironment gives each process a share of the cores, since many use the machine and idle threads cost
// wake-ups; see journal/full-scale.md. A GOMAXPROCS in this process's environment overrides it.
func getEnvironment() []string {
	coreCount := runtime.GOMAXPROCS(0)
	return append([]string{fmt.Sprintf("GOMAXPROCS=%d", max(coreCount/6, min(coreCount/4, 4), min(coreCount, 2)))},
		os.Environ()...)
}

func openLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// Exited is closed when the child has ended.
func (c *Child) Exited() <-chan struct{} { return c.exited }

// SendSignal signals the child unless it has ended.
func (c *Child) SendSignal(signal syscall.Signal) { _ = c.command.Process.Signal(signal) }

// Kill ends the child and waits for it.
func (c *Child) Kill() {
	c.peakMemoryBytes.Store(c.GetUsage().PeakMemoryBytes)
	c.SendSignal(syscall.SIGKILL)
	<-c.exited
}

// hasStoppedCleanly reports whether a child that has ended exited with 0 or, as etcd does, by raising SIGTERM again.
func (c *Child) hasStoppedCleanly() bool {
	state := c.command.ProcessState
	return state.Success() || state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM
}

// DescribeExit returns the exit status and the end of the log of a child that has ended.
func (c *Child) DescribeExit(name string) error {
	return describeExit(name, c.command.ProcessState, c.logPath)
}

func describeExit(name string, state *os.ProcessState, logPath string) error {
	return fmt.Errorf("%s exited unexpectedly (%s); end of %s:\n%s", name, state, logPath, readLogTail(logPath))
}

// readLogTail returns the end of a log, or the start of its last panic, since a goroutine dump is long.
func readLogTail(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	start := max(bytes.LastIndex(data, []byte("\npanic: ")), bytes.LastIndex(data, []byte("\nfatal error: ")))
	if start < 0 {
		start = max(0, len(data)-logTailBytes)
	}
	return strings.TrimSpace(string(data[start:min(len(data), start+logTailBytes)]))
}
