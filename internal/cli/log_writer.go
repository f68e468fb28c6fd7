package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes of lines wait for a blocked destination. Later ones are dropped and counted.
	maxQueuedLogBytes = 4 << 20
	// logFlushTimeout is how long an exiting process waits for a blocked destination.
	logFlushTimeout = 5 * time.Second
)

// serverLog carries every log line of the process to standard error.
var serverLog = &logWriter{destination: os.Stderr}

// logWriter passes lines to destination in order and never blocks, because the Raft loop and holders of locks write
// logs.
type logWriter struct {
	destination io.Writer

	mutex        sync.Mutex
	queued       *bytes.Buffer
	droppedCount int
	// drained is non-nil while drainQueue runs, and is closed when it returns.
	drained chan struct{}
}

// Write queues line, or drops it if maxQueuedLogBytes are queued.
func (w *logWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queued == nil {
		w.queued = new(bytes.Buffer)
	}
	if w.queued.Len() >= maxQueuedLogBytes {
		w.droppedCount++
		return len(line), nil
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return w.queued.Write(line)
}

func (w *logWriter) drainQueue() {
	for lines := w.takeQueue(); lines != nil; lines = w.takeQueue() {
		// Processes that share a pipe do not interleave within one short write.
		for line := range bytes.Lines(lines.Bytes()) {
			_, _ = w.destination.Write(line) // there is no other destination for this error
		}
	}
}

// takeQueue returns the queued lines, or nil, after which drainQueue must return.
func (w *logWriter) takeQueue() *bytes.Buffer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines := w.queued
	if lines == nil {
		close(w.drained)
		w.drained = nil
	} else if w.droppedCount > 0 {
		slog.New(slog.NewJSONHandler(lines, nil)).Warn("dropped log lines, because standard error was blocked", "count",
			w.droppedCount)
	}
	w.queued, w.droppedCount = nil, 0
	return lines
}

// waitUntilDrained returns true once every queued line has been written, or false after timeout.
func (w *logWriter) waitUntilDrained(timeout time.Duration) bool {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return true
	}
	select {
	case <-drained:
		return true
	case <-time.After(timeout):
		return false
	}
}
