package socket

import (
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/inputlag"
	"github.com/zorvanne/cutover/internal/base/wakeup"
)

var (
	// clockOrigin precedes the start of the process, so that every time of inputMeter is positive.
	clockOrigin = time.Now().Add(-time.Second)
	inputMeter  inputlag.Meter
)

// GetInputLag returns how far this process is behind the input of its connections, because it is short of CPU
// or has been paused. It is 0 in a process that keeps up, and makes no system call.
//
// A peer has missed a deadline only if that precedes time.Now().Add(-GetInputLag()): its message may be unread
// otherwise. That time keeps advancing in a lasting overload, so a failed peer is still detected. See
// journal/input-lag.md.
func GetInputLag() time.Duration { return inputMeter.GetLag(time.Since(clockOrigin)) }

// inputMonitor counts the callers of MonitorInput.
var inputMonitor struct {
	mutex     sync.Mutex
	userCount int
	isRunning bool
}

// MonitorInput makes the process measure GetInputLag until release, which must be called once. MarkClient and
// MarkPeer have the same effect until their connection is closed.
func MonitorInput() (release func()) {
	inputMonitor.mutex.Lock()
	defer inputMonitor.mutex.Unlock()
	inputMonitor.userCount++
	if !inputMonitor.isRunning {
		// Without a descriptor, the lag stays 0 until a later call.
		if reader, writer, err := os.Pipe(); err == nil {
			inputMonitor.isRunning = true
			go measureInputLag(reader, writer)
		}
	}
	return releaseInputMonitor
}

func releaseInputMonitor() {
	inputMonitor.mutex.Lock()
	defer inputMonitor.mutex.Unlock()
	inputMonitor.userCount--
}

func continueMeasuring() bool {
	inputMonitor.mutex.Lock()
	defer inputMonitor.mutex.Unlock()
	inputMonitor.isRunning = inputMonitor.userCount > 0
	if !inputMonitor.isRunning {
		inputMeter.Reset()
	}
	return inputMonitor.isRunning
}

func measureInputLag(reader, writer *os.File) {
	defer func() { _, _ = reader.Close(), writer.Close() }()
	for continueMeasuring() {
		sentAt := time.Since(clockOrigin)
		passMarker(reader, writer)
		passedAt := time.Since(clockOrigin)
		time.Sleep(inputMeter.RecordMarker(sentAt, passedAt) - passedAt)
	}
}

// passMarker returns once the readers of the input that has arrived so far have run.
// It waits in each queue that they wait in: the runtime's poller, this package's, Readers and the run queue.
func passMarker(reader, writer *os.File) {
	var marker [1]byte
	raw, _ := reader.SyscallConn()
	isSent := false
	_ = raw.Read(func(uintptr) bool {
		wasSent := isSent
		if !wasSent {
			_, _ = writer.Write(marker[:])
			isSent = true
		}
		return wasSent
	})
	_, _ = reader.Read(marker[:])
	dispatchPolledInput()
	passed := make(chan struct{})
	Readers.StartTask(wakeup.TaskFunc(func() { close(passed) }))
	<-passed
	runtime.Gosched()
}
