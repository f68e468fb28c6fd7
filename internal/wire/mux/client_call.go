package mux

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/upstream"
	"github.com/zorvanne/cutover/kv"
)

// callResult is a FrameReply or a FrameError, or has type FrameClose if the connection ended first.
type callResult struct {
	frameType FrameType
	body      Payload
}

type clientCall struct {
	method    Method
	slotCount int64
	result    chan callResult
	// isCancelled is true if Client.cancelledCount includes the call. Client.mutex guards it.
	isCancelled bool
}

var callPool = sync.Pool{New: func() any { return &clientCall{result: make(chan callResult, 1)} }}

// Call sends request and decodes the reply into response; both are pointers to the structs of method.
// It waits while method is at its in-flight limit. If ctx ends first, the server's call is cancelled.
// Closing cancelled, which may be nil, is like cancelling ctx. It saves the caller a derived context for each call.
func (c *Client) Call(ctx context.Context, cancelled <-chan struct{}, method Method, request, response any) error {
	specification := &methods[method]
	id := CallID(c.lastID.Add(1))
	next := EncodeMessage(c.format, Header{Type: FrameRequest, Method: method, Session: c.id, ID: id}, request)
	next.Priority = specification.priority
	if size := uint64(next.GetSize()); size > specification.maxRequestBytes {
		return newTooLargeError(specification.name+" request", size, specification.maxRequestBytes)
	}
	call, hasOtherCalls, err := c.registerCall(ctx, cancelled, next)
	if err != nil {
		return err
	}
	if c.carried != nil {
		next.Method = method.addClass(request)
	}
	if (hasOtherCalls || c.isShared()) && !method.IsUrgent() {
		c.outbox.SendMessageInBatch(next)
	} else {
		c.outbox.SendMessage(next)
	}
	select {
	case result := <-call.result:
		callPool.Put(call)
		switch result.frameType {
		case FrameReply:
			upstream.RecordReply(ctx, result.body.GetSize())
			return c.decodePayload(result.body, response)
		case FrameError:
			return c.decodeError(result.body)
		}
		return c.getCallError()
	case <-ctx.Done():
	case <-cancelled:
	}
	c.cancelCall(id)
	return cmp.Or(ctx.Err(), context.Canceled)
}

func (c *Client) cancelCall(id CallID) {
	c.mutex.Lock()
	if call := c.calls.FindCall(id); call != nil && call.method == MethodDo {
		call.isCancelled = true
		c.cancelledCount.Add(1)
	}
	c.mutex.Unlock()
	c.outbox.SendMessage(Message{Header: Header{Type: FrameCancel, Session: c.id, ID: id}})
}

// CountCancelledCalls returns the calls of MethodDo whose callers have returned, and which the server has not ended.
// If there are any, a new goroutine calls the latest onEnd once none is left.
func (c *Client) CountCancelledCalls(onEnd func()) int {
	if c.cancelledCount.Load() == 0 {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := c.cancelledCount.Load()
	if count > 0 {
		c.onCancelledCallsEnd = onEnd
	}
	return int(count)
}

func (c *Client) finishCancelledCall() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelledCount.Add(-1) == 0 && c.onCancelledCallsEnd != nil {
		go c.onCancelledCallsEnd()
		c.onCancelledCallsEnd = nil
	}
}

// acquireSlots also returns once the connection has failed, because that releases all slots.
func (c *Client) acquireSlots(ctx context.Context, cancelled <-chan struct{}, method Method, slotCount int64) error {
	if err := ctx.Err(); err != nil || c.getSlots(method).TryAcquire(slotCount) {
		return err
	}
	ctx, cancel := wakeup.WithCancelChannel(ctx, cancelled)
	defer cancel()
	return c.getSlots(method).Acquire(ctx, slotCount)
}

func (c *Client) registerCall(
	ctx context.Context, cancelled <-chan struct{}, request Message,
) (call *clientCall, hasOtherCalls bool, err error) {
	slotCount := CountSlots(request.GetSize())
	if err := c.acquireSlots(ctx, cancelled, request.Method, slotCount); err != nil {
		return nil, false, err
	}
	c.mutex.Lock()
	if c.err != nil {
		c.mutex.Unlock()
		c.getSlots(request.Method).Release(slotCount)
		return nil, false, c.getCallError()
	}
	call, hasOtherCalls = callPool.Get().(*clientCall), !c.calls.IsEmpty()
	call.method, call.slotCount = request.Method, slotCount
	c.calls.AddCall(request.ID, call)
	c.mutex.Unlock()
	return call, hasOtherCalls, nil
}

func (c *Client) finishCall(call *clientCall, result callResult) {
	c.getSlots(call.method).Release(call.slotCount)
	if call.isCancelled {
		c.finishCancelledCall()
	}
	call.result <- result
}

// Send implements kv.Session. It returns once next is queued, and blocks only while
// the server has 4 MiB of messages to apply. If the server's Send fails, the session ends with that error.
func (c *Client) Send(next *kv.SessionMessage) error {
	encoded := EncodeMessage(c.format, Header{Type: FrameSession, Session: c.id}, next)
	encoded.Receipt = &c.window
	if size := uint64(encoded.GetSize()); size > MaxSessionMessageBytes {
		return newTooLargeError("session message", size, MaxSessionMessageBytes)
	}
	if !c.window.waitUntilOpen(c.done) || c.Err() != nil {
		return c.err
	}
	c.window.RecordQueued(encoded.GetSize())
	if c.isShared() {
		if next.RequestProgress {
			c.multiplexer.detector.probedAt.CompareAndSwap(nil, new(time.Now()))
		}
		c.outbox.SendMessageInBatch(encoded)
	} else {
		c.outbox.SendMessage(encoded)
	}
	return nil
}

// Receive implements kv.Session. Unless Close was called, it returns the updates
// that have arrived before it returns the error that ended the connection.
func (c *Client) Receive(ctx context.Context) (*kv.Update, error) {
	return wakeup.PollOrWait(ctx, &c.updateArrived, c.pollUpdate)
}

// ReceiveOrPark implements ParkingSession.
func (c *Client) ReceiveOrPark(resume func()) (*kv.Update, error) {
	return wakeup.PollOrPark(&c.updateArrived, c.pollUpdate, resume)
}

// pollUpdate returns nil, nil if no update has arrived.
func (c *Client) pollUpdate() (*kv.Update, error) {
	err := c.Err()
	if err != nil && c.closedLocally.Load() {
		return nil, err
	}
	body, found := c.updates.PopPayload()
	if !found && err != nil {
		return nil, err
	}
	if !found {
		return c.mergeFlow(nil), nil
	}
	update := new(kv.Update)
	if err := c.decodePayload(body, update); err != nil {
		// Later updates would follow a gap.
		c.Close()
		return nil, err
	}
	return c.mergeFlow(update), nil
}

func (c *Client) mergeFlow(update *kv.Update) *kv.Update {
	if c.carried == nil {
		return update
	}
	return c.carried.mergeFlow(update, c.gateway.state.Load())
}
