package muxserver

import (
	"errors"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	// callOverheadBytes is charged for a call's goroutine, and queuedOverheadBytes for a call whose reply is in the
	// outbox.
	callOverheadBytes   = 8 << 10
	queuedOverheadBytes = 384
	// A valid renewal or session message, which is never refused, decodes to less than maxUrgentExpansion times its
	// size.
	maxUrgentExpansion = 16
)

// errNoRoom has the code after which the library and a forwarding node try again.
var errNoRoom = kv.NewError(kv.CodeUnavailable,
	"the connection's requests in progress exceed its share of the server's memory budget")

func getCallCost(requestBytes int) int64 { return int64(requestBytes) + callOverheadBytes }

// chargeMessage charges account for an incoming message. It returns false for a request that has no room.
func chargeMessage(account *budget.Account, header mux.Header, size int) bool {
	switch {
	case header.Type == mux.FrameSession:
		account.Charge(budget.Requests, mux.GetWindowCost(size))
	case header.Type != mux.FrameRequest || !header.Method.IsBudgeted():
	case header.Method.HasPriority():
		account.Charge(budget.Requests, getCallCost(size))
	default:
		return account.TryReserve(budget.Requests, getCallCost(size))
	}
	return true
}

// decodeCharge is the codec.Reserver of one message.
type decodeCharge struct {
	account *budget.Account
	// Up to guaranteedBytes are charged with or without room.
	size, guaranteedBytes int64
	// A reservation takes at least stepBytes. unusedBytes is what remains of the last.
	stepBytes, unusedBytes int64
}

// TryReserve implements codec.Reserver.
func (c *decodeCharge) TryReserve(size int64) bool {
	if size <= c.unusedBytes {
		c.unusedBytes -= size
		return true
	}
	c.unusedBytes, size = max(c.stepBytes-size, 0), max(c.stepBytes, size)
	if c.size+size <= c.guaranteedBytes {
		c.account.Charge(budget.Requests, size)
	} else if !c.account.TryReserve(budget.Requests, size) {
		return false
	}
	c.size += size
	return !c.account.IsClosed()
}

// decodeMessage decodes a message that has passed chargeMessage. It returns how much more it has taken from the call's
// account, also with an error.
func (h *channel) decodeMessage(header mux.Header, body mux.Payload, pointerToStruct any) (int64, error) {
	charge := &decodeCharge{account: h.account}
	if header.Type != mux.FrameSession && !header.Method.IsBudgeted() {
		// A page of a seed has thousands of allocations, each of which would take the budget's mutex.
		charge.account, charge.stepBytes = h.replicationAccount, int64(body.GetSize()/4)
	}
	if header.Type == mux.FrameSession || header.Method.HasPriority() {
		charge.guaranteedBytes = maxUrgentExpansion * int64(body.GetSize())
	}
	switch err := h.connection.server.format.UnmarshalWithin(body.JoinBlocks(), pointerToStruct, charge); {
	case errors.Is(err, codec.ErrNoRoom):
		return charge.size, errNoRoom
	case err != nil:
		return charge.size, mux.NewMalformedError("cannot decode %T: %v", pointerToStruct, err)
	}
	return charge.size, nil
}

// OpenClientAccount returns the account of a stock client's connection, which closeConnection closes.
func (s *Server) OpenClientAccount(peer Peer, closeConnection func()) *budget.Account {
	return s.openAccount(s.budgets.Clients, peer, closeConnection)
}

func (s *Server) openAccount(shared *budget.Budget, peer Peer, closeConnection func()) *budget.Account {
	return shared.OpenAccount(func() {
		closeConnection()
		if s.backend.Logger != nil {
			s.evictionLog.Do(func() {
				s.backend.Logger.Warn("closed a connection that reads too slowly for the memory budget", "address",
					peer.Address, "evicted_count", shared.GetUsage().EvictedCount)
			})
		}
	})
}
