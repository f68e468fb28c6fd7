package muxserver

import "github.com/zorvanne/cutover/internal/wire/mux"

// A gateway reads its connection without pause, so a large message of a relayed session waits here, in the session's
// account, until the gateway has reserved memory for it.

func (h *channel) needsOffer(next mux.Message) bool {
	return h.isRelayed && !next.Priority && next.GetSize() > mux.MaxFragmentBytes
}

// offerMessage holds next, a reply or an update, until its FrameGrant. Later updates must wait for hasOfferedUpdate.
func (h *channel) offerMessage(next mux.Message) {
	// This also applies if h is ending and drops next, because a later update would hide that gap from the client.
	if next.Type == mux.FrameSession {
		h.hasOfferedUpdate.Store(true)
	}
	h.mutex.Lock()
	if h.isEnding {
		h.mutex.Unlock()
		return
	}
	if h.offers == nil {
		h.offers = map[mux.CallID]mux.Message{}
	}
	h.offers[next.ID] = next
	h.mutex.Unlock()
	h.connection.outbox.SendMessage(mux.NewOffer(next))
}

func (h *channel) handleGrant(id mux.CallID) error {
	h.mutex.Lock()
	next, isOffered := h.offers[id]
	delete(h.offers, id)
	h.mutex.Unlock()
	if !isOffered {
		return mux.NewMalformedError("grant for call %d, which has no offer", id)
	}
	h.connection.outbox.SendMessage(next)
	if next.Type == mux.FrameSession {
		h.hasOfferedUpdate.Store(false)
		h.session.window.Wake()
	}
	return nil
}
