package wire_test

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/internal/wire/wirev2"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected %q", err, expected)
	}
}

func writeFrame(t *testing.T, transport mux.Transport, header mux.Header, payload []byte) {
	t.Helper()
	testsupport.RequireNoError(t,
		transport.Write(transport.AppendFrame(nil, mux.Frame{Header: header, Payload: payload})))
}

func TestFirstReleaseCannotReplicate(t *testing.T) {
	transport := dialTransport(t, codec.V1,
		startServer(t, codec.V1, wireserver.Backend{Endpoint: newHoldingEndpoint(nil)}).address)
	writeFrame(t, transport, mux.Header{Type: mux.FrameOpen}, nil)
	err := readRefusal(t, codec.V1, transport)
	requireCode(t, err, kv.CodeIncompatible)
	requireErrorText(t, err, "runs release v0.1.0")
}

func TestV2ServerOfFirstReleaseIsRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.WriteString(conn, "cutover wire protocol 2\n")
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	_, err = wire.DialSession(newContext(t), codec.V2, listener.Addr().String(), kv.Hello{}, nil)
	requireCode(t, err, kv.CodeIncompatible)
	requireErrorText(t, err, "runs release v0.1.0")
}

func TestOlderBridgeLosesItsOpenConnection(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		var required atomic.Uint32
		server := startServer(t, format, wireserver.Backend{
			Endpoint:           newHoldingEndpoint(nil),
			GetRequiredVersion: func() version.Number { return version.Number(required.Load()) },
		})
		client := newEndpointClient(t, format, server.address, nil)
		_, err := client.Confirm(newContext(t), nil)
		testsupport.RequireNoError(t, err)

		required.Store(uint32(version.Current + 1))
		_, err = client.GetStatus(newContext(t), nil)
		testsupport.RequireNoError(t, err)
		_, err = client.Confirm(newContext(t), nil)
		requireErrorText(t, err, "the calling bridge supports only feature version")
	})
}

func TestOlderBridgeReplaysEtcdOnAClusterWithoutALink(t *testing.T) {
	var hasLink atomic.Bool
	server := startServer(t, codec.V2, wireserver.Backend{
		Endpoint: newHoldingEndpoint(nil), HasLink: hasLink.Load,
		GetRequiredVersion: func() version.Number { return version.Current + 1 },
	})
	client := newEndpointClient(t, codec.V2, server.address, nil)
	request := &replication.ForwardRequest{Request: &kv.Request{Revoke: &kv.RevokeRequest{ID: 1}}}
	_, err := client.Forward(newContext(t), request)
	testsupport.RequireNoError(t, err)
	hasLink.Store(true)
	_, err = client.Forward(newContext(t), request)
	requireErrorText(t, err, "the calling bridge supports only feature version")
}

func TestSessionOfFirstReleaseIsRefused(t *testing.T) {
	transport := dialTransport(t, codec.V1,
		startServer(t, codec.V1, wireserver.Backend{Service: newMockService()}).address)
	writeFrame(t, transport, mux.Header{Type: mux.FrameOpen}, codec.V1.Append(nil, &mux.Opening{Hello: &kv.Hello{}}))
	err := readRefusal(t, codec.V1, transport)
	requireCode(t, err, kv.CodeIncompatible)
	requireErrorText(t, err, "runs release v0.1.0")
}

// startAcceptingServer returns the address of a v2 server that answers one connection with accepted, and nothing else.
func startAcceptingServer(t *testing.T, accepted mux.Acceptance) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		if transport, _ := wirev2.NewServerTransport(conn, socket.NewReader(conn)); transport != nil {
			frame := mux.Frame{Header: mux.Header{Type: mux.FrameAccept}, Payload: codec.V2.Append(nil, &accepted)}
			_ = transport.Write(transport.AppendFrame(nil, frame))
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	return listener.Addr().String()
}

func TestServerBelowTheOldestVersionIsRefused(t *testing.T) {
	for _, old := range []version.Number{0, version.Oldest - 1} {
		_, err := wire.DialSession(newContext(t), codec.V2, startAcceptingServer(t, mux.Acceptance{Version: old}),
			kv.Hello{}, nil)
		requireCode(t, err, kv.CodeIncompatible)
		requireErrorText(t, err, "upgrade it")
	}
}

func TestServerOfTheLastReleaseServesOnlySingleSessions(t *testing.T) {
	accepted := mux.Acceptance{Version: version.Version3, EchoesMarkers: true}
	dialSession(t, codec.V2, startAcceptingServer(t, accepted), nil)
	_, err := wire.DialMultiplexer(newContext(t), codec.V2, startAcceptingServer(t, accepted), nil)
	requireCode(t, err, kv.CodeIncompatible)
	requireErrorText(t, err, "one session on each connection")
}
