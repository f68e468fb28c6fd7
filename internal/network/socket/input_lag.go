package socket

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// markerInterval separates two measurements. A marker that returns within another interval shows no lag.
	markerInterval = 50 * time.Millisecond
	// maxPauseGrace bounds the time after a pause in which its input may still be on the way: the peers
	// may have been paused too, or be waiting to retransmit what a paused machine has dropped.
	maxPauseGrace = 2 * time.Second
)

var (
	clockOrigin = time.Now()
	// inputReadUntil is the time since clockOrigin up to which all input counts as read. It is 0 without a user.
	inputReadUntil atomic.Int64
)

// GetInputLag returns how far this process is behind the input of its connections, because it is short of CPU
// or has been paused. It is 0 in a process that keeps up, and makes no system call.
//
// A peer has missed a deadline only if that precedes time.Now().Add(-GetInputLag()): its message may be unread otherwise.
// That time keeps advancing in a lasting overload, so a failed peer is still detected. See journal/input-lag.md.
func GetInputLag() time.Duration {
	readUntil := time.Duration(inputReadUntil.Load())
	if readUntil == 0 {
		return 0
	}
	return max(time.Since(clockOrigin)-readUntil, 0)
}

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
		inputReadUntil.Store(0)
	}
	return inputMonitor.isRunning
}

func measureInputLag(reader, writer *os.File) {
	defer func() { _, _ = reader.Close(), writer.Close() }()
	for dueAt := time.Now(); continueMeasuring(); time.Sleep(time.Until(dueAt)) {
		sentAt := time.Now()
		passMarker(reader, writer)
		if lateness := sentAt.Sub(dueAt); lateness > 2*markerInterval {
			time.Sleep(min(lateness, maxPauseGrace))
		}
		inputReadUntil.Store(int64(sentAt.Sub(clockOrigin) + 2*markerInterval))
		dueAt = time.Now().Add(max(markerInterval-time.Since(sentAt), 0))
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
