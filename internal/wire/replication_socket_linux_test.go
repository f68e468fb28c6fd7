package wire_test

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKernelQueuesLittleAheadOfAStatusPoll(t *testing.T) {
	for _, format := range formats {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		testsupport.RequireNoError(t, err)
		accepted, dialed, result := make(chan *net.TCPConn, 1), make(chan *net.TCPConn, 1), make(chan error, 1)
		ctx, cancel := context.WithCancel(t.Context())
		getStatus := func(*replication.StatusRequest) *replication.Status { return &replication.Status{} }
		go func() {
			result <- wireserver.Serve(ctx, format, exposingListener{listener, accepted},
				wireserver.Backend{Status: getStatus})
		}()
		conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		testsupport.RequireNoError(t, err)
		dialed <- conn
		client := newEndpointClient(t, format, listener.Addr().String(),
			func(context.Context, string) (net.Conn, error) {
				select {
				case conn := <-dialed:
					return struct{ *net.TCPConn }{conn}, nil
				default:
					return nil, net.ErrClosed
				}
			})
		testsupport.WaitUntil(t, testTimeout, "the server answers", func() bool {
			_, err := client.GetStatus(newContext(t), nil)
			return err == nil
		})
		for end, conn := range map[string]*net.TCPConn{"caller": conn, "server": receiveValue(t, accepted)} {
			if limit := getSocketOption(t, conn, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); limit <= 0 ||
				limit > 128<<10 {
				t.Errorf("%v: the %s's TCP_NOTSENT_LOWAT is %d, expected a limit of at most 128 KiB", format, end,
					limit)
			}
		}
		cancel()
		testsupport.RequireNoError(t, receiveValue(t, result))
	}
}
