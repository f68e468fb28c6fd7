package grpcbudget

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	resetFrameBytes  = frameHeaderBytes + 4
	// MaxStreamCount bounds the calls and streams of one connection. A client queues further ones.
	MaxStreamCount = 1 << 16
	// maxUnacknowledgedCount bounds the SETTINGS frames in transit. Node.js closes a connection on which it owes 1,000 acknowledgements.
	maxUnacknowledgedCount = 8
)

// settingsWriter passes on the HTTP/2 frames of a server, and inserts SETTINGS frames between them.
// grpc-go offers no way to change a setting, and ignores the client's acknowledgement.
//
// It drops RST_STREAM frames with the code CANCEL, which grpc-go sends only at a call's deadline. A clientv3
// that has not reached its own deadline would send the call again, even a write that has taken effect.
type settingsWriter struct {
	output io.Writer
	// closeStream, if set, gets each stream that the server ends or resets.
	closeStream func(id uint32)
	// unacknowledgedCount includes the SETTINGS frame of grpc-go.
	unacknowledgedCount atomic.Int64
	// isFlushScheduled is true while a goroutine of recordAcknowledgement waits for mutex.
	isFlushScheduled atomic.Bool

	mutex sync.Mutex
	// unsent is an incomplete frame header or RST_STREAM frame.
	unsent []byte
	// payloadBytes is what remains of the frame in progress.
	payloadBytes int
	// isInHeaderBlock is true while only a CONTINUATION frame may follow.
	isInHeaderBlock bool
	// pendingLimit is the limit that has yet to be sent, or 0.
	pendingLimit uint32
}

func (w *settingsWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.writeFrames(data); err != nil {
		return 0, err
	}
	return len(data), w.flushLimit()
}

func (w *settingsWriter) writeFrames(data []byte) error {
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
		if kind == http2.FrameSettings && !flags.Has(http2.FlagSettingsAck) {
			w.unacknowledgedCount.Add(1)
		}
		w.isInHeaderBlock = (kind == http2.FrameHeaders || kind == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
		offset += frameHeaderBytes + int(header.Length)
	}
	if offset < len(data) {
		data, w.unsent = data[:offset], bytes.Clone(data[offset:])
	}
	w.payloadBytes = offset - len(data)
	return w.writeOutput(data)
}

func (w *settingsWriter) writeOutput(data []byte) (err error) {
	if len(data) > 0 {
		_, err = w.output.Write(data)
	}
	return err
}

// setStreamLimit sends limit now, or once the frame in progress is complete and the client has acknowledged enough earlier ones.
func (w *settingsWriter) setStreamLimit(limit int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingLimit = uint32(min(limit, MaxStreamCount))
	_ = w.flushLimit() // grpc-go's next read or write finds a broken connection.
}

// recordAcknowledgement does not wait for mutex, because a blocked write must not stop the connection's reader.
func (w *settingsWriter) recordAcknowledgement() {
	if w.unacknowledgedCount.Add(-1) != maxUnacknowledgedCount-1 || w.isFlushScheduled.Swap(true) {
		return
	}
	go func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isFlushScheduled.Store(false)
		_ = w.flushLimit() // grpc-go's next read or write finds a broken connection.
	}()
}

func (w *settingsWriter) flushLimit() error {
	if w.pendingLimit == 0 || w.payloadBytes > 0 || w.isInHeaderBlock || w.unacknowledgedCount.Load() >= maxUnacknowledgedCount {
		return nil
	}
	setting := http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: w.pendingLimit}
	w.pendingLimit = 0
	w.unacknowledgedCount.Add(1)
	return http2.NewFramer(w.output, nil).WriteSettings(setting)
}
