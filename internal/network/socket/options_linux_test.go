package socket_test

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/socket"
)

// connectPair returns both ends of a connection, as a server process opens them.
func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	t.Helper()
	listener, err := network.ClassPeer.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialed, err = network.NewDialer(network.ClassPeer)(t.Context(), listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialed.Close() })
	if accepted, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	return dialed, accepted
}

func TestBothEndsUseLinearTimeouts(t *testing.T) {
	dialed, accepted := connectPair(t)
	for name, conn := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		var value int
		var err error
		socket.ControlSocket(conn, func(descriptor uintptr) {
			value, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
		})
		if value != 1 || err != nil {
			t.Errorf("TCP_THIN_LINEAR_TIMEOUTS of the %s connection is %d, with error %v; expected 1", name, value, err)
		}
	}
}

func TestStatisticsCountSentSegments(t *testing.T) {
	dialed, accepted := connectPair(t)
	const messageCount = 3
	for range messageCount {
		if _, err := dialed.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		if _, err := accepted.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	if actual := socket.GetStatistics(dialed); actual.SentCount-actual.RetransmittedCount != messageCount ||
		actual.RoundTrip <= 0 {
		t.Errorf("the statistics are %+v; expected %d first transmissions and a round trip", actual, messageCount)
	}
	_ = dialed.Close()
	if actual := socket.GetStatistics(dialed); actual != (socket.Statistics{}) {
		t.Errorf("a closed connection has the statistics %+v; expected zero", actual)
	}
}
