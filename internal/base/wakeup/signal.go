package wakeup

import (
	"context"
	"runtime"
	"sync"
)

// Signal wakes one consumer. The consumer either receives from GetChannel, or parks: it then needs no
// goroutine, and so no stack for the collector to scan, until the next Send. See journal/idle-connections.md.
type Signal struct {
	mutex   sync.Mutex
	resume  func()
	pending chan struct{}
	// mayBePending is false if pending is empty, which saves Park a cache miss.
	mayBePending bool
	pool         *Pool
}

// Initialize must precede every other call.
func (s *Signal) Initialize() { s.pending = make(chan struct{}, 1) }

// SetPool makes pool resume a parked consumer. Otherwise a new goroutine does.
func (s *Signal) SetPool(pool *Pool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pool = pool
}

// GetChannel returns the channel that holds a Send which found no parked consumer.
func (s *Signal) GetChannel() <-chan struct{} { return s.pending }

// Send never blocks. Sends that the consumer has not seen yet count as one.
func (s *Signal) Send() {
	s.mutex.Lock()
	resume, pool := s.resume, s.pool
	s.resume = nil
	if resume == nil {
		s.mayBePending = true
		SendSignal(s.pending)
	}
	s.mutex.Unlock()
	switch {
	case resume == nil:
	case pool == nil:
		go resume()
	default:
		pool.StartTask(TaskFunc(resume))
	}
}

// Park makes the next Send call resume on another goroutine, and returns true. resume may start
// before Park returns. If a Send is already pending, Park consumes that instead and returns false.
func (s *Signal) Park(resume func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mayBePending {
		s.mayBePending = false
		select {
		case <-s.pending:
			return false
		default:
		}
	}
	s.resume = resume
	return true
}

// PollOrWait calls poll, and again after each Send, until it returns a value or an error, or ctx ends.
func PollOrWait[T any](ctx context.Context, signal *Signal, poll func() (*T, error)) (*T, error) {
	for {
		if value, err := poll(); value != nil || err != nil {
			return value, err
		}
		select {
		case <-signal.pending:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// PollOrPark is PollOrWait, except that it parks and returns nil, nil where that would wait.
func PollOrPark[T any](signal *Signal, poll func() (*T, error), resume func()) (*T, error) {
	for {
		if value, err := poll(); value != nil || err != nil || signal.Park(resume) {
			return value, err
		}
	}
}

// GrowStack gives a new goroutine an 8 KiB stack, which fits a TLS read or write.
// Growing a stack costs time for each frame on it, so it is cheapest at the start.
//
//go:noinline
func GrowStack() {
	if isAlwaysFalse {
		var frame [5 << 10]byte
		runtime.KeepAlive(&frame)
	}
}

// isAlwaysFalse keeps the compiler from removing the frame of GrowStack, and the program from clearing it.
var isAlwaysFalse bool
