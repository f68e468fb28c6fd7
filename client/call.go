package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/network/socket"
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

// call is one request in progress. The caller's goroutine sends it, one attempt at a time.
type call struct {
	client  *Client
	request kv.Request
	isSent  bool
	isWrite bool
	// isRelayed means that another client has numbered and stamped request.
	isRelayed bool
	// window indexes Client.windows, except in a renewal. stall is the last one in which the call got a token, or nil.
	window int
	stall  *renewalStall
	// isUnresolved is true once an attempt may have taken effect without a reply.
	isUnresolved bool
	lastErr      error
}

// Do executes request, retrying until ctx ends. It ignores the request's ID,
// OldestPending, FloorSequence, Group, GroupEpoch, Timeout and IsDeferred, and does not modify it.
// Floor counts only in a Monotonic read, and only if it exceeds GetFloor.
// A renewal whose reply shows that a [Lease] of this client is gone ends that Lease.
//
// A write takes effect at most once. If it fails and may have taken effect, the
// error matches kv.ErrUnknownOutcome, and also ctx's error or ErrClosed if that
// was the cause. Any other error means that it had no effect.
func (c *Client) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Renew != nil {
		return c.executeCallerRenewal(ctx, request)
	}
	return c.executeCall(ctx, request)
}

func (c *Client) executeCall(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	k := &call{client: c, request: *request, isWrite: request.IsWrite()}
	k.request.Group, k.request.ID, k.request.OldestPending, k.request.Timeout = c.config.Group, kv.RequestID{}, 0, 0
	return k.execute(ctx)
}

func (k *call) execute(ctx context.Context) (*kv.Response, error) {
	c, request := k.client, &k.request
	if err := k.request.Validate(); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Renew == nil {
		k.window = selectWindow(request, k.isWrite)
		window := &c.windows[k.window]
		hasWaited, err := c.acquireCredit(ctx, window)
		if err != nil {
			return nil, k.explainTimeout(err)
		}
		request.IsDeferred = hasWaited && k.window == readWindow
		defer c.releaseCredit(window)
		defer k.releaseToken()
	}
	if k.isWrite && !k.isRelayed {
		k.request.ID, k.request.OldestPending = c.writer.beginWrite()
		defer c.writer.endWrite(k.request.ID.Sequence)
	}
	response, err := k.retryUntilDone(ctx)
	if request.Grant != nil && (err == nil || errors.Is(err, kv.ErrUnknownOutcome)) {
		c.supersedeGrant(&k.request, response)
	}
	return response, err
}

func (k *call) retryUntilDone(ctx context.Context) (*kv.Response, error) {
	c := k.client
	var avoided route.SessionID
	for retryDelay := minRetryDelay; ; {
		if c.closed {
			return nil, k.markUnresolved(ErrClosed)
		}
		if err := ctx.Err(); err != nil {
			return nil, k.markUnresolved(k.explainTimeout(err))
		}
		if c.renewalStall != nil && c.renewalStall != k.stall && k.request.Renew == nil {
			k.waitForToken(ctx)
			continue
		}
		now := time.Now()
		s := c.findSession(k.acquireSession(now, avoided))
		if s == nil {
			_ = c.changed.wait(ctx, &c.mutex)
			continue
		}
		if delay := c.recordUse(s, now); delay > 0 && k.request.Renew == nil {
			c.router.ReleaseSession(now, s.id, now)
			c.waitForStallEnd(ctx, delay)
			continue
		}
		response, isCancelled, err := k.sendAttempt(ctx, s, now)
		if err == nil {
			return response, nil
		}
		var delay time.Duration
		avoided = 0
		switch failure := kv.ConvertError(err); failure.Code {
		case kv.CodeFenced:
			if k.isRelayed {
				return nil, err
			}
			c.router.HandleAssignment(failure.Assignment)
			c.stepRouter(time.Now())
			if c.router.GetAssignment().Epoch == k.request.GroupEpoch {
				avoided, delay = s.id, retryDelay
			}
		case kv.CodeOverloaded:
			delay = max(failure.RetryAfter, retryDelay)
		case kv.CodeUnavailable, kv.CodeIncompatible:
			k.isUnresolved = true
			if isCancelled {
				continue
			}
			select {
			case <-s.connection.Done():
				c.failSession(s, err)
			default:
				avoided, delay = s.id, retryDelay
			}
		case kv.CodeLimitExceeded:
			// The limit may be on the size of the reply, which follows the execution.
			k.isUnresolved = true
			return nil, k.markUnresolved(err)
		case kv.CodeNoSpace, kv.CodeRefused, kv.CodePermissionDenied:
			// One node can give these answers without the log, so they say nothing of earlier attempts.
			return nil, k.markUnresolved(err)
		default:
			return nil, err
		}
		k.lastErr = err
		if delay > 0 {
			c.mutex.Unlock()
			wakeup.Sleep(ctx, delay/2+rand.N(delay/2))
			c.mutex.Lock()
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
	}
}

func (k *call) acquireSession(now time.Time, avoided route.SessionID) route.SessionID {
	if k.request.Renew != nil {
		return k.client.router.AcquireRenewalSession(now, avoided)
	}
	return k.client.router.AcquireSession(now, avoided)
}

func (k *call) getRerouted(s *session) chan struct{} {
	if k.request.Renew != nil {
		return s.renewalsRerouted
	}
	return s.rerouted
}

// sendAttempt sends the request on a session that was acquired at now, and releases the mutex
// meanwhile. isCancelled is true if ctx or the router ended the attempt.
func (k *call) sendAttempt(ctx context.Context, s *session, now time.Time) (_ *kv.Response, isCancelled bool, _ error) {
	c := k.client
	if !k.isSent && !k.isRelayed {
		k.isSent = true
		if k.isWrite || !k.request.Monotonic || k.request.Floor < c.minRevision {
			k.request.Floor = c.minRevision
		}
		k.request.FloorSequence = 0
		if k.isWrite && c.minSequenceRevision == c.minRevision {
			k.request.FloorSequence = c.minSequence
		}
	}
	if !k.isRelayed {
		k.request.GroupEpoch = c.router.GetAssignment().Epoch
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		k.request.Timeout = max(deadline.Sub(now), 1)
	}
	rerouted := k.getRerouted(s)
	c.beginAttempt(s, now)
	c.mutex.Unlock()
	response, err := s.connection.DoUntil(ctx, rerouted, &k.request)
	endedAt := time.Now()
	c.mutex.Lock()
	defer c.endAttempt(s, endedAt)
	c.router.HandleInputLag(socket.GetInputLag())
	c.router.ReleaseSession(endedAt, s.id, now)
	k.recordAttempt(ctx, endedAt, endedAt.Sub(now), err)
	if err == nil {
		c.router.HandleReply(endedAt, s.id, now)
		c.minRevision = max(c.minRevision, response.Revision)
	} else if k.request.Renew != nil && hasRenewalTimedOut(ctx) {
		c.router.HandleRenewalTimeout(s.id, now)
		c.stepRouter(time.Now())
	}
	return response, err != nil && (ctx.Err() != nil || k.getRerouted(s) != rerouted), err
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

// markUnresolved takes an error that does not settle the attempts without a reply.
func (k *call) markUnresolved(err error) error {
	if k.isWrite && k.isUnresolved && !errors.Is(err, kv.ErrUnknownOutcome) {
		return fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, err)
	}
	return err
}
