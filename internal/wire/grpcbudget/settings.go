package grpcbudget

import (
	"io"
	"sync"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	// MaxStreamCount bounds the calls and streams of one connection. A client queues further ones.
	MaxStreamCount = 1 << 16
)

// settingsWriter passes on the HTTP/2 frames of a server, and inserts SETTINGS frames between them.
// grpc-go offers no way to change a setting, and ignores the client's acknowledgement.
type settingsWriter struct {
	output io.Writer

	mutex sync.Mutex
	// header holds the first headerBytes of a frame, or else payloadBytes of one remain.
	header                    [frameHeaderBytes]byte
	headerBytes, payloadBytes int
	// isInHeaderBlock is true while only a CONTINUATION frame may follow.
	isInHeaderBlock bool
	// pendingLimit is the limit that has yet to be sent, or 0.
	pendingLimit uint32
}

func (w *settingsWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count, err := w.output.Write(data)
	if w.trackFrames(data[:count]); err == nil {
		err = w.flushLimit()
	}
	return count, err
}

// setStreamLimit sends limit now, or once the frame in progress is complete.
func (w *settingsWriter) setStreamLimit(limit int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingLimit = uint32(min(limit, MaxStreamCount))
	_ = w.flushLimit() // grpc-go's next read or write finds a broken connection.
}

func (w *settingsWriter) flushLimit() error {
	if w.pendingLimit == 0 || w.headerBytes > 0 || w.payloadBytes > 0 || w.isInHeaderBlock {
		return nil
	}
	setting := http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: w.pendingLimit}
	w.pendingLimit = 0
	return http2.NewFramer(w.output, nil).WriteSettings(setting)
}

func (w *settingsWriter) trackFrames(data []byte) {
	for len(data) > 0 {
		skipped := min(w.payloadBytes, len(data))
		copied := copy(w.header[w.headerBytes:], data[skipped:])
		w.payloadBytes, w.headerBytes, data = w.payloadBytes-skipped, w.headerBytes+copied, data[skipped+copied:]
		if w.headerBytes == frameHeaderBytes {
			kind, flags := http2.FrameType(w.header[3]), http2.Flags(w.header[4])
			w.isInHeaderBlock = (kind == http2.FrameHeaders || kind == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
			w.headerBytes, w.payloadBytes = 0, int(w.header[0])<<16|int(w.header[1])<<8|int(w.header[2])
		}
	}
}
