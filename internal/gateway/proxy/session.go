package proxy

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// session joins one session of a client to one on a link. It implements mux.SessionHandler.
type session struct {
	client *client
	link   *link
	group  string
	// id is the session's on the client's connection, and linkID that on the link.
	id, linkID mux.SessionID
	// unsentBytes is the charge for the messages in the link's outbox. It is not positive once the session is closing.
	unsentBytes atomic.Int64

	// link.mutex guards the fields below. calls and grants stay empty once isClosing is true.
	calls     mux.CallTable[call]
	isClosing bool
	// ticketCounts counts the calls of each class in the link's backlog.
	ticketCounts [admission.MonotonicRead + 1]uint8
	// waitingReplyCount counts the offered replies that have no room. Meanwhile the session's calls wait for its client
	// and not for the node, so they hold no slots.
	waitingReplyCount int
	// grants holds the bytes that are reserved for each offered message.
	grants map[mux.CallID]int64
	// stopWaits, unless nil, ends waitContext, in which offers wait for memory.
	waitContext context.Context
	stopWaits   context.CancelFunc
}

func openSession(c *client, id mux.SessionID, l *link, opening *mux.Opening) (*session, error) {
	s := &session{client: c, link: l, id: id, group: cmp.Or(opening.Hello.Group, kv.DefaultGroup)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var err error
	s.linkID, err = l.connection.OpenRelayedSession(opening.Hello, opening.Version, s)
	if err != nil {
		return nil, err
	}
	l.sessionCount.Add(1)
	l.scheduleFlush()
	return s, nil
}

// handleClientMessage reports whether the session has taken over the message's charge.
func (s *session) handleClientMessage(header mux.Header, body mux.Payload) (isRelayed bool, _ error) {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	switch {
	case s.isClosing:
		return false, nil
	case header.Type == mux.FrameRequest:
		return s.startCall(header, body)
	case header.Type == mux.FrameCancel:
		return s.cancelCall(header.ID), nil
	}
	next := mux.NewRelayedMessage(mux.Header{Type: header.Type}, new(body))
	next.Priority = header.Type == mux.FrameCredit
	s.sendToNode(next)
	return true, nil
}

// sendToNode takes over the charge for next, a message of the client. The caller holds link.mutex.
func (s *session) sendToNode(next mux.Message) {
	s.unsentBytes.Add(int64(next.GetSize() + messageOverheadBytes))
	next.Session, next.Receipt = s.linkID, s
	s.link.outbox.QueueMessage(next)
	s.link.scheduleFlush()
}

// RecordFrame implements mux.Receipt for the messages of sendToNode.
func (s *session) RecordFrame(size int, isLast bool) {
	if isLast {
		size += messageOverheadBytes
	}
	if s.unsentBytes.Add(-int64(size)) >= 0 {
		s.client.connection.Account.Release(budget.Requests, int64(size))
	}
}

// HandleSessionMessage implements mux.SessionHandler.
func (s *session) HandleSessionMessage(header mux.Header, body mux.Payload) {
	c := s.client
	next, isDue := s.prepareDelivery(header, body)
	switch {
	case !isDue:
	case !c.hasNewState() && s.link.directWrites.takeToken(time.Now()):
		c.connection.Outbox.SendMessage(next)
	default:
		c.connection.Outbox.QueueMessage(next)
		c.scheduleFlush(next.Priority)
	}
}

// prepareDelivery returns the charged message for the client, unless it has dropped, deferred or answered the node's.
func (s *session) prepareDelivery(header mux.Header, body mux.Payload) (next mux.Message, isDue bool) {
	c := s.client
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	if s.isClosing {
		return next, false
	}
	if header.Type == mux.FrameOffer {
		s.handleOffer(header.ID, body)
		return next, false
	}
	receipt := &delivery{client: c, body: body}
	next = mux.NewRelayedMessage(mux.Header{Type: header.Type, Session: s.id, ID: header.ID}, &receipt.body)
	switch header.Type {
	case mux.FrameReply, mux.FrameError:
		next.Method, next.Priority = header.Method, header.Method == mux.MethodRenew
		s.finishCall(header.ID)
	case mux.FrameCredit:
		next.Priority = true
	case mux.FrameSession:
		c.proxy.counters.updateCount.Add(1)
		if header.Method == mux.MethodDeferrable {
			c.connection.Outbox.QueueMessage(receipt.chargeMessage(next, budget.Requests))
			return next, false
		}
	}
	if grantedBytes, isGranted := s.grants[header.ID]; isGranted && header.Type != mux.FrameCredit {
		delete(s.grants, header.ID)
		defer c.connection.Account.Release(getOfferKind(header.ID), grantedBytes)
		return receipt.chargeMessage(next, getOfferKind(header.ID)), true
	}
	return receipt.chargeMessage(next, budget.Requests), true
}

// close asks the node to end the session.
func (s *session) close() {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	if !s.isClosing {
		s.releaseResources()
		s.link.outbox.QueueMessage(mux.Message{
			Header: mux.Header{Type: mux.FrameClose, Session: s.linkID}, Priority: true,
		})
		s.link.scheduleFlush()
	}
}

// HandleSessionEnd implements mux.SessionHandler.
func (s *session) HandleSessionEnd(reason *kv.Error) {
	if s.link.connection.Err() != nil {
		s.link.failureOnce.Do(s.link.proxy.recordLinkFailure)
	}
	s.link.mutex.Lock()
	// At a retire every client loses a session. If none waits for that news, it goes with the next message or
	// heartbeat.
	isUrgent := !s.isClosing && (s.link.ctx.Err() == nil || !s.calls.IsEmpty())
	if !s.isClosing {
		s.releaseResources()
	}
	s.link.sessionCount.Add(-1)
	s.link.mutex.Unlock()
	// The client may reuse the session's slot once it has the frame.
	s.client.removeSession(s)
	s.client.queueClose(s.id, reason)
	if isUrgent {
		s.client.scheduleFlush(false)
	}
}

// releaseResources begins the session's end. The caller holds link.mutex.
func (s *session) releaseResources() {
	account := s.client.connection.Account
	s.isClosing = true
	for _, ended := range s.calls.TakeCalls() {
		ended.releaseResources()
	}
	if unsentBytes := s.unsentBytes.Swap(0); unsentBytes > 0 {
		s.link.outbox.DropSession(s.linkID)
		account.Release(budget.Requests, unsentBytes)
	}
	for id, grantedBytes := range s.grants {
		account.Release(getOfferKind(id), grantedBytes)
	}
	s.grants = nil
	if s.stopWaits != nil {
		s.stopWaits()
	}
	s.link.startWaitingCalls()
}
