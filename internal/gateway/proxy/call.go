package proxy

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// errNoRoom has the code after which the library tries again.
var errNoRoom = kv.NewError(kv.CodeUnavailable,
	"the connection's requests in progress exceed its share of the gateway's memory budget")

// maxTicketCount is the credit that a node gives every session for each class, however many there are. The backlog
// bounds the sum of those. The node's credit bounds a session's further calls, so one that does not read holds few of
// its group's slots.
const maxTicketCount = 2

func getClass(class mux.RequestClass) admission.Class {
	switch class {
	case mux.ClassWrite:
		return admission.Write
	case mux.ClassMonotonicRead:
		return admission.MonotonicRead
	}
	return admission.Read
}

// call is a request without a reply. link.mutex guards it.
type call struct {
	session *session
	// ticketCount is the session's counter that includes ticket, or nil if the call is not in the backlog.
	ticket      admission.Ticket[*call]
	ticketCount *uint8
	// request has no payload once isSent is true.
	request             mux.Message
	isSent, isCancelled bool
}

// startCall reports whether the call has taken over the charge for body.
func (s *session) startCall(header mux.Header, body mux.Payload) (isStarted bool, _ error) {
	l, counters := s.link, &s.client.proxy.counters
	// The fragments of two requests with one id could interleave, and the node would end the whole link.
	if s.calls.FindCall(header.ID) != nil {
		return false, mux.NewMalformedError("call %d is already in flight", header.ID)
	}
	method, class := header.Method.SplitClass()
	if method == mux.MethodRenew {
		counters.renewalCount.Add(1)
	} else {
		counters.requestCount.Add(1)
	}
	header.Method = method
	if body.IsDiscarded() {
		counters.shedCount.Add(1)
		s.sendError(header, errNoRoom)
		return false, nil
	}
	started := &call{session: s, request: mux.NewRelayedMessage(header, new(body))}
	started.request.Priority, started.ticket.Value = method.HasPriority(), started
	s.calls.AddCall(header.ID, started)
	if started.request.Priority || started.enterBacklog(getClass(class)) {
		started.sendRequest()
	} else {
		l.waitingCount++
	}
	return true, nil
}

// enterBacklog reports whether the call may be sent at once.
func (k *call) enterBacklog(class admission.Class) bool {
	s := k.session
	if s.ticketCounts[class] == maxTicketCount {
		return true
	}
	k.ticketCount = &s.ticketCounts[class]
	*k.ticketCount++
	return s.link.backlog.Add(&k.ticket, s.group, class, costFactor*(1+admission.GetCost(k.request.GetSize())),
		time.Now)
}

func (k *call) sendRequest() {
	k.session.sendToNode(k.request)
	k.request, k.isSent = mux.Message{}, true
	if k.session.waitingReplyCount > 0 {
		k.finishTicket()
	}
}

// finishTicket frees the slots of a call that has been sent. link.startWaitingCalls must follow, unless the call has
// just taken them.
func (k *call) finishTicket() {
	if k.isSent && k.ticketCount != nil {
		k.session.link.backlog.Finish(&k.ticket, 0)
		*k.ticketCount--
		k.ticketCount = nil
	}
}

// cancelCall reports whether it has passed a FrameCancel to the node, which then ends the call.
func (s *session) cancelCall(id mux.CallID) (isRelayed bool) {
	cancelled := s.calls.FindCall(id)
	switch {
	case cancelled == nil || cancelled.isCancelled:
		return false
	case !cancelled.isSent:
		cancelled.refuse(kv.ConvertError(context.Canceled))
		return false
	}
	cancelled.isCancelled = true
	s.sendToNode(mux.Message{Header: mux.Header{Type: mux.FrameCancel, ID: id}})
	return true
}

// refuse ends a call that has not been sent.
func (k *call) refuse(cause *kv.Error) {
	k.session.calls.RemoveCall(k.request.ID)
	k.releaseResources()
	k.session.sendError(k.request.Header, cause)
}

func (s *session) sendError(request mux.Header, cause *kv.Error) {
	request.Type = mux.FrameError
	s.client.queueMessage(mux.EncodeMessage(s.link.format, request, cause))
	s.client.scheduleFlush(false)
}

// finishCall follows the node's reply.
func (s *session) finishCall(id mux.CallID) {
	if finished := s.calls.RemoveCall(id); finished != nil {
		finished.releaseResources()
		s.link.startWaitingCalls()
	}
}

func (k *call) releaseResources() {
	l, heldBytes := k.session.link, int64(callOverheadBytes)
	if k.ticket.IsWaiting() {
		l.backlog.Remove(&k.ticket)
		l.waitingCount--
	}
	k.finishTicket()
	if k.ticketCount != nil {
		*k.ticketCount--
	}
	if !k.isSent {
		heldBytes = getIncomingCost(k.request.Header, k.request.GetSize())
	}
	k.session.client.connection.Account.Release(budget.Requests, heldBytes)
}
