package wire_test

import (
	"context"
	"io"
	"net"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// descriptorVariable, if set, is the descriptor limit of a server process.
const descriptorVariable = "CUTOVER_WIRE_TEST_DESCRIPTORS"

func TestConnectionLimitsLeaveRoomForBridges(t *testing.T) {
	const descriptorCount, maxClientCount, maxConnectionCount = 120, 60, 80
	t.Setenv(descriptorVariable, strconv.Itoa(descriptorCount))
	for _, format := range formats {
		address := startServerProcess(t, format).address
		var sessions []*wire.Connection
		for range maxClientCount {
			sessions = append(sessions, dialSession(t, format, address, nil))
		}
		_, err := wire.DialSession(newContext(t), format, address, kv.Hello{}, nil)
		requireCode(t, err, kv.CodeLimitExceeded)
		bridge := newEndpointClient(t, format, address, nil)
		_, err = callWithRetries(t, bridge.GetStatus, nil)
		testsupport.RequireNoError(t, err)

		// Unresponsive connections past the limit replace the oldest unresponsive ones, and no other.
		var unresponsive []net.Conn
		for range 2*maxConnectionCount - maxClientCount {
			conn, err := network.DialTCP(t.Context(), address)
			testsupport.RequireNoError(t, err)
			unresponsive = append(unresponsive, conn)
		}
		for _, replaced := range unresponsive[:len(unresponsive)-(maxConnectionCount-maxClientCount)] {
			testsupport.RequireNoError(t, replaced.SetReadDeadline(time.Now().Add(testTimeout)))
			_, err = io.ReadAll(replaced)
			testsupport.RequireNoError(t, err)
		}
		_, err = callWithRetries(t, newEndpointClient(t, format, address, nil).GetStatus, nil)
		testsupport.RequireNoError(t, err)
		_, err = sessions[0].Do(newContext(t), newPut(nil))
		testsupport.RequireNoError(t, err)

		for _, conn := range unresponsive {
			conn.Close()
		}
		sessions[0].Close()
		for ctx := newContext(t); ; time.Sleep(10 * time.Millisecond) {
			if replacement, err := wire.DialSession(ctx, format, address, kv.Hello{}, nil); err == nil {
				replacement.Close()
				break
			} else if ctx.Err() != nil {
				t.Fatalf("a closed session was not replaced: %v", err)
			}
		}
	}
}

// exhaustedListener fails its first calls of Accept for lack of descriptors.
type exhaustedListener struct {
	net.Listener
	failures []syscall.Errno
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if len(l.failures) == 0 {
		return l.Listener.Accept()
	}
	errno := l.failures[0]
	l.failures = l.failures[1:]
	return nil, &net.OpError{Op: "accept", Err: errno}
}

func TestAcceptSurvivesDescriptorExhaustion(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
		testsupport.RequireNoError(t, err)
		serveListener(t, format, &exhaustedListener{
			listener, []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS},
		}, wireserver.Backend{Service: newMockService()})
		_, err = dialSession(t, format, listener.Addr().String(), nil).Do(newContext(t), newPut(nil))
		testsupport.RequireNoError(t, err)
	})
}
