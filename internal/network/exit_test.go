package network

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// Both have a duplicate descriptor, which would keep their sockets open.
func TestCloseEndsAConnectionInUseAndItsListener(t *testing.T) {
	listener, err := ClassPeer.Listen("127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	dialled, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireNoError(t, err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	testsupport.RequireNoError(t, err)
	MarkInUse(accepted)
	MarkInUse(accepted)
	testsupport.RequireNoError(t,
		errors.Join(accepted.Close(), listener.Close(), dialled.SetDeadline(time.Now().Add(10*time.Second))))
	if _, err := dialled.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the peer of a closed connection read %v, expected EOF", err)
	}
	listener, err = ClassPeer.Listen(listener.Addr().String())
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, listener.Close())
}
