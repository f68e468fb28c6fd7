package wirev1

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// maxHeaderBytes bounds the headers and trailers of the stream together.
const maxHeaderBytes = 16 << 10

// directReader extracts the gRPC messages of the Connect stream, and answers the other HTTP/2 frames.
type directReader struct {
	source socket.Reader
	writer *directWriter
	// data is the unread part of the last DATA frame.
	data []byte
	// joined comes from bufferPool, and holds a message that spans DATA frames.
	joined *[]byte
	// headerBlocks is decoded only when the stream ends, so that no connection keeps an HPACK table.
	headerBlocks        []byte
	initialWindow       int64
	unacknowledgedBytes uint32
	streamEnding, ended bool
}

// readMessage returns the next message, which is valid until its next call.
func (r *directReader) readMessage() ([]byte, error) {
	header, err := r.readStream(messageHeaderBytes)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if header[0] != 0 || size > MaxMessageBytes {
		return nil, mux.NewMalformedError("gRPC message has flags %d and %d bytes; expected 0 and at most %d",
			header[0], size, MaxMessageBytes)
	}
	return r.readStream(int(size))
}

// readStream returns the next count bytes of the stream, which are valid until its next call.
func (r *directReader) readStream(count int) ([]byte, error) {
	r.releaseJoined()
	for {
		if r.joined == nil && len(r.data) >= count {
			result := r.data[:count]
			r.data = r.data[count:]
			return result, nil
		}
		if len(r.data) > 0 {
			if r.joined == nil {
				r.joined = bufferPool.Get().(*[]byte)
				*r.joined = (*r.joined)[:0]
			}
			size := min(len(r.data), count-len(*r.joined))
			*r.joined, r.data = append(*r.joined, r.data[:size]...), r.data[size:]
			if len(*r.joined) == count {
				return *r.joined, nil
			}
		}
		if err := r.readHTTP2Frame(); err != nil {
			return nil, err
		}
	}
}

func (r *directReader) releaseJoined() {
	if r.joined != nil {
		bufferPool.Put(r.joined)
		r.joined = nil
	}
}

func (r *directReader) readHTTP2Frame() error {
	if r.ended {
		return r.decodeStatus()
	}
	header, err := r.source.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	length := int(binary.BigEndian.Uint32(header) >> 8)
	if length > maxDataBytes {
		return mux.NewMalformedError("HTTP/2 frame has %d bytes; expected at most %d", length, maxDataBytes)
	}
	frame, err := r.source.Peek(frameHeaderBytes + length)
	if err != nil {
		return err
	}
	r.source.Discard(len(frame))
	// Our peers send DATA without flags, which is the only frequent frame.
	if http2.FrameType(frame[3]) == http2.FrameData && frame[4] == 0 &&
		binary.BigEndian.Uint32(frame[5:]) == connectStreamID {
		return r.acceptData(frame[frameHeaderBytes:], length)
	}
	if http2.FrameType(frame[3]) == http2.FrameContinuation {
		return r.acceptHeaders(frame[frameHeaderBytes:], http2.Flags(frame[4]).Has(http2.FlagContinuationEndHeaders))
	}
	parsed, err := http2.NewFramer(nil, bytes.NewReader(frame)).ReadFrame()
	if err != nil {
		return mux.NewMalformedError("HTTP/2 frame: %v", err)
	}
	return r.handleHTTP2Frame(parsed)
}

func (r *directReader) handleHTTP2Frame(parsed http2.Frame) error {
	header := parsed.Header()
	if header.StreamID > connectStreamID {
		return mux.NewMalformedError("HTTP/2 frame is for stream %d; expected only stream %d", header.StreamID,
			connectStreamID)
	}
	switch frame := parsed.(type) {
	case *http2.DataFrame:
		r.ended = frame.StreamEnded()
		return r.acceptData(frame.Data(), int(header.Length))
	case *http2.HeadersFrame:
		r.streamEnding = frame.StreamEnded()
		return r.acceptHeaders(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.SettingsFrame:
		return r.applySettings(frame)
	case *http2.WindowUpdateFrame:
		if header.StreamID == 0 {
			r.writer.growWindows(int64(frame.Increment), 0)
		} else {
			r.writer.growWindows(0, int64(frame.Increment))
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return r.writer.queueControl(http2.FramePing, http2.FlagPingAck, 0, frame.Data[:])
		}
	case *http2.RSTStreamFrame:
		return fmt.Errorf("the peer reset the stream with %s", frame.ErrCode)
	case *http2.GoAwayFrame:
		return fmt.Errorf("the peer sent GOAWAY with %s: %q", frame.ErrCode, frame.DebugData())
	}
	return nil
}

// acceptData takes the data of a DATA frame, whose length includes any padding.
func (r *directReader) acceptData(data []byte, length int) error {
	r.data = data
	r.unacknowledgedBytes += uint32(length)
	if r.unacknowledgedBytes < windowUpdateBytes {
		return nil
	}
	increment := binary.BigEndian.AppendUint32(nil, r.unacknowledgedBytes)
	r.unacknowledgedBytes = 0
	return errors.Join(
		r.writer.queueControl(http2.FrameWindowUpdate, 0, 0, increment),
		r.writer.queueControl(http2.FrameWindowUpdate, 0, connectStreamID, increment))
}

func (r *directReader) acceptHeaders(fragment []byte, isLast bool) error {
	r.headerBlocks = append(r.headerBlocks, fragment...)
	if len(r.headerBlocks) > maxHeaderBytes {
		return mux.NewMalformedError("HTTP/2 headers exceed %d bytes", maxHeaderBytes)
	}
	r.ended = r.streamEnding && isLast
	return nil
}

func (r *directReader) applySettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	if size, found := frame.Value(http2.SettingInitialWindowSize); found {
		r.writer.growWindows(0, int64(size)-r.initialWindow)
		r.initialWindow = int64(size)
	}
	return r.writer.queueControl(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
}

// decodeStatus returns why the peer ended the stream. The status of a v2 server,
// or of a gRPC server without our service, gives kv.CodeIncompatible.
func (r *directReader) decodeStatus() error {
	fields, err := hpack.NewDecoder(headerTableBytes, nil).DecodeFull(r.headerBlocks)
	if err != nil {
		return mux.NewMalformedError("HTTP/2 headers: %v", err)
	}
	values := map[string]string{}
	for _, field := range fields {
		values[field.Name] = field.Value
	}
	code, err := strconv.ParseUint(values["grpc-status"], 10, 32)
	if err != nil {
		return io.EOF
	}
	// An invalid escape leaves the message empty.
	message, _ := url.PathUnescape(values["grpc-message"])
	switch codes.Code(code) {
	case codes.FailedPrecondition:
		return kv.NewError(kv.CodeIncompatible, "%s", message)
	case codes.Unimplemented:
		return kv.NewError(kv.CodeIncompatible, "the gRPC server does not speak protocol v1: %s", message)
	}
	return fmt.Errorf("the stream ended with gRPC status %s: %s", codes.Code(code), message)
}
