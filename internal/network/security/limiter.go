package security

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// Handshakes get one processor of processorsPerSlot. A listener whose process keeps up with its input gives them
	// one of spareProcessorsPerSlot, because the clients of a failed server wait for theirs.
	processorsPerSlot, spareProcessorsPerSlot = 4, 2
	// A slot rests once it owes minRest, which a timer can measure. maxRest bounds the effect of a descheduled
	// handshake.
	minRest, maxRest = 2 * time.Millisecond, 10 * time.Millisecond
	// Once a handshake has waited maxOrderedWait to start, its client has probably dialed another server.
	maxOrderedWait = time.Second
)

// handshakeLimiter keeps handshakes from using more than their share of the processors. A handshake
// holds a slot only while it computes, so a peer that is slow or unresponsive delays no other.
//
// A free slot goes to the started handshake that has waited longest, or else to the oldest new one. Beyond
// maxOrderedWait it goes to the newest, so that a long queue does not work only for clients that have left.
// See journal/failover-at-peak.md.
type handshakeLimiter struct {
	// getShare returns the number of processors that handshakes may use now. Below 1, the only slot rests between uses.
	getShare func() float64

	mutex     sync.Mutex
	heldCount int
	owedRest  time.Duration
	// The lists hold a *slotWaiter for each waiting handshake.
	started, unstarted list.List
}

type slotWaiter struct {
	queuedAt time.Time
	// granted is closed to give the waiter a slot.
	granted chan struct{}
}

func newDialLimiter() *handshakeLimiter {
	share := float64(runtime.GOMAXPROCS(0)) / processorsPerSlot
	return &handshakeLimiter{getShare: func() float64 { return share }}
}

func newListenerLimiter(processorCount int, getInputLag func() time.Duration) *handshakeLimiter {
	return &handshakeLimiter{getShare: func() float64 {
		if getInputLag() > 0 {
			return float64(processorCount) / processorsPerSlot
		}
		return float64(processorCount) / spareProcessorsPerSlot
	}}
}

func (l *handshakeLimiter) acquire(ctx context.Context, isStarted bool) error {
	waiters, waiter := &l.unstarted, &slotWaiter{queuedAt: time.Now(), granted: make(chan struct{})}
	if isStarted {
		waiters = &l.started
	}
	l.mutex.Lock()
	element := waiters.PushBack(waiter)
	l.grantSlots()
	l.mutex.Unlock()
	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-waiter.granted:
		return nil
	default:
		waiters.Remove(element)
		return ctx.Err()
	}
}

// releaseAfterRest releases a slot that was held for heldDuration. It does not block.
func (l *handshakeLimiter) releaseAfterRest(heldDuration time.Duration) {
	restFactor := max(0, 1/l.getShare()-1)
	l.mutex.Lock()
	rest := min(l.owedRest+time.Duration(restFactor*float64(heldDuration)), maxRest)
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
	l.heldCount--
	l.grantSlots()
}

// grantSlots gives each free slot to a waiter. The caller holds the mutex.
func (l *handshakeLimiter) grantSlots() {
	for slotCount := max(1, int(l.getShare())); l.heldCount < slotCount; l.heldCount++ {
		waiters, next := &l.started, l.started.Front()
		if next == nil {
			waiters, next = &l.unstarted, l.unstarted.Front()
			if next == nil {
				return
			}
			if time.Since(next.Value.(*slotWaiter).queuedAt) > maxOrderedWait {
				next = l.unstarted.Back()
			}
		}
		close(waiters.Remove(next).(*slotWaiter).granted)
	}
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
