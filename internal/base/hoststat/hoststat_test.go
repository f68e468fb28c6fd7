package hoststat

import (
	"io"
	"net"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestCountersAndSocketsCountTheSegmentsOfAConnection(t *testing.T) {
	const roundTripCount = 100
	before, err := ReadCounters()
	testsupport.RequireNoError(t, err)
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp4", listener.Addr().String())
	testsupport.RequireNoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	testsupport.RequireNoError(t, err)
	defer accepted.Close()
	for range roundTripCount {
		for _, ends := range [][2]net.Conn{{dialed, accepted}, {accepted, dialed}} {
			_, err := ends[0].Write([]byte{1})
			testsupport.RequireNoError(t, err)
			_, err = io.ReadFull(ends[1], make([]byte, 1))
			testsupport.RequireNoError(t, err)
		}
	}
	var found Socket
	testsupport.RequireNoError(t, VisitSockets(func(socket Socket) {
		if socket.Local.String() == dialed.LocalAddr().String() && socket.Remote.String() == listener.Addr().String() {
			found = socket
		}
	}))
	// Each byte takes one segment, and at most one more for its acknowledgement.
	if found.SegmentCount < 2*roundTripCount || found.SegmentCount > 5*roundTripCount || found.Inode == 0 ||
		found.Cookie == 0 {
		t.Errorf("the socket is %+v after %d round trips", found, roundTripCount)
	}
	after, err := ReadCounters()
	if err != nil || after.SegmentCount-before.SegmentCount < 4*roundTripCount ||
		after.CPUSeconds <= after.StolenSeconds {
		t.Errorf("the counters went from %+v to %+v; error: %v", before, after, err)
	}
}

func FuzzParseSocket(f *testing.F) {
	f.Add(append(append(make([]byte, messageBytes), 204, 0, attributeInfo, 0), make([]byte, 200)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, isValid := parseSocket(data); isValid && len(data) < messageBytes+receivedOffset {
			t.Errorf("a message of %d bytes has counters", len(data))
		}
	})
}
