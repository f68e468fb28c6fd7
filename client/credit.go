package client

import (
	"container/list"
	"context"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// creditWindow holds the calls of one kind that exceed the node's credit. They wait in
// arrival order and without a timer, so a backlog costs neither side anything. The client's mutex guards it.
type creditWindow struct {
	activeCount int
	// waiters holds a channel for each waiting call, which its admission closes.
	waiters list.List
}

// The kinds of call have a window each, because one kind can be stalled while another is served. A renewal needs no credit.
const (
	writeWindow = iota
	readWindow
	monotonicReadWindow
	windowCount
)

func (c *Client) selectWindow(request *kv.Request, isWrite bool) *creditWindow {
	switch {
	case isWrite:
		return &c.windows[writeWindow]
	case request.Monotonic:
		return &c.windows[monotonicReadWindow]
	}
	return &c.windows[readWindow]
}

// acquireCredit releases the mutex while it waits. Close ends the active calls, which admits the waiting ones.
func (c *Client) acquireCredit(ctx context.Context, w *creditWindow) error {
	if w.activeCount == 0 || w.waiters.Len() == 0 && w.activeCount < c.router.GetCredit(time.Now()) {
		w.activeCount++
		return nil
	}
	admitted := make(chan struct{})
	waiter := w.waiters.PushBack(admitted)
	c.mutex.Unlock()
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	c.mutex.Lock()
	select {
	case <-admitted:
		return nil
	default:
		w.waiters.Remove(waiter)
		return fmt.Errorf("%w (not sent: the client has %d requests in progress, which is its credit)", ctx.Err(), w.activeCount)
	}
}

func (c *Client) releaseCredit(w *creditWindow) {
	w.activeCount--
	c.admitWaiters(w)
}

func (c *Client) admitWaiters(w *creditWindow) {
	if w.waiters.Len() == 0 {
		return
	}
	for credit := c.router.GetCredit(time.Now()); w.waiters.Len() > 0 && w.activeCount < credit; w.activeCount++ {
		close(w.waiters.Remove(w.waiters.Front()).(chan struct{}))
	}
}
