package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/client/internal/route"
	"github.com/zorvanne/cutover/internal/wakeup"
	"github.com/zorvanne/cutover/kv"
)

const (
	// The retry delay follows a refusal from a node that is still connected.
	minRetryDelay = 4 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
)

// writer numbers a client's writes.
type writer struct {
	id   kv.WriterID
	last kv.RequestSequence
	// pending is sorted.
	pending []kv.RequestSequence
}

func (w *writer) beginWrite() (id kv.RequestID, oldestPending kv.RequestSequence) {
	w.last++
	w.pending = append(w.pending, w.last)
	return kv.RequestID{Writer: w.id, Sequence: w.last}, w.pending[0]
}

func (w *writer) endWrite(sequence kv.RequestSequence) {
	index, _ := slices.BinarySearch(w.pending, sequence)
	w.pending = slices.Delete(w.pending, index, index+1)
}

// call is one request in progress. The caller's goroutine sends it and retries it;
// a timer sends the hedges, so a request that is answered in time needs no goroutine.
type call struct {
	client *Client
	// request is immutable once isSent is true. A later assignment epoch is sent in a copy.
	request kv.Request
	isSent  bool
	isWrite bool
	// window is nil for a renewal.
	window *callWindow
	// ctx ends with the caller's context, or when the call has a result.
	ctx       context.Context
	cancel    context.CancelFunc
	startedAt time.Time
	hedges    sync.WaitGroup

	hedgeTimer *time.Timer
	hedgeAt    time.Time
	// busy lists the sessions that have a copy in flight.
	busy      []route.SessionID
	busyArray [2]route.SessionID
	// unresolvedCount counts the copies that were sent and may take effect.
	unresolvedCount int
	lastErr         error

	done     bool
	response *kv.Response
	err      error
}

// Do executes request, retrying until ctx ends. It ignores the request's ID,
// OldestPending, Floor, FloorSequence, Group and GroupEpoch, and does not modify it.
//
// A write takes effect at most once. If it fails and may have taken effect, the
// error matches kv.ErrUnknownOutcome, and also ctx's error or ErrClosed if that
// was the cause. Any other error means that it had no effect.
func (c *Client) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	k := &call{client: c, request: *request, isWrite: request.IsWrite()}
	k.request.Group, k.request.ID, k.request.OldestPending = c.config.Group, kv.RequestID{}, 0
	if err := k.request.Validate(); err != nil {
		return nil, err
	}
	if request.Renew == nil {
		if err := c.acquireCallSlot(ctx); err != nil {
			return nil, err
		}
		defer func() { <-c.callSlots }()
		if err := processPacer.acquirePermit(ctx); err != nil {
			return nil, err
		}
	}
	k.ctx, k.cancel = context.WithCancel(ctx)
	// A hedge reads the caller's buffers, so it must end before Do returns.
	defer k.hedges.Wait()
	defer k.cancel()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if k.window = c.windows.selectWindow(request, k.isWrite); k.window != nil {
		if err := k.window.acquireSlot(ctx, &c.mutex); err != nil {
			return nil, k.explainTimeout(err)
		}
		defer k.window.releaseSlot()
	}
	k.busy, k.startedAt = k.busyArray[:0], time.Now()
	if k.isWrite {
		k.request.ID, k.request.OldestPending = c.writer.beginWrite()
		defer c.writer.endWrite(k.request.ID.Sequence)
	}
	k.hedgeTimer, k.hedgeAt = time.AfterFunc(route.HedgeDelay, k.sendHedge), k.startedAt.Add(route.HedgeDelay)
	defer k.hedgeTimer.Stop()
	k.retryUntilDone()
	return k.response, k.err
}

func (k *call) retryUntilDone() {
	c := k.client
	var avoided route.SessionID
	if c.windows.getBacklogAge(k.startedAt) > 0 {
		avoided = c.overtakenSession
	}
	for now, retryDelay := k.startedAt, minRetryDelay; !k.done; now = time.Now() {
		if c.closed {
			k.finishWithError(ErrClosed)
			return
		}
		if err := k.ctx.Err(); err != nil {
			k.finishWithError(k.explainTimeout(err))
			return
		}
		id := c.router.AcquireSession(now, k.busy, avoided)
		if id == 0 {
			// Without a session there is nothing to hedge, and a backlog's timers would slow the recovery.
			wasHedging := len(k.busy) == 0 && k.hedgeTimer.Stop()
			if _ = c.changed.wait(k.ctx, &c.mutex); wasHedging {
				k.scheduleHedge(time.Now(), route.HedgeDelay)
			}
			continue
		}
		if refused := k.sendCopy(id); refused {
			avoided = id
			k.waitForRetry(retryDelay/2 + rand.N(retryDelay/2))
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
	}
}

func (k *call) explainTimeout(err error) error {
	if k.lastErr != nil {
		err = fmt.Errorf("%w (last attempt: %s)", err, k.lastErr.Error())
	}
	if k.client.router.GetActive() == nil {
		return k.client.explainWait(err)
	}
	return err
}

func (k *call) waitForRetry(delay time.Duration) {
	k.client.mutex.Unlock()
	defer k.client.mutex.Lock()
	wakeup.Sleep(k.ctx, delay)
}

func (k *call) scheduleHedge(now time.Time, delay time.Duration) {
	k.hedgeAt = now.Add(delay)
	k.hedgeTimer.Reset(delay)
}

func (k *call) sendHedge() {
	runtime.Gosched() // As in handleStepTimer.
	c := k.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if k.done || c.closed {
		return
	}
	now := time.Now()
	elapsed := now.Sub(k.startedAt)
	if elapsed > pacingThreshold {
		processPacer.enablePacing(now)
	}
	if k.window != nil {
		k.window.HandleWait(elapsed)
	}
	c.router.HandleTimer(now, k.hedgeAt)
	acquireHedge := c.router.AcquireHedge
	if k.request.Renew != nil {
		acquireHedge = c.router.AcquireRenewalHedge
	}
	id, interval := acquireHedge(now, k.busy, elapsed)
	c.stepRouter(now)
	k.scheduleHedge(now, interval)
	if id == 0 {
		return
	}
	k.hedges.Add(1)
	defer k.hedges.Done()
	for id != 0 {
		epoch := c.router.GetAssignment().Epoch
		k.sendCopy(id)
		// Only a fenced copy is repeated here; the timer repeats the others.
		id = 0
		if !k.done && !c.closed && c.router.GetAssignment().Epoch > epoch {
			id = c.router.AcquireSession(time.Now(), k.busy, 0)
		}
	}
	c.changed.broadcast()
}

// sendCopy sends the request once, on an acquired session, and releases the mutex
// meanwhile. refused is true if an immediate retry would meet the same refusal.
func (k *call) sendCopy(id route.SessionID) (refused bool) {
	c := k.client
	s := c.findSession(id)
	if s == nil {
		return false
	}
	if !k.isSent {
		k.isSent, k.request.Floor, k.request.GroupEpoch = true, c.floor, c.router.GetAssignment().Epoch
		if k.request.FloorSequence = 0; k.isWrite && c.floorSequenceRevision == c.floor {
			k.request.FloorSequence = c.floorSequence
		}
	}
	request := &k.request
	if epoch := c.router.GetAssignment().Epoch; epoch != request.GroupEpoch {
		updated := k.request
		updated.GroupEpoch = epoch
		request = &updated
	}
	k.busy = append(k.busy, id)
	k.unresolvedCount++
	c.mutex.Unlock()
	sentAt := time.Now()
	response, err := s.connection.Do(k.ctx, request)
	now := time.Now()
	c.mutex.Lock()
	oldest := k.busy[0]
	k.busy = slices.DeleteFunc(k.busy, func(other route.SessionID) bool { return other == id })
	c.router.ReleaseSession(now, id)

	if err == nil {
		c.router.HandleReply(now, id, sentAt)
		c.router.HandleBacklog(c.windows.getBacklogAge(now))
		c.floor = max(c.floor, response.Revision)
		if !k.done && id != oldest {
			c.router.HandleHedgeWin()
			c.overtakenSession = oldest
		}
		if !k.done && k.window != nil {
			k.window.HandleReply(now, k.startedAt, k.window.waiters.Len() > 0)
		}
		k.finishCall(response, nil)
		return false
	}
	failure := kv.ConvertError(err)
	switch failure.Code {
	case kv.CodeFenced:
		k.unresolvedCount--
		k.lastErr = err
		c.router.HandleAssignment(failure.Assignment)
		c.stepRouter(now)
		return c.router.GetAssignment().Epoch == request.GroupEpoch
	case kv.CodeOverloaded:
		k.unresolvedCount--
		k.lastErr = err
		return true
	case kv.CodeUnavailable, kv.CodeIncompatible:
		if k.ctx.Err() != nil {
			return false
		}
		k.lastErr = err
		select {
		case <-s.connection.Done():
			c.failSession(s, err)
			return false
		default:
			return true
		}
	case kv.CodeLimitExceeded:
		// The limit may be on the size of the reply, which follows the execution.
		k.finishWithError(err)
	case kv.CodeNoSpace, kv.CodeRefused, kv.CodePermissionDenied:
		// One node can give these answers without the log, so they say nothing of other copies.
		k.unresolvedCount--
		k.finishWithError(err)
	default:
		k.finishCall(nil, err)
	}
	return false
}

// finishWithError ends the call with an error that does not settle the copies still unresolved.
func (k *call) finishWithError(err error) {
	if k.isWrite && k.unresolvedCount > 0 && !errors.Is(err, kv.ErrUnknownOutcome) {
		err = fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, err)
	}
	k.finishCall(nil, err)
}

func (k *call) finishCall(response *kv.Response, err error) {
	if !k.done {
		k.done, k.response, k.err = true, response, err
		k.cancel()
	}
}
