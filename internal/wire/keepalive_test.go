package wire_test

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestSessionSendsNoTCPKeepAlives(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		var dialed net.Conn
		server := startServer(t, format, wireserver.Backend{Service: newMockService()})
		getOption := func() (value int) {
			raw, err := dialed.(*net.TCPConn).SyscallConn()
			testsupport.RequireNoError(t, err)
			testsupport.RequireNoError(t, raw.Control(func(descriptor uintptr) {
				value, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			}))
			testsupport.RequireNoError(t, err)
			return value
		}
		var initial int
		dialSession(t, format, server.address, func(ctx context.Context, address string) (_ net.Conn, err error) {
			if dialed, err = new(net.Dialer).DialContext(ctx, "tcp", address); err != nil {
				return nil, err
			}
			initial = getOption()
			return dialed, nil
		})
		if actual := getOption(); initial == 0 || actual != 0 {
			t.Fatalf("SO_KEEPALIVE changed from %d to %d, expected from on to off", initial, actual)
		}
	})
}
