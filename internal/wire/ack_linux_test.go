package wire_test

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// exposingListener passes each connection to accepted. The server gets another type, so that its poller does not
// replace the descriptor.
type exposingListener struct {
	*net.TCPListener
	accepted chan *net.TCPConn
}

func (l exposingListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	l.accepted <- conn
	return struct{ *net.TCPConn }{conn}, nil
}

func getSocketOption(t *testing.T, conn *net.TCPConn, level, option int) (value int) {
	raw, err := conn.SyscallConn()
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		value, err = unix.GetsockoptInt(int(descriptor), level, option)
	}))
	testsupport.RequireNoError(t, err)
	return value
}

func TestServerDelaysAcksAgainAfterASlowReply(t *testing.T) {
	for _, format := range formats {
		checkServerSocketOptions(t, format)
	}
}

func checkServerSocketOptions(t *testing.T, format codec.Format) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testsupport.RequireNoError(t, err)
	service, accepted, result := newMockService(), make(chan *net.TCPConn, 1), make(chan error, 1)
	service.do = func(_ context.Context, request *kv.Request) (*kv.Response, error) {
		time.Sleep(300 * time.Millisecond)
		return echoRequest(request), nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		result <- wireserver.Serve(ctx, format, exposingListener{listener, accepted},
			wireserver.Backend{Service: service})
	}()
	defer func() {
		cancel()
		testsupport.RequireNoError(t, receiveValue(t, result))
	}()
	connection, conn := dialSession(t, format, listener.Addr().String(), nil), receiveValue(t, accepted)
	// The server's clock is a goroutine, which a busy machine can delay for a whole call.
	testsupport.WaitUntil(t, testTimeout, "TCP_QUICKACK is off after a slow reply", func() bool {
		_, err := connection.Do(newContext(t), newPut(nil))
		testsupport.RequireNoError(t, err)
		return getSocketOption(t, conn, unix.IPPROTO_TCP, unix.TCP_QUICKACK) == 0
	})
	if getSocketOption(t, conn, unix.SOL_SOCKET, unix.SO_KEEPALIVE) != 0 {
		t.Error("the server sends TCP keepalives on a session")
	}
}
