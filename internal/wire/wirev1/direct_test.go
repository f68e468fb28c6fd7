package wirev1

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"golang.org/x/net/http2"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/test/testsupport"
)

// parkingSource accepts every ParkRead and never calls resume.
type parkingSource struct{ io.Reader }

func (parkingSource) ParkRead(func()) bool { return true }

// One DATA frame holds two gRPC messages of two frames each.
func TestDirectTransportParksOnlyAfterTheLastFrameOfAnOpenStream(t *testing.T) {
	ping := mux.Frame{Header: mux.Header{Type: mux.FramePing}}
	batch := AppendFrame(AppendFrame(nil, ping), ping)
	data := bytes.Repeat(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(batch))), batch...), 2)
	for _, flags := range []http2.Flags{0, http2.FlagDataEndStream} {
		input := append(appendFrameHeader(nil, len(data), http2.FrameData, flags, connectStreamID), data...)
		transport := newDirectTransport(nil, socket.NewReader(parkingSource{bytes.NewReader(input)}), "")
		for index := range 4 {
			_, err := transport.ReadFrame()
			testsupport.RequireNoError(t, err)
			if actual, expected := transport.ParkRead(nil), index == 3 && flags == 0; actual != expected {
				t.Fatalf("with flags %d, ParkRead after frame %d returned %t; expected %t", flags, index, actual,
					expected)
			}
		}
	}
}
