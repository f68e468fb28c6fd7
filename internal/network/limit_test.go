package network

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestHostWithoutHandshakesReplacesOnlyItsOwnConnections(t *testing.T) {
	const maxCount = 8
	listener, err := listenWithLimit("127.0.0.1:0", maxCount)
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	acceptFrom := func(host string) net.Conn {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}
		dialed, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { dialed.Close() })
		accepted, err := listener.Accept()
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { accepted.Close() })
		return accepted
	}
	isClosed := func(conn net.Conn) bool { return errors.Is(conn.SetDeadline(time.Time{}), net.ErrClosed) }
	handshaking, firstIdle := []net.Conn{acceptFrom("127.0.0.2")}, acceptFrom("127.0.0.3")
	for index := range 4 * maxCount {
		if acceptFrom("127.0.0.3"); index == 2*maxCount {
			handshaking = append(handshaking, acceptFrom("127.0.0.4"))
		}
	}
	for _, conn := range handshaking {
		if isClosed(conn) {
			t.Errorf("the only connection of %s was replaced by another host's", conn.RemoteAddr())
		}
	}
	if !isClosed(firstIdle) {
		t.Errorf("the listener holds more than %d connections", maxCount)
	}
}
