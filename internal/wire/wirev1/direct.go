package wirev1

import (
	"bytes"
	"encoding/binary"
	"net"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

const (
	// connectStreamID is the only stream of a direct connection.
	connectStreamID = 1
	// settingSingleStream is from HTTP/2's experimental range, which other servers ignore.
	// It makes clientOpening differ from any other client's before that client waits for the server.
	settingSingleStream http2.SettingID = 0xf0c1
	// receiveWindowBytes can be large, because the multiplexer reads all the time and has its own limits.
	receiveWindowBytes = 256 << 20
	windowUpdateBytes  = 4 << 20

	// The sizes and defaults of HTTP/2 (RFC 9113) and gRPC.
	frameHeaderBytes   = 9
	maxDataBytes       = 16 << 10
	initialWindowBytes = 1<<16 - 1
	headerTableBytes   = 4096
	messageHeaderBytes = 5
)

// clientOpening and serverOpening are all that each side sends before its first message.
var (
	clientOpening = http2.ClientPreface + encodeOpening(
		[]http2.Setting{{ID: settingSingleStream, Val: 1}, {ID: http2.SettingEnablePush, Val: 0}},
		":method", "POST", ":scheme", "http", ":path", "/"+ServiceName+"/"+StreamName, ":authority", "cutover",
		"content-type", "application/grpc", "te", "trailers")
	serverOpening = encodeOpening(
		[]http2.Setting{{ID: http2.SettingMaxConcurrentStreams, Val: 1}},
		":status", "200", "content-type", "application/grpc")
)

// encodeOpening returns the SETTINGS, WINDOW_UPDATE and HEADERS frames. headers alternates names and values.
func encodeOpening(settings []http2.Setting, headers ...string) string {
	// Writes to a bytes.Buffer cannot fail.
	var block, frames bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for i := 0; i < len(headers); i += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: headers[i], Value: headers[i+1]})
	}
	framer := http2.NewFramer(&frames, nil)
	_ = framer.WriteSettings(append(settings,
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes})...)
	_ = framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	_ = framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: connectStreamID, BlockFragment: block.Bytes(), EndHeaders: true,
	})
	return frames.String()
}

func appendFrameHeader(
	output []byte, length int, frameType http2.FrameType, flags http2.Flags, streamID uint32,
) []byte {
	output = append(output, byte(length>>16), byte(length>>8), byte(length), byte(frameType), byte(flags))
	return binary.BigEndian.AppendUint32(output, streamID)
}

// directTransport is either end of an HTTP/2 connection that has only the Connect stream. It has no
// goroutine of its own, where grpc-go has 3 to 5; journal/v1-session-stream.md has the measurements.
type directTransport struct {
	BatchParser
	directWriter
	reader directReader
}

// NewClientTransport returns the client's end of a Connect stream on conn.
func NewClientTransport(conn net.Conn) mux.Transport {
	return newDirectTransport(conn, socket.NewReader(conn), clientOpening)
}

// newDirectTransport takes over the state of source, so that a read touches one allocation fewer.
func newDirectTransport(conn net.Conn, source *socket.Reader, opening string) *directTransport {
	t := &directTransport{}
	t.initialize(conn, opening)
	t.reader = directReader{source: *source, writer: &t.directWriter, initialWindow: initialWindowBytes}
	return t
}

func (t *directTransport) ReadFrame() (mux.Frame, error) {
	return t.ParseNextFrame(t.reader.readMessage)
}

func (t *directTransport) AppendFrame(batch []byte, frame mux.Frame) []byte {
	return AppendFrame(batch, frame)
}

func (t *directTransport) ParkRead(resume func()) bool {
	if len(t.unread) > 0 || len(t.reader.data) > 0 || t.reader.ended {
		return false
	}
	// An empty slice would keep its pooled buffer in memory.
	t.unread, t.reader.data = nil, nil
	t.reader.releaseJoined()
	return t.reader.source.ParkRead(resume)
}

// ObservePartialReads implements mux.PartialReadSource.
func (t *directTransport) ObservePartialReads(observe func()) {
	t.reader.source.OnPartialRead = observe
}

// NewServerTransport returns nil unless the connection starts with clientOpening.
func NewServerTransport(conn net.Conn, reader *socket.Reader) (mux.Transport, error) {
	if isDirect, err := reader.HasPrefix(clientOpening); !isDirect {
		return nil, err
	}
	reader.Discard(len(http2.ClientPreface))
	return newDirectTransport(conn, reader, serverOpening), nil
}
