package muxserver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	// ackDelay is how long the kernel waits for a reply that can carry the ACK of a request.
	ackDelay = 40 * time.Millisecond
	// A call of slowCallDuration, with its wait to be read, may have outlasted that.
	slowCallDuration = 25 * time.Millisecond
)

// serverCall is a call whose reply has not been sent.
type serverCall struct {
	channel   *channel
	header    mux.Header
	body      mux.Payload
	slotCount int64
	ctx       context.Context
	cancel    context.CancelFunc
	startedAt time.Time
	// unsent replaces charge only if the method IsBudgeted.
	charge budget.Call
	unsent budget.Unsent
	// hasSucceeded is true if the reply is a FrameReply, which counts as a heartbeat.
	hasSucceeded bool
	// request is nil unless the read loop has decoded body. batch is nil unless the call has joined one.
	request      *kv.Request
	batch        *batch
	hasLeftBatch atomic.Bool
	// isMetered is true once the session's meter counts the call as a request of kind.
	isMetered bool
	kind      admission.Kind
}

func (h *channel) startCall(header mux.Header, body mux.Payload) error {
	method, c := header.Method, h.connection
	call := &serverCall{channel: h, header: header, body: body, slotCount: mux.CountSlots(body.GetSize())}
	if h.usedSlots[method].Add(call.slotCount) > method.GetMaxSlots() {
		return kv.NewError(kv.CodeLimitExceeded, "%s calls in flight exceed the limit of %d slots", method.GetName(),
			method.GetMaxSlots())
	}
	if body.IsDiscarded() {
		reply := call.encodeReply(nil, errNoRoom)
		call.unsent = h.account.ChargeUnsent(budget.Requests, reply.GetSize()+queuedOverheadBytes)
		c.outbox.SendMessage(reply)
		return nil
	}
	call.startedAt = time.Now()
	if method.IsBudgeted() {
		call.charge.Start(h.account, getCallCost(body.GetSize()))
	} else {
		call.charge.Start(h.replicationAccount, 0)
	}
	call.ctx, call.cancel = h.newCallContext()
	call.decodeEarly()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.calls.FindCall(header.ID) != nil {
		return mux.NewMalformedError("call %d is already in flight", header.ID)
	}
	if h.isEnding {
		return nil
	}
	h.calls.AddCall(header.ID, call)
	if !c.server.batches.addCall(call) {
		c.server.startTask(call, method)
	}
	return nil
}

// meterRequest counts the call toward its session's credit until finish. Only its first call has an effect.
func (call *serverCall) meterRequest(request *kv.Request) {
	if request.Renew == nil && !call.isMetered {
		call.isMetered, call.kind = true, admission.GetKind(request.IsWrite())
		call.channel.session.meter.BeginRequest(call.kind, call.startedAt)
	}
}

func (h *channel) cancelCall(id mux.CallID) {
	h.mutex.Lock()
	call := h.calls.FindCall(id)
	h.mutex.Unlock()
	if call != nil {
		call.cancel()
		call.leaveBatch()
	}
}

// RunTask implements wakeup.Task.
func (call *serverCall) RunTask() {
	h, method := call.channel, call.header.Method
	switch reply, hasOtherCalls, isDue := call.finish(handlers[method](call)); {
	case !isDue:
	case h.isMultiplexed():
		h.queueReply(reply)
		h.connection.multiplexer.flushOutbox()
	case hasOtherCalls && !method.IsUrgent():
		h.connection.outbox.SendMessageInBatch(reply)
	default:
		h.connection.outbox.SendMessage(reply)
	}
}

// queueReply is Outbox.QueueMessage for the session of h.
func (h *channel) queueReply(reply mux.Message) {
	if h.needsOffer(reply) {
		h.offerMessage(reply)
	} else {
		h.connection.outbox.QueueMessage(reply)
	}
}

// finish ends the call with the handler's result. If isDue is true, the caller must send reply.
func (call *serverCall) finish(response any, err error) (reply mux.Message, hasOtherCalls, isDue bool) {
	h, method := call.channel, call.header.Method
	if call.isMetered {
		defer h.session.meter.EndRequest(call.kind)
	}
	call.body, call.request = mux.Payload{}, nil
	h.mutex.Lock()
	h.calls.RemoveCall(call.header.ID)
	isEnding, hasOtherCalls := h.isEnding, !h.calls.IsEmpty()
	h.mutex.Unlock()
	if err == nil {
		// Nothing awaits the response of a cancelled call, so it is not encoded.
		err = call.ctx.Err()
	}
	call.cancel()
	if errors.Is(err, mux.ErrMalformed) {
		h.abort(err)
		return reply, false, false
	}
	if isEnding {
		return reply, false, false
	}
	reply = call.encodeReply(response, err)
	reply.Priority = method.HasPriority()
	if method.IsBudgeted() {
		call.unsent = call.charge.Finish(reply.GetSize() + queuedOverheadBytes)
	} else {
		call.charge.Finish(0).Release()
	}
	if h.session != nil {
		h.session.queuePendingUpdate()
		if !h.isMultiplexed() && !hasOtherCalls && time.Since(call.startedAt) >= slowCallDuration &&
			h.connection.server.batches.areReadsPrompt() {
			socket.DelayAcks(h.peer.Conn)
		}
	}
	return reply, hasOtherCalls, true
}

// encodeReply returns a FrameReply or a FrameError whose receipt is call.
func (call *serverCall) encodeReply(response any, err error) mux.Message {
	c, header := call.channel.connection, call.header
	if err == nil {
		header.Type = mux.FrameReply
		reply := mux.EncodeMessage(c.server.format, header, response)
		size := reply.GetSize()
		if size <= mux.MaxFragmentBytes || size+c.outbox.GetQueuedBytes() <= mux.MaxReplyBytes {
			reply.Receipt, call.hasSucceeded = call, true
			return reply
		}
		code := kv.CodeUnavailable
		if size > mux.MaxReplyBytes {
			code = kv.CodeLimitExceeded
		}
		err = kv.NewError(code, "a reply of %d bytes exceeds the connection's limit of %d unsent bytes", size,
			mux.MaxReplyBytes)
	}
	header.Type = mux.FrameError
	reply := mux.EncodeMessage(c.server.format, header, kv.ConvertError(err))
	reply.Receipt = call
	return reply
}

// RecordFrame implements mux.Receipt. It precedes the client's receipt of the reply, so the client never frees a slot
// first.
func (call *serverCall) RecordFrame(size int, isLast bool) {
	h := call.channel
	h.account.RecordProgress(size)
	if !isLast {
		return
	}
	call.unsent.Release()
	h.usedSlots[call.header.Method].Add(-call.slotCount)
	if call.hasSucceeded && h.session != nil {
		h.session.recordActivity()
	}
}
