// Package mux multiplexes calls and one session over a connection. It holds the
// logic that both protocol versions share; a Transport supplies the byte format.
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
	// FrameOpen is the client's first message: opening.
	FrameOpen FrameType = iota + 1
	// FrameAccept answers FrameOpen: acceptance.
	FrameAccept
	// FrameClose is the server's last message: kv.Error.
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
	// FramePong answers FramePing, or with a call's ID reports that its request is still arriving: none.
	FramePong
	// FrameMarker is echoed by the server as soon as it arrives; see uploadWindow: none.
	FrameMarker
)

// CallID identifies a call on a connection. It is 0 in messages that belong to no call.
type CallID uint64

// Header identifies a message. All its fragments carry the same one.
type Header struct {
	Type FrameType
	// Method is set in FrameRequest, FrameReply and FrameError.
	Method Method
	ID     CallID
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
	// maxControlBytes limits FrameOpen, FrameAccept, FrameClose and FrameCredit.
	maxControlBytes = 4 << 10
	// maxSessionMessageBytes limits a kv.SessionMessage.
	maxSessionMessageBytes = 16 << 20
	// maxReplyBytes limits a reply or a kv.Update.
	maxReplyBytes = 1<<31 - 1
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
	// Close unblocks Write and ReadFrame, and resumes a parked reader. It may be called more than once, from any goroutine.
	Close()
}

// opening is the payload of FrameOpen.
type opening struct {
	// Hello is nil on a connection for replication calls.
	Hello *kv.Hello `field:"1"`
	// Version is that of the client's build.
	Version version.Number `field:"2"`
}

// acceptance is the payload of FrameAccept.
type acceptance struct {
	// Version is that of the server's build.
	Version version.Number `field:"1"`
	// EchoesMarkers is true if the server accepts FrameMarker.
	EchoesMarkers bool `field:"2"`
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

func newTooLargeError(name string, size, limit uint64) *kv.Error {
	return kv.NewError(kv.CodeRequestTooLarge, "%s of %d bytes exceeds the limit of %d bytes", name, size, limit)
}
