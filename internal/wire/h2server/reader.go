package h2server

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network/socket"
)

const (
	prefaceTimeout = 10 * time.Second
	// maxHeaderListBytes is grpc-go's limit.
	maxHeaderListBytes = 16 << 20
	// maxControlBytes bounds the acknowledgements and resets that a client leaves unread.
	maxControlBytes = 2 << 20
	// These are etcd's: a client may ping each minPingInterval, and only while it has a stream.
	minPingInterval   = 5 * time.Second
	maxEarlyPingCount = 2
)

var errTooManyPings = errors.New("too_many_pings")

// reader is the state of the goroutine that reads a connection.
type reader struct {
	*Connection
	input   *socket.Reader
	decoder *hpack.Decoder
	// ungrantedBytes is the part of the connection's window that the client has used.
	ungrantedBytes uint32
	// burstBytes is what the frames have carried or granted since the input was last empty, up to maxFrameBytes.
	burstBytes     uint32
	lastPingAt     time.Time
	earlyPingCount int

	// These describe the header block in progress. chargedBytes is 0 unless it spans several frames.
	fields                                  []hpack.HeaderField
	fieldBytes, fragmentBytes, chargedBytes int64
	endsStream                              bool
}

func newReader(c *Connection) *reader {
	r := &reader{Connection: c, input: socket.NewReader(c.conn)}
	r.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) {
		r.fields, r.fieldBytes = append(r.fields, field), r.fieldBytes+int64(field.Size())
	})
	r.decoder.SetMaxStringLength(maxHeaderListBytes)
	return r
}

// Read serves the framer. One system call gets a whole burst of frames.
func (r *reader) Read(buffer []byte) (int, error) {
	data, err := r.input.Peek(len(buffer))
	r.input.Discard(len(data))
	return copy(buffer, data), err
}

// readFrames returns the content of the GOAWAY that the client deserves, or ErrCodeNo if the connection has just ended.
func (r *reader) readFrames() (code http2.ErrCode, reason string) {
	_ = r.conn.SetReadDeadline(time.Now().Add(prefaceTimeout))
	if hasPreface, _ := r.input.HasPrefix(http2.ClientPreface); !hasPreface {
		return http2.ErrCodeNo, ""
	}
	r.input.Discard(len(http2.ClientPreface))
	_ = r.conn.SetReadDeadline(time.Time{})
	defer r.chargeHeaderBlock(0)
	framer := http2.NewFramer(io.Discard, r)
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.SetReuseFrames()
	for {
		frame, err := framer.ReadFrame()
		if err == nil {
			err = r.handleFrame(frame)
		}
		if err == nil {
			r.delayRead(frame)
			continue
		}
		// A stream error of the framer can leave a header block undecoded, so it ends the connection too.
		if streamErr, isStreamErr := errors.AsType[http2.StreamError](err); isStreamErr {
			return streamErr.Code, ""
		}
		switch violation, isViolation := errors.AsType[http2.ConnectionError](err); {
		case isViolation:
			return http2.ErrCode(violation), ""
		case errors.Is(err, errTooManyPings):
			return http2.ErrCodeEnhanceYourCalm, err.Error()
		case errors.Is(err, http2.ErrFrameTooLarge):
			return http2.ErrCodeFrameSize, ""
		}
		return http2.ErrCodeNo, ""
	}
}

// delayRead follows each frame. It does not slow an upload, or a download that waits for its window.
func (r *reader) delayRead(frame http2.Frame) {
	r.burstBytes += frame.Header().Length
	if update, isUpdate := frame.(*http2.WindowUpdateFrame); isUpdate {
		r.burstBytes += min(update.Increment, maxFrameBytes)
	}
	r.burstBytes = min(r.burstBytes, maxFrameBytes)
	if len(r.input.GetBuffered()) > 0 {
		return
	}
	if r.burstBytes < maxFrameBytes && r.GetReadDelay != nil {
		time.Sleep(r.GetReadDelay())
	}
	r.burstBytes = 0
}

func (r *reader) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		r.endsStream = frame.StreamEnded()
		return r.handleHeaderFragment(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.handleHeaderFragment(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		return r.handleData(frame.StreamID, frame.Data(), frame.Length, frame.StreamEnded())
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case *http2.PingFrame:
		if frame.IsAck() && frame.Data == goAwayPing {
			r.beginDrain()
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch frame := frame.(type) {
	case *http2.RSTStreamFrame:
		if stream := r.streams[frame.StreamID]; stream != nil {
			stream.close()
		}
		return r.checkNotIdle(frame.StreamID)
	case *http2.WindowUpdateFrame:
		return r.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return r.handleSettings(frame)
	case *http2.PingFrame:
		return r.handlePing(frame)
	}
	return nil
}

func (r *reader) handleHeaderFragment(id uint32, fragment []byte, isLast bool) error {
	_, err := r.decoder.Write(fragment)
	if err == nil && isLast {
		err = r.decoder.Close()
	}
	r.fragmentBytes += int64(len(fragment))
	switch {
	case err != nil:
		return http2.ConnectionError(http2.ErrCodeCompression)
	case max(r.fieldBytes, r.fragmentBytes) > maxHeaderListBytes:
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	case !isLast:
		r.account.RecordProgress(len(fragment))
		r.chargeHeaderBlock(r.fieldBytes + r.fragmentBytes)
		return nil
	}
	r.chargeHeaderBlock(0)
	stream := newStream(r.Connection, id, slices.Clone(r.fields), r.fieldBytes)
	clear(r.fields)
	r.fields = r.fields[:0]
	if r.fieldBytes > ordinaryHeaderBytes {
		r.fields = nil
	}
	r.fieldBytes, r.fragmentBytes = 0, 0
	// Only this goroutine writes lastStreamID.
	if id <= r.lastStreamID {
		return r.handleTrailer(id, stream.Fields)
	}
	stream.isInputEnded, stream.observer = r.endsStream, r.newObserver(stream)
	isOpen, err := r.openStream(stream)
	if isOpen {
		stream.observer.HandleInput(nil, r.endsStream)
	}
	return err
}

// handleTrailer applies a header block for a stream that is not new. No service reads its fields.
func (r *reader) handleTrailer(id uint32, fields []hpack.HeaderField) error {
	if r.endsStream && !slices.ContainsFunc(fields, isMalformedField) {
		return r.handleData(id, nil, 0, true)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch stream := r.streams[id]; {
	case stream != nil && stream.isInputEnded:
		stream.reset(http2.ErrCodeStreamClosed)
	case stream != nil:
		stream.reset(http2.ErrCodeProtocol)
	case len(fields) > 0 && fields[0].IsPseudo():
		// The client has begun a request with an ID that is not above the last one.
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return r.checkControlSize()
}

func (r *reader) chargeHeaderBlock(size int64) {
	r.account.Charge(budget.Requests, size-r.chargedBytes)
	if size > 0 && r.chargedBytes == 0 {
		r.account.BeginTransfer()
	} else if size == 0 && r.chargedBytes > 0 {
		r.account.EndTransfer()
	}
	r.chargedBytes = size
}

func (r *reader) openStream(stream *Stream) (isOpen bool, err error) {
	bodyLength, isValid := parseHeader(stream.Fields)
	stream.remainingBodyBytes = bodyLength
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case stream.id%2 == 0:
		return false, http2.ConnectionError(http2.ErrCodeProtocol)
	case r.state == stateDraining:
		return false, nil
	}
	r.lastStreamID = stream.id
	if !isValid || stream.isInputEnded && bodyLength > 0 {
		_ = r.queueControl().WriteRSTStream(stream.id, http2.ErrCodeProtocol)
		return false, r.checkControlSize()
	}
	if len(r.streams) >= MaxStreamCount {
		_ = r.queueControl().WriteRSTStream(stream.id, http2.ErrCodeRefusedStream)
		return false, r.checkControlSize()
	}
	r.streams[stream.id], stream.sendWindow = stream, r.initialSendWindow
	r.account.Charge(budget.Requests, stream.stateBytes)
	return true, r.checkControlSize()
}

// handleData applies a frame of frameBytes, which includes its padding.
func (r *reader) handleData(id uint32, data []byte, frameBytes uint32, isEnd bool) error {
	r.mutex.Lock()
	r.ungrantedBytes += frameBytes
	if r.ungrantedBytes >= connectionWindowBytes/4 {
		_ = r.queueControl().WriteWindowUpdate(0, r.ungrantedBytes)
		r.ungrantedBytes = 0
	}
	stream := r.streams[id]
	isAccepted := stream != nil && stream.addInput(data, int(frameBytes), isEnd)
	err := cmp.Or(r.checkNotIdle(id), r.checkControlSize())
	r.mutex.Unlock()
	if isAccepted {
		stream.observer.HandleInput(data, isEnd)
	}
	return err
}

// The remaining methods need r.mutex.

// checkNotIdle fails if the client has never opened stream id. A draining connection does not record the new ones.
func (r *reader) checkNotIdle(id uint32) error {
	if id > r.lastStreamID && r.state != stateDraining {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (r *reader) checkControlSize() error {
	if r.control.Len() > maxControlBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	return nil
}

func (r *reader) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if r.sendWindow <= 0 {
			r.wakeWriter()
		}
		r.sendWindow += int64(frame.Increment)
		if r.sendWindow > maxWindowBytes {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream := r.streams[frame.StreamID]; stream != nil {
		stream.growSendWindow(int64(frame.Increment))
	}
	return r.checkNotIdle(frame.StreamID)
}

func (r *reader) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	previousWindow := r.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			r.initialSendWindow = int64(setting.Val)
		case http2.SettingHeaderTableSize:
			r.encoder.SetMaxDynamicTableSize(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	if change := r.initialSendWindow - previousWindow; change != 0 {
		for _, stream := range r.streams {
			stream.growSendWindow(change)
		}
	}
	_ = r.queueControl().WriteSettingsAck()
	return r.checkControlSize()
}

func (r *reader) handlePing(frame *http2.PingFrame) error {
	if frame.IsAck() {
		return nil
	}
	_ = r.queueControl().WritePing(true, frame.Data)
	now := time.Now()
	switch {
	case r.hasSentSincePing:
		// Clients ping after a response to measure the bandwidth.
		r.earlyPingCount = 0
	case len(r.streams) == 0 || now.Sub(r.lastPingAt) < minPingInterval:
		r.earlyPingCount++
	}
	r.lastPingAt, r.hasSentSincePing = now, false
	if r.earlyPingCount > maxEarlyPingCount {
		return errTooManyPings
	}
	return r.checkControlSize()
}
