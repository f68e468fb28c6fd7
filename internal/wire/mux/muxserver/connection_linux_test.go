package muxserver

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/test/testsupport"
)

// idleProxy accepts clients that send nothing.
type idleProxy struct {
	Proxy
	ProxyClient
}

func (p idleProxy) OpenClient(ProxyConnection) (ProxyClient, *mux.GatewayState, error) {
	return p, &mux.GatewayState{}, nil
}

func (idleProxy) Start() {}

// scriptedTransport returns frames, and then parks its reader.
type scriptedTransport struct {
	blockedTransport
	frames []mux.Frame
}

func (t *scriptedTransport) ReadFrame() (mux.Frame, error) {
	next := t.frames[0]
	t.frames = t.frames[1:]
	return next, nil
}

func (t *scriptedTransport) ParkRead(func()) bool { return len(t.frames) == 0 }

func (t *scriptedTransport) Close() {}

func TestKernelQueuesLittleAheadOfARenewalsReply(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	server := NewServer(codec.V1, Backend{Proxy: idleProxy{}})
	defer server.Close()
	opening := codec.V1.Append(nil, &mux.Opening{Version: version.Current, IsMultiplexed: true, IsToGateway: true})
	server.Serve(&scriptedTransport{
		blockedTransport{released: t.Context().Done()},
		[]mux.Frame{{Header: mux.Header{Type: mux.FrameOpen}, Payload: opening}},
	}, Peer{Conn: conn}, func() {})
	raw, err := conn.(*net.TCPConn).SyscallConn()
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		limit, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		if err != nil || limit != mux.MaxUnsentBytes {
			t.Errorf("TCP_NOTSENT_LOWAT is %d with error %v, expected %d", limit, err, mux.MaxUnsentBytes)
		}
	}))
}
