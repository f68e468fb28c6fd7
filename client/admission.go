package client

import (
	"container/list"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zorvanne/cutover/client/internal/route"
	"github.com/zorvanne/cutover/kv"
)

// A call other than a renewal passes three limits. It waits for each in arrival order and without a timer,
// so that a backlog cannot keep the client from renewing its leases; see journal/overload-leases.md.
const (
	// maxActiveCallCount is what one connection carries; see journal/other-shapes.md.
	maxActiveCallCount = 4096
	// maxPacedCallCount is half of the sockets that the poller reads in one pass of the run queue,
	// so a process reads replies faster than it sends requests.
	maxPacedCallCount = 128
	pacedBatchSize    = 32
	// Pacing lasts for pacingDuration after a call has exceeded pacingThreshold or waited for a permit.
	pacingThreshold = time.Second
	pacingDuration  = 2 * time.Second
)

// processPacer is shared by the clients of a process, as its run queue is.
var processPacer = newCallPacer(runAfterRunQueue)

// callPacer, while enabled, starts at most maxPacedCallCount calls in one pass of the run queue.
// Go has no goroutine priorities, so a renewal is prompt only while that queue is short.
type callPacer struct {
	permits      *semaphore.Weighted
	startedCount atomic.Uint64
	// enabledUntil is nil while the pacer is disabled.
	enabledUntil atomic.Pointer[time.Time]
	// scheduleRefill runs its argument after the goroutines that are runnable now.
	scheduleRefill func(refill func())
}

func newCallPacer(scheduleRefill func(refill func())) *callPacer {
	return &callPacer{permits: semaphore.NewWeighted(maxPacedCallCount), scheduleRefill: scheduleRefill}
}

// runAfterRunQueue needs no owner for its goroutine, provided that task does not block.
func runAfterRunQueue(task func()) {
	go func() {
		runtime.Gosched()
		task()
	}()
}

func (p *callPacer) enablePacing(now time.Time) { p.enabledUntil.Store(new(now.Add(pacingDuration))) }

func (p *callPacer) acquirePermit(ctx context.Context) error {
	until := p.enabledUntil.Load()
	if until == nil {
		return nil
	}
	if time.Now().After(*until) {
		p.enabledUntil.CompareAndSwap(until, nil)
		return nil
	}
	if !p.permits.TryAcquire(1) {
		if err := p.permits.Acquire(ctx, 1); err != nil {
			return fmt.Errorf("%w (not sent: the process is short of CPU)", err)
		}
		p.enablePacing(time.Now())
	}
	if p.startedCount.Add(1)%pacedBatchSize == 0 {
		p.scheduleRefill(func() { p.permits.Release(pacedBatchSize) })
	}
	return nil
}

// acquireCallSlot waits in arrival order. Close ends the active calls, which admits the waiting ones.
func (c *Client) acquireCallSlot(ctx context.Context) error {
	select {
	case c.callSlots <- struct{}{}:
		return nil
	default:
	}
	select {
	case c.callSlots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w (not sent: the client has %d requests in progress)", ctx.Err(), maxActiveCallCount)
	}
}

// callWindow is a route.Window with the calls that wait for it. The client's mutex guards it.
type callWindow struct {
	route.Window
	// waiters holds a windowWaiter for each waiting call. Invariant: it is empty unless the window is full.
	waiters list.List
}

type windowWaiter struct {
	admitted chan struct{}
	queuedAt time.Time
}

// callWindows separates the kinds of request, because one kind can be stalled while another is served.
type callWindows struct{ writes, linearizableReads, monotonicReads callWindow }

// selectWindow returns nil for a renewal.
func (w *callWindows) selectWindow(request *kv.Request, isWrite bool) *callWindow {
	switch {
	case request.Renew != nil:
		return nil
	case isWrite:
		return &w.writes
	case request.Monotonic:
		return &w.monotonicReads
	}
	return &w.linearizableReads
}

// getBacklogAge returns the longest current wait for a window, or 0.
func (w *callWindows) getBacklogAge(now time.Time) (age time.Duration) {
	for _, window := range [...]*callWindow{&w.writes, &w.linearizableReads, &w.monotonicReads} {
		if oldest := window.waiters.Front(); oldest != nil {
			age = max(age, now.Sub(oldest.Value.(windowWaiter).queuedAt))
		}
	}
	return age
}

// acquireSlot releases mutex while it waits.
func (w *callWindow) acquireSlot(ctx context.Context, mutex *sync.Mutex) error {
	if w.TryAcquire() {
		return nil
	}
	admitted := make(chan struct{})
	waiter := w.waiters.PushBack(windowWaiter{admitted, time.Now()})
	mutex.Unlock()
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	mutex.Lock()
	select {
	case <-admitted:
		return nil
	default:
		w.waiters.Remove(waiter)
		return fmt.Errorf("%w (not sent: the client's earlier requests are overdue)", ctx.Err())
	}
}

func (w *callWindow) releaseSlot() {
	w.Release(w.waiters.Len() > 0)
	for w.waiters.Len() > 0 && w.TryAcquire() {
		close(w.waiters.Remove(w.waiters.Front()).(windowWaiter).admitted)
	}
}
