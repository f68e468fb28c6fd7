package wirev2

import (
	"bytes"
	"errors"
	"testing"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

var exampleFrame = mux.Frame{
	Header: mux.Header{Type: mux.FrameRequest, Method: mux.MethodRenew, ID: 300}, Remaining: 5, Payload: []byte("ab"),
}

func TestFrameEncodingIsStable(t *testing.T) {
	if actual, expected := appendFrame(nil, exampleFrame),
		"\x07\x00\x04\x02\xac\x02\x05ab"; string(actual) != expected {
		t.Fatalf("encoding is %q; expected %q", actual, expected)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, exampleFrame), mux.Frame{}))
	f.Fuzz(func(t *testing.T, input []byte) {
		for reader := socket.NewReader(bytes.NewReader(input)); ; {
			frame, err := readFrame(reader)
			if err != nil {
				return
			}
			again, err := readFrame(socket.NewReader(bytes.NewReader(appendFrame(nil, frame))))
			if err != nil || again.Header != frame.Header || again.Remaining != frame.Remaining ||
				!bytes.Equal(again.Payload, frame.Payload) {
				t.Fatalf("%+v came back as %+v with error %v", frame, again, err)
			}
		}
	})
}

func TestSessionFollowsTheMethod(t *testing.T) {
	frame := exampleFrame
	frame.Session = 0x0102
	if actual, expected := appendFrame(nil, frame),
		"\x0b\x00\x84\x02\x02\x01\x00\x00\xac\x02\x05ab"; string(actual) != expected {
		t.Fatalf("encoding is %q; expected %q", actual, expected)
	}
	if _, err := parseFrame([]byte("\x84\x02\x02\x01")); !errors.Is(err, mux.ErrMalformed) {
		t.Errorf("a truncated session field gave %v; expected ErrMalformed", err)
	}
}
