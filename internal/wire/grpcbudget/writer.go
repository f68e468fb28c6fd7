package grpcbudget

import (
	"bytes"
	"encoding/binary"
	"io"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	resetFrameBytes  = frameHeaderBytes + 4
	// MaxStreamCount bounds the calls and streams of one connection. A client queues further ones.
	MaxStreamCount = 1 << 16
)

// frameWriter passes on the HTTP/2 frames of a server, which grpc-go writes from one goroutine at a time.
//
// It drops RST_STREAM frames with the code CANCEL, which grpc-go sends only at a call's deadline. A clientv3
// that has not reached its own deadline would send the call again, even a write that has taken effect.
type frameWriter struct {
	output io.Writer
	// closeStream, if set, gets each stream that the server ends or resets.
	closeStream func(id uint32)
	// unsent is an incomplete frame header or RST_STREAM frame.
	unsent []byte
	// payloadBytes is what remains of the frame in progress.
	payloadBytes int
}

func (w *frameWriter) Write(data []byte) (int, error) {
	if err := w.writeFrames(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (w *frameWriter) writeFrames(data []byte) error {
	if w.unsent != nil {
		data, w.unsent = append(w.unsent, data...), nil
	}
	offset := w.payloadBytes
	for offset+frameHeaderBytes <= len(data) {
		frame := data[offset:]
		header := parseFrameHeader(frame)
		kind, flags := header.Type, header.Flags
		if kind == http2.FrameRSTStream && len(frame) < resetFrameBytes {
			break
		}
		if w.closeStream != nil && (kind == http2.FrameRSTStream || kind == http2.FrameHeaders && flags.Has(http2.FlagHeadersEndStream)) {
			w.closeStream(header.StreamID)
		}
		if kind == http2.FrameRSTStream && http2.ErrCode(binary.BigEndian.Uint32(frame[frameHeaderBytes:])) == http2.ErrCodeCancel {
			if err := w.writeOutput(data[:offset]); err != nil {
				return err
			}
			data, offset = frame[resetFrameBytes:], 0
			continue
		}
		offset += frameHeaderBytes + int(header.Length)
	}
	if offset < len(data) {
		data, w.unsent = data[:offset], bytes.Clone(data[offset:])
	}
	w.payloadBytes = offset - len(data)
	return w.writeOutput(data)
}

func (w *frameWriter) writeOutput(data []byte) (err error) {
	if len(data) > 0 {
		_, err = w.output.Write(data)
	}
	return err
}
