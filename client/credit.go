package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
)

// creditWindow holds the calls of one kind that exceed the node's credit. They wait
// without a timer, so a backlog costs neither side anything. The client's mutex guards it.
type creditWindow struct {
	activeCount int
	// lastCredit applies while there is no session, whose successor would otherwise get the whole backlog at once.
	lastCredit   int
	timeoutLimit route.TimeoutLimit
	// waiters holds a channel for each waiting call, which its admission closes.
	waiters route.Waiters[chan struct{}]
}

// The kinds of call have a window each, because one kind can be stalled while another is served. A renewal needs no
// credit.
const (
	writeWindow = iota
	readWindow
	monotonicReadWindow
	windowCount
)

func selectWindow(request *kv.Request, isWrite bool) int {
	switch {
	case isWrite:
		return writeWindow
	case request.Monotonic:
		return monotonicReadWindow
	}
	return readWindow
}

// acquireCredit releases the mutex while it waits. Close ends the active calls, which admits the waiting ones.
func (c *Client) acquireCredit(ctx context.Context, w *creditWindow) (hasWaited bool, _ error) {
	// The timeoutLimit may have ended.
	c.admitWaiters(w)
	if w.activeCount == 0 || w.waiters.GetCount() == 0 && w.activeCount < c.getCredit(time.Now(), w) {
		w.activeCount++
		return false, nil
	}
	admitted := make(chan struct{})
	deadline, _ := ctx.Deadline()
	waiter := w.waiters.Add(time.Now(), deadline, admitted)
	c.mutex.Unlock()
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	c.mutex.Lock()
	select {
	case <-admitted:
		return true, nil
	default:
		w.waiters.Remove(waiter)
		return true, fmt.Errorf("%w (not sent: the client has %d requests in progress, which is its credit)",
			ctx.Err(), w.activeCount)
	}
}

// getCredit counts a request that has timed out until its node has ended it. It is still in the queues of the path, and
// each replacement would lengthen those. See journal/bugs/bug-timeouts-bypass-credit.md.
func (c *Client) getCredit(now time.Time, w *creditWindow) int {
	credit, id := c.router.GetCredit(now, w == &c.windows[writeWindow])
	if s := c.findSession(id); s != nil && s.connection != nil {
		w.lastCredit = max(credit-s.connection.CountCancelledCalls(c.onCreditReturn), 1)
	}
	return w.timeoutLimit.LimitCredit(now, cmp.Or(w.lastCredit, kv.MaxCredit))
}

func (c *Client) handleCreditReturn() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.admitAllWaiters()
}

func (c *Client) admitAllWaiters() {
	for index := range c.windows {
		c.admitWaiters(&c.windows[index])
	}
}

// recordAttempt follows an attempt that took latency, and whose error is err.
func (k *call) recordAttempt(ctx context.Context, endedAt time.Time, latency time.Duration, err error) {
	switch w, config := &k.client.windows[k.window], &k.client.config; {
	case k.request.Renew != nil:
	case config.IsPool || config.IsForwarder:
		// Many applications share this client, and the short timeouts of one must not limit the others.
	case err == nil:
		w.timeoutLimit.RecordReply(latency, k.request.Timeout)
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		w.timeoutLimit.RecordTimeout(endedAt, latency, w.activeCount)
	}
}

func (c *Client) releaseCredit(w *creditWindow) {
	w.activeCount--
	c.admitWaiters(w)
}

func (c *Client) admitWaiters(w *creditWindow) {
	if w.waiters.GetCount() == 0 {
		return
	}
	now := time.Now()
	for credit := c.getCredit(now, w); w.waiters.GetCount() > 0 && w.activeCount < credit; w.activeCount++ {
		close(w.waiters.TakeNext(now))
	}
}
