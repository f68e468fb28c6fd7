package mux

import (
	"errors"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/kv"
)

const (
	// callOverheadBytes is charged for a call's goroutine, and queuedOverheadBytes for a reply's entry in the outbox.
	callOverheadBytes   = 8 << 10
	queuedOverheadBytes = 128
	// A valid renewal or session message, which is never refused, decodes to less than maxUrgentExpansion times its size.
	maxUrgentExpansion = 16
)

// errNoRoom has the code after which the library and a forwarding node try again.
var errNoRoom = kv.NewError(kv.CodeUnavailable, "the connection's requests in progress exceed its share of the server's memory budget")

func getCallCost(requestBytes int) int64 { return int64(requestBytes) + callOverheadBytes }

// isBudgeted is false for the replication calls, so that no client can delay them. Their callers bound their number.
func (m Method) isBudgeted() bool {
	return m.needsSession() || m == MethodForward || m == MethodForwardRenew
}

// isUrgent is true for renewals and the replication calls, which start before any queued request.
func (m Method) isUrgent() bool { return methods[m].priority || !m.isBudgeted() }

// admitMessage charges account, unless that is nil, for an incoming message. It returns false for a request that has no room.
func admitMessage(account *budget.Account, header Header, size int) bool {
	switch {
	case account == nil:
	case header.Type == FrameSession:
		account.Charge(budget.Requests, getWindowCost(size))
	case header.Type != FrameRequest || !header.Method.isBudgeted():
	case methods[header.Method].priority:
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
}

// TryReserve implements codec.Reserver.
func (c *decodeCharge) TryReserve(size int64) bool {
	if c.size+size <= c.guaranteedBytes {
		c.account.Charge(budget.Requests, size)
	} else if !c.account.TryReserve(budget.Requests, size) {
		return false
	}
	c.size += size
	return !c.account.IsClosed()
}

// decodeMessage decodes a message that admitMessage has charged for. It returns how much more it has taken from the account, also with an error.
func (c *serverConnection) decodeMessage(header Header, body payload, pointerToStruct any) (int64, error) {
	charge := &decodeCharge{account: c.account}
	if header.Type == FrameSession || header.Method == MethodRenew || header.Method == MethodForwardRenew {
		charge.guaranteedBytes = maxUrgentExpansion * int64(body.getSize())
	}
	var reserver codec.Reserver
	if header.Type == FrameSession || header.Method.isBudgeted() {
		reserver = charge
	}
	switch err := c.server.format.UnmarshalWithin(body.joinBlocks(), pointerToStruct, reserver); {
	case errors.Is(err, codec.ErrNoRoom):
		return charge.size, errNoRoom
	case err != nil:
		return charge.size, NewMalformedError("cannot decode %T: %v", pointerToStruct, err)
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
				s.backend.Logger.Warn("closed a connection that reads too slowly for the memory budget", "address", peer.Address, "evicted_count", shared.GetUsage().EvictedCount)
			})
		}
	})
}
