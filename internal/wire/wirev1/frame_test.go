package wirev1

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

var exampleFrame = mux.Frame{
	Header: mux.Header{Type: mux.FrameRequest, Method: mux.MethodRenew, ID: 300}, Remaining: 5, Payload: []byte("ab"),
}

func TestBatchIsProtobuf(t *testing.T) {
	type frame struct {
		Type      uint32 `field:"1"`
		Method    uint32 `field:"2"`
		Call      uint64 `field:"3"`
		Remaining uint64 `field:"4"`
		Payload   []byte `field:"5"`
	}
	expected := codec.V1.Append(nil, &struct {
		Frames []frame `field:"1"`
	}{[]frame{{4, 2, 300, 5, []byte("ab")}}})
	if actual := AppendFrame(nil, exampleFrame); !bytes.Equal(actual, expected) {
		t.Fatalf("encoding is %q; expected %q", actual, expected)
	}
}

func TestGRPCServerWithoutOurServiceIsIncompatible(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := mux.Open(t.Context(), codec.V1, NewClientTransport(conn), "address", nil); !errors.Is(err,
		kv.ErrIncompatible) {
		t.Fatalf("error is %v; expected kv.ErrIncompatible", err)
	}
}

// recordedConnection reads recorded input and discards what is written.
type recordedConnection struct {
	net.Conn
	input io.Reader
}

func (c recordedConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c recordedConnection) Write(data []byte) (int, error) { return len(data), nil }

// encodeSplitStream returns a server's stream of exampleFrame in padded DATA frames of one byte, between pings.
func encodeSplitStream() []byte {
	output := bytes.NewBufferString(serverOpening)
	framer, batch := http2.NewFramer(output, nil), AppendFrame(nil, exampleFrame)
	for _, value := range append([]byte{0, 0, 0, 0, byte(len(batch))}, batch...) {
		_ = framer.WriteDataPadded(connectStreamID, false, []byte{value}, make([]byte, 3))
		_ = framer.WritePing(false, [8]byte{value})
	}
	return output.Bytes()
}

func isEqualFrame(a, b mux.Frame) bool {
	return a.Header == b.Header && a.Remaining == b.Remaining && bytes.Equal(a.Payload, b.Payload)
}

func TestMessageSpansPaddedFrames(t *testing.T) {
	frame, err := NewClientTransport(recordedConnection{input: bytes.NewReader(encodeSplitStream())}).ReadFrame()
	if err != nil || !isEqualFrame(frame, exampleFrame) {
		t.Fatalf("read %+v with error %v", frame, err)
	}
}

func requireRoundTrip(t *testing.T, frame mux.Frame) {
	if again, rest, err := parseFrame(AppendFrame(nil, frame)); err != nil || len(rest) > 0 ||
		!isEqualFrame(again, frame) {
		t.Fatalf("%+v came back as %+v with error %v", frame, again, err)
	}
}

func FuzzParseFrame(f *testing.F) {
	f.Add(AppendFrame(nil, exampleFrame))
	f.Fuzz(func(t *testing.T, input []byte) {
		if frame, _, err := parseFrame(input); err == nil {
			requireRoundTrip(t, frame)
		}
	})
}

func FuzzDirectTransport(f *testing.F) {
	f.Add(encodeSplitStream())
	f.Fuzz(func(t *testing.T, input []byte) {
		transport := NewClientTransport(recordedConnection{input: bytes.NewReader(input)})
		for frame, err := transport.ReadFrame(); err == nil; frame, err = transport.ReadFrame() {
			requireRoundTrip(t, frame)
		}
	})
}
