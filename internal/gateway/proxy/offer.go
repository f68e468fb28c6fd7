package proxy

import (
	"context"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

func getOfferKind(id mux.CallID) budget.Kind {
	if id == 0 {
		return budget.Updates
	}
	return budget.Replies
}

// handleOffer lets the node send a large message once the client's account has room for it. Until then
// the node holds it, and so a client that does not read costs the gateway only its share. The caller holds link.mutex.
func (s *session) handleOffer(id mux.CallID, body mux.Payload) {
	size, err := mux.ParseOffer(body)
	if err != nil {
		go s.close()
		return
	}
	account, kind := s.client.connection.Account, getOfferKind(id)
	if account.TryReserve(kind, int64(size)) {
		s.sendGrant(id, int64(size))
		return
	}
	if s.stopWaits == nil {
		s.waitContext, s.stopWaits = context.WithCancel(context.Background())
	}
	if kind == budget.Replies {
		s.addWaitingReply()
	}
	go func(ctx context.Context) {
		// An error means that the session or the client's connection is ending.
		if account.Reserve(ctx, kind, int64(size)) != nil {
			return
		}
		s.link.mutex.Lock()
		defer s.link.mutex.Unlock()
		if kind == budget.Replies {
			s.waitingReplyCount--
		}
		if s.isClosing {
			account.Release(kind, int64(size))
		} else {
			s.sendGrant(id, int64(size))
		}
	}(s.waitContext)
}

// addWaitingReply frees the slots of all calls, because the node holds back further replies without offering them.
func (s *session) addWaitingReply() {
	if s.waitingReplyCount++; s.waitingReplyCount > 1 {
		return
	}
	for _, sent := range s.calls.ListCalls() {
		sent.finishTicket()
	}
	s.link.startWaitingCalls()
}

func (s *session) sendGrant(id mux.CallID, size int64) {
	if s.grants == nil {
		s.grants = map[mux.CallID]int64{}
	}
	s.grants[id] = size
	s.link.outbox.QueueMessage(mux.Message{
		Header: mux.Header{Type: mux.FrameGrant, Session: s.linkID, ID: id}, Priority: true,
	})
	s.link.scheduleFlush()
}
