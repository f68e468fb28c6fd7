package testbed

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestResetFailsBothEndsOfAConnectionAndKeepsTheListener(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	resetEnd := func(end interface{ File() (*os.File, error) }) {
		file, err := end.File()
		testsupport.RequireNoError(t, err)
		defer file.Close()
		raw, err := file.SyscallConn()
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, raw.Control(func(descriptor uintptr) { err = resetSocket(int(descriptor)) }))
		testsupport.RequireNoError(t, err)
	}
	resetEnd(listener.(*net.TCPListener))
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireNoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	testsupport.RequireNoError(t, err)
	defer accepted.Close()
	resetEnd(accepted.(*net.TCPConn))
	for _, end := range []net.Conn{dialed, accepted} {
		if _, err := end.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a read returned %v, expected %v", err, syscall.ECONNRESET)
		}
	}
}
