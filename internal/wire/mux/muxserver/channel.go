package muxserver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// maxCloseMessageBytes keeps FrameClose within mux.MaxControlBytes.
const maxCloseMessageBytes = 1 << 10

// channel is what one mux.SessionID of a connection has: a client, its calls, its memory account and its session.
type channel struct {
	connection *connection
	id         mux.SessionID

	// Only the read loop sets these, before the first call. session is nil for replication calls.
	peer          Peer
	clientVersion version.Number
	account       *budget.Account
	// replicationAccount is that of the methods that are not mux.Method.IsBudgeted.
	replicationAccount *budget.Account
	session            *session
	isRelayed          bool
	policy             *access.Policy
	// isEtcdMigration is replication.IsEtcdMigrationSession for the session.
	isEtcdMigration bool

	hasOfferedUpdate atomic.Bool

	// usedSlots counts the calls of each method whose reply has not left the outbox.
	usedSlots [mux.MethodCount]atomic.Int64

	mutex sync.Mutex
	// calls stays empty once isEnding is true.
	calls    mux.CallTable[serverCall]
	isEnding bool
	// offers holds the messages that await their FrameGrant.
	offers map[mux.CallID]mux.Message
}

func (h *channel) isMultiplexed() bool { return h.id != 0 }

// decodeOpening also records the client's version, and whether a gateway relays the session.
func (h *channel) decodeOpening(body mux.Payload) (opening mux.Opening, _ error) {
	if err := h.connection.server.format.Unmarshal(body.JoinBlocks(), &opening); err != nil {
		return opening, mux.NewMalformedError("cannot decode the open frame: %v", err)
	}
	h.clientVersion, h.isRelayed = opening.Version, opening.IsRelayed && h.isMultiplexed()
	return opening, mux.CheckVersion("the caller", opening.Version, version.Oldest)
}

// openSession opens the account and the session of h. evict is called if the memory budget closes that account.
func (h *channel) openSession(hello kv.Hello, evict func()) error {
	server := h.connection.server
	if server.backend.Service == nil {
		return kv.NewError(kv.CodeInvalidRequest, "the server at this address serves no client sessions")
	}
	hello.IsMultiplexed = h.isMultiplexed()
	var err error
	if h.policy, err = h.peer.identifyClient(&hello); err != nil {
		return err
	}
	h.isEtcdMigration = server.format == codec.V2 && replication.IsEtcdMigrationSession(&hello)
	if h.peer.isMigrationObserver {
		h.policy = h.peer.newMigrationPolicy()
	}
	backend, err := server.backend.Service.Open(hello)
	if err != nil {
		return kv.ConvertError(err)
	}
	h.account = server.openAccount(server.budgets.Clients, Peer{Address: hello.Address}, evict)
	h.session = newSession(h, backend, hello.Group == kv.GatewayGroup && h.clientVersion < version.Current)
	return nil
}

// newCallContext returns the context of a call, or of a batch of calls.
func (h *channel) newCallContext() (context.Context, context.CancelFunc) {
	if h.isEtcdMigration {
		return context.WithCancel(replication.EtcdMigrationContext)
	}
	return context.WithCancel(context.Background())
}

func (h *channel) closeAccount() {
	if h.account != nil {
		h.account.Close()
	}
	if h.replicationAccount != nil {
		h.replicationAccount.Close()
	}
}

// handleMessage returns an error if the message ends h.
func (h *channel) handleMessage(header mux.Header, body mux.Payload) error {
	switch header.Type {
	case mux.FrameRequest:
		if h.session != nil && h.session.recorder != nil {
			h.session.recorder.RecordRequest()
		}
		return h.startCall(header, body)
	case mux.FrameCancel:
		h.cancelCall(header.ID)
	case mux.FrameSession:
		return h.session.queueMessage(body)
	case mux.FrameCredit:
		return h.session.window.ApplyCredit(h.connection.server.format, body)
	case mux.FrameGrant:
		return h.handleGrant(header.ID)
	case mux.FrameClose:
		return errClosedByClient
	}
	return nil
}

var errClosedByClient = kv.NewError(kv.CodeUnavailable, "the client has closed the session")

// cancelWork cancels every call and refuses new ones. It reports whether it was the first to do so.
func (h *channel) cancelWork() bool {
	h.mutex.Lock()
	calls, wasEnding := h.calls.TakeCalls(), h.isEnding
	h.isEnding, h.offers = true, nil
	h.mutex.Unlock()
	for _, call := range calls {
		call.cancel()
		call.leaveBatch()
	}
	return !wasEnding
}

// abort ends h and tells the client the cause. Unless h is multiplexed, the transport closes within closeTimeout.
func (h *channel) abort(cause error) {
	if !h.cancelWork() {
		return
	}
	reason := *kv.ConvertError(cause)
	if errors.Is(cause, mux.ErrMalformed) {
		reason.Code = kv.CodeInvalidRequest
	}
	reason.Message = reason.Message[:min(len(reason.Message), maxCloseMessageBytes)]
	c := h.connection
	last := mux.EncodeMessage(c.server.format, mux.Header{Type: mux.FrameClose, Session: h.id}, &reason)
	if h.isMultiplexed() {
		c.multiplexer.closeChannel(h, last)
		return
	}
	last.Priority = true
	c.outbox.SendMessage(last)
	c.closeTimer.Reset(closeTimeout)
}
