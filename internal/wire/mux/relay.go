package mux

import (
	"encoding/binary"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

// A gateway relays the messages of a session without decoding them. See journal/gateway-relay.md.

// MethodDeferrable is the Method of a FrameSession that a gateway may hold until it next writes to the client.
const MethodDeferrable Method = 1

// offerBytes is the size of the payload of FrameOffer.
const offerBytes = 4

// NewRelayedMessage returns a message whose payload is body, without a copy.
func NewRelayedMessage(header Header, body *Payload) Message {
	return Message{Header: header, relayed: body}
}

// NewOffer returns the FrameOffer of offered. It has no priority, so that it follows the session's previous update.
func NewOffer(offered Message) Message {
	payload := binary.LittleEndian.AppendUint32(nil, uint32(offered.GetSize()))
	return NewRelayedMessage(Header{Type: FrameOffer, Session: offered.Session, ID: offered.ID},
		&Payload{lastBlock: payload})
}

// ParseOffer returns the size that the payload of a FrameOffer announces.
func ParseOffer(body Payload) (size int, _ error) {
	if body.GetSize() != offerBytes {
		return 0, NewMalformedError("an offer has %d bytes; expected %d", body.GetSize(), offerBytes)
	}
	return int(binary.LittleEndian.Uint32(body.JoinBlocks())), nil
}

// OpenRelayedSession is OpenSession for a caller that relays the session's messages, in GetOutbox and from handler.
// It only queues the FrameOpen. The caller must answer each FrameOffer, and ends the session with a FrameClose.
func (m *Multiplexer) OpenRelayedSession(
	hello *kv.Hello, clientVersion version.Number, handler SessionHandler,
) (id SessionID, _ error) {
	opening := &Opening{Hello: hello, Version: clientVersion, IsRelayed: true}
	err := m.openSession(opening, handler, func(assigned SessionID) { id = assigned })
	return id, err
}

// GetOutbox returns the connection's Outbox, for the messages of relayed sessions.
func (m *Multiplexer) GetOutbox() *Outbox { return &m.connection.outbox }

// RequestClass tells a gateway, which decodes no request, in which of its queues one waits.
// It takes the high bits of MethodDo in a client's FrameRequest.
type RequestClass uint8

// The classes.
const (
	ClassRead          RequestClass = 0
	ClassWrite         RequestClass = 0x40
	ClassMonotonicRead RequestClass = 0x80
)

// addClass returns m with the class of request.
func (m Method) addClass(request any) Method {
	switch typed, _ := request.(*kv.Request); {
	case m != MethodDo || typed == nil:
	case typed.IsWrite():
		return m | Method(ClassWrite)
	case typed.Monotonic:
		return m | Method(ClassMonotonicRead)
	}
	return m
}

// SplitClass reverses addClass. It leaves any other value as it is.
func (m Method) SplitClass() (Method, RequestClass) {
	if class := RequestClass(m ^ MethodDo); class == ClassWrite || class == ClassMonotonicRead {
		return MethodDo, class
	}
	return m, ClassRead
}
