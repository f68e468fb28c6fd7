// Package mux multiplexes calls and sessions over a connection. It holds the dialing side, and what that shares
// with package muxserver. Both protocol versions use it; a Transport supplies the byte format.
//
// The read loop of a connection never blocks on anything but the transport, so a
// cancellation or a priority call always gets through. Senders apply the
// backpressure, and receivers close a connection whose peer exceeds a limit.
package mux

import (
	"errors"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

// FrameType says what a message is. The values are part of the wire formats.
type FrameType uint8

// The frame types. The comments name the payloads.
const (
	// FrameOpen is the client's first message on a connection or a multiplexed session: Opening.
	FrameOpen FrameType = iota + 1
	// FrameAccept answers the connection's FrameOpen: Acceptance.
	FrameAccept
	// FrameClose is the server's last message on a connection or a multiplexed session: kv.Error.
	// A client sends it without a payload to end a multiplexed session.
	FrameClose
	// FrameRequest starts a call: the method's request.
	FrameRequest
	// FrameReply ends a call: the method's response.
	FrameReply
	// FrameError ends a call: kv.Error.
	FrameError
	// FrameCancel cancels a call, which the server still ends: none.
	FrameCancel
	// FrameSession is a kv.SessionMessage from the client or a kv.Update from the server.
	FrameSession
	// FrameCredit reports consumed FrameSession messages: credit.
	FrameCredit
	// FramePing asks the server for a FramePong: none.
	FramePing
	// FramePong answers FramePing, or with a call's ID or SessionMessageID reports that an upload is arriving: none.
	FramePong
	// FrameMarker is echoed by the server as soon as it arrives; see uploadWindow: none.
	FrameMarker
	// FrameState is a gateway's heartbeat: none, or a GatewayState that has changed. A client's is empty, and requests
	// the state.
	FrameState
	// FrameOffer announces a relayed session's reply, or with call 0 its update, of more than one frame:
	// the size as a little-endian uint32.
	FrameOffer
	// FrameGrant lets the offered message follow: none.
	FrameGrant
)

// CallID identifies a call on a connection. It is 0 in messages that belong to no call.
type CallID uint64

// SessionMessageID stands for a FrameSession in a FramePong. Every release takes any ID but 0 as an upload's progress.
const SessionMessageID CallID = 1

// SessionID identifies a session of a multiplexed connection. The client reuses none before the server's FrameClose.
// It is 0 in the connection's own messages, and in all messages of any other connection.
type SessionID uint32

// MaxSessionCount bounds the sessions of a connection, each from its FrameOpen until the server's FrameClose.
const MaxSessionCount = 1 << 16

// Header identifies a message. All its fragments carry the same one.
type Header struct {
	Type FrameType
	// Method is set in FrameRequest, FrameReply and FrameError. Also see MethodDeferrable.
	Method  Method
	Session SessionID
	ID      CallID
}

// Frame is a whole message or one fragment of it.
type Frame struct {
	Header
	// Remaining is the number of payload bytes in the message's later fragments.
	Remaining uint64
	Payload   []byte
}

// MaxFragmentBytes is the largest Frame.Payload.
const MaxFragmentBytes = 32 << 10

// HandshakeTimeout bounds each step of a server's wait for a new client's FrameOpen.
// It exceeds the round trip of a link with 30 s of latency each way.
const HandshakeTimeout = 90 * time.Second

const (
	// maxOpenTransfers is the number of fragmented messages that may interleave.
	maxOpenTransfers = 8
	// MaxControlBytes limits FrameOpen, FrameAccept, FrameClose and FrameCredit.
	MaxControlBytes = 4 << 10
	// MaxSessionMessageBytes limits a kv.SessionMessage.
	MaxSessionMessageBytes = 16 << 20
	// MaxReplyBytes limits a reply or a kv.Update.
	MaxReplyBytes = 1<<31 - 1
)

// Transport carries frames in order. One goroutine reads and one writes at a time.
type Transport interface {
	// AppendFrame appends the encoding of frame to batch.
	AppendFrame(batch []byte, frame Frame) []byte
	// TryWrite writes as much of batch as it can without blocking, and returns that count.
	TryWrite(batch []byte) int
	// Write writes batch, or the part of one that TryWrite left. Neither retains batch.
	Write(batch []byte) error
	// ReadFrame returns the next frame. Its payload is valid until the next call.
	ReadFrame() (Frame, error)
	// ParkRead is that of socket.Parker, for ReadFrame. It invalidates the last payload.
	ParkRead(resume func()) bool
	// Close unblocks Write and ReadFrame, and resumes a parked reader. It may be called more than once, from any
	// goroutine.
	Close()
}

// Opening is the payload of FrameOpen.
type Opening struct {
	// Hello is nil on a connection for replication calls, and on a multiplexed one.
	Hello *kv.Hello `field:"1"`
	// Version is that of the client's build.
	Version version.Number `field:"2"`
	// IsMultiplexed asks for a connection that carries many sessions.
	IsMultiplexed bool `field:"44"`
	// IsToGateway, with IsMultiplexed, asks for one whose sessions each have a Target.
	IsToGateway bool    `field:"45"`
	Target      *Target `field:"46"`
	// IsRelayed marks a session whose messages a gateway passes on. It gets FrameOffer and MethodDeferrable.
	IsRelayed bool `field:"47"`
	// IsStandby, with IsToGateway, marks a connection that the client keeps for the failure of another, until its first
	// session.
	IsStandby bool `field:"48"`
}

// Acceptance is the payload of FrameAccept.
type Acceptance struct {
	// Version is that of the server's build.
	Version version.Number `field:"1"`
	// EchoesMarkers is always true. Without it, a client of release v0.2.0 sends no FrameMarker.
	EchoesMarkers bool `field:"2"`
	// IsMultiplexed confirms Opening.IsMultiplexed, which a server of release v0.2.0 ignores.
	IsMultiplexed bool `field:"44"`
	// Gateway confirms Opening.IsToGateway.
	Gateway *GatewayState `field:"45"`
}

// credit is the payload of FrameCredit.
type credit struct {
	Bytes int64 `field:"1"`
}

// ErrMalformed marks an error as the peer's violation of the protocol.
var ErrMalformed = errors.New("malformed frame")

// NewMalformedError returns an error that wraps ErrMalformed.
func NewMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
}

// CheckVersion is version.CheckPeer with kv.CodeIncompatible.
func CheckVersion(peer string, supported, required version.Number) error {
	if err := version.CheckPeer(peer, supported, required); err != nil {
		return kv.NewError(kv.CodeIncompatible, "%v", err)
	}
	return nil
}

func newTooLargeError(name string, size, limit uint64) *kv.Error {
	return kv.NewError(kv.CodeRequestTooLarge, "%s of %d bytes exceeds the limit of %d bytes", name, size, limit)
}
