package security

import (
	"cmp"
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// A process with other work gives handshakes one processor of processorsPerSlot.
	processorsPerSlot = 4
	// A gateway gives them more, because the clients of a failed one wait for theirs.
	gatewayProcessorsPerSlot = 2
	// A slot rests once it owes minRest, which a timer can measure. maxRest bounds the effect of a descheduled
	// handshake.
	minRest, maxRest = 2 * time.Millisecond, 10 * time.Millisecond
)

// handshakeLimiter keeps handshakes from using more than their share of the processors. A handshake
// holds a slot only while it computes, so a peer that is slow or unresponsive delays no other.
//
// A free slot goes to the started handshake that has waited longest, or else to the newest
// handshake: in a long queue the clients of the oldest ones have already timed out.
type handshakeLimiter struct {
	// restFactor is how long the only slot of a process with few processors stays unused, for each unit of time that it
	// was held.
	restFactor float64

	mutex     sync.Mutex
	freeCount int
	owedRest  time.Duration
	// The lists hold a chan struct{} for each waiter, which is closed to give it a slot.
	started, unstarted list.List
}

func newHandshakeLimiter(processorsPerSlot int) *handshakeLimiter {
	processorCount := runtime.GOMAXPROCS(0)
	return &handshakeLimiter{
		freeCount:  max(1, processorCount/processorsPerSlot),
		restFactor: max(0, float64(processorsPerSlot)/float64(processorCount)-1),
	}
}

func (l *handshakeLimiter) acquire(ctx context.Context, isStarted bool) error {
	l.mutex.Lock()
	if l.freeCount > 0 {
		l.freeCount--
		l.mutex.Unlock()
		return nil
	}
	waiters, granted := &l.unstarted, make(chan struct{})
	if isStarted {
		waiters = &l.started
	}
	waiter := waiters.PushBack(granted)
	l.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-granted:
		return nil
	default:
		waiters.Remove(waiter)
		return ctx.Err()
	}
}

// releaseAfterRest releases a slot that was held for heldDuration. It does not block.
func (l *handshakeLimiter) releaseAfterRest(heldDuration time.Duration) {
	l.mutex.Lock()
	rest := min(l.owedRest+time.Duration(l.restFactor*float64(heldDuration)), maxRest)
	l.owedRest = rest
	if rest >= minRest {
		l.owedRest = 0
	}
	l.mutex.Unlock()
	if rest >= minRest {
		time.AfterFunc(rest, l.release)
	} else {
		l.release()
	}
}

func (l *handshakeLimiter) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next := cmp.Or(l.started.Front(), l.unstarted.Back())
	if next == nil {
		l.freeCount++
		return
	}
	// Remove does nothing to a list that does not hold next.
	l.started.Remove(next)
	close(l.unstarted.Remove(next).(chan struct{}))
}

// HasDialBacklog reports whether any dial with c, which may be nil, waits for this process to compute its handshake.
func (c *Credentials) HasDialBacklog() bool {
	if c == nil {
		return false
	}
	c.dialLimiter.mutex.Lock()
	defer c.dialLimiter.mutex.Unlock()
	return c.dialLimiter.started.Len()+c.dialLimiter.unstarted.Len() > 0
}

// handshakeSlot is one handshake's use of a limiter. One goroutine uses it at a time.
type handshakeSlot struct {
	ctx               context.Context
	limiter           *handshakeLimiter
	isStarted, isHeld bool
	acquiredAt        time.Time
}

func (s *handshakeSlot) acquire() error {
	err := s.limiter.acquire(s.ctx, s.isStarted)
	s.isStarted, s.isHeld, s.acquiredAt = true, err == nil, time.Now()
	return err
}

func (s *handshakeSlot) release() {
	if s.isHeld {
		s.isHeld = false
		s.limiter.releaseAfterRest(time.Since(s.acquiredAt))
	}
}
