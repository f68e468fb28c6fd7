package socket

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// polledSocket is a descriptor that the poller watches. Its read and write
// behave as those of syscall.RawConn, and each has one caller at a time.
type polledSocket struct {
	descriptor    int
	release       func(descriptor int)
	reads, writes readiness
	// hasHungUp is true once the end of the stream or an error may follow the data, with no event of its own.
	hasHungUp atomic.Bool
	// isWriteBlocked is true from a write that found no room until the next event.
	isWriteBlocked atomic.Bool

	// mutex keeps descriptor from being closed, and its number reused, during a system call.
	mutex    sync.RWMutex
	isClosed bool
}

// readiness wakes the caller that waits for one direction.
type readiness struct {
	ready    wakeup.Signal
	deadline atomic.Pointer[time.Time]
}

func (r *readiness) wake() { r.ready.Send() }

func (r *readiness) setDeadline(deadline *time.Time) {
	r.deadline.Store(deadline)
	r.wake()
}

// wait returns after a wake, or at the deadline.
func (r *readiness) wait() {
	deadline := r.deadline.Load()
	if deadline == nil {
		<-r.ready.GetChannel()
		return
	}
	select {
	case <-r.ready.GetChannel():
	case <-time.After(time.Until(*deadline)):
	}
}

func (s *polledSocket) handleEvent(hasHungUp, isReadable bool) {
	if hasHungUp {
		s.hasHungUp.Store(true)
	}
	if hasHungUp || isReadable {
		s.reads.wake()
	}
	if s.isWriteBlocked.Load() && s.isWriteBlocked.Swap(false) {
		s.writes.wake()
	}
}

// callOnce returns true if attempt has finished or cannot be called.
func (s *polledSocket) callOnce(direction *readiness, attempt func(descriptor uintptr) bool) (bool, error) {
	if deadline := direction.deadline.Load(); deadline != nil && !time.Now().Before(*deadline) {
		// The wake that led here may also have announced data, which the next call must not miss.
		direction.wake()
		return true, os.ErrDeadlineExceeded
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		direction.wake()
		return true, net.ErrClosed
	}
	return attempt(uintptr(s.descriptor)), nil
}

// read starts by waiting if isDrained, which saves the system call that would find nothing.
func (s *polledSocket) read(attempt func(descriptor uintptr) bool, isDrained bool) error {
	for mustWait := isDrained && !s.hasHungUp.Load(); ; mustWait = true {
		if mustWait {
			s.reads.wait()
		}
		if isDone, err := s.callOnce(&s.reads, attempt); isDone {
			return err
		}
	}
}

func (s *polledSocket) write(attempt func(descriptor uintptr) bool) error {
	for {
		if isDone, err := s.callOnce(&s.writes, attempt); isDone {
			return err
		}
		// An event before the flag was set woke nobody, so one more attempt precedes the wait.
		if s.isWriteBlocked.Swap(true) {
			s.writes.wait()
		}
	}
}

func (s *polledSocket) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	s.release(s.descriptor)
	s.reads.wake()
	s.writes.wake()
	return nil
}
