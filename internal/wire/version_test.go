package wire_test

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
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
	testsupport.RequireNoError(t, transport.Write(transport.AppendFrame(nil, mux.Frame{Header: header, Payload: payload})))
}

func TestFirstReleaseKeepsItsV1Sessions(t *testing.T) {
	service := newMockService()
	transport := dialTransport(t, codec.V1, startServer(t, codec.V1, wireserver.Backend{Service: service}).address)
	writeFrame(t, transport, mux.Header{Type: mux.FrameOpen}, []byte{1<<3 | 2, 0}) // an empty Hello, and no version
	if frame, err := transport.ReadFrame(); err != nil || frame.Type != mux.FrameAccept || len(frame.Payload) != 0 {
		t.Fatalf("frame = %+v, error = %v, expected FrameAccept without a payload", frame, err)
	}
}

func TestFirstReleaseGetsARetriedCodeForAShedRequest(t *testing.T) {
	service := newMockService()
	service.do = func(context.Context, *kv.Request) (*kv.Response, error) { return nil, kv.ErrOverloaded }
	transport := dialTransport(t, codec.V1, startServer(t, codec.V1, wireserver.Backend{Service: service}).address)
	writeFrame(t, versionRemover{transport}, mux.Header{Type: mux.FrameOpen}, nil)
	_, err := transport.ReadFrame()
	testsupport.RequireNoError(t, err)
	writeFrame(t, transport, mux.Header{Type: mux.FrameRequest, Method: mux.MethodDo, ID: 1}, codec.V1.Append(nil, newPut(nil)))
	frame, err := transport.ReadFrame()
	testsupport.RequireNoError(t, err)
	refusal := new(kv.Error)
	testsupport.RequireNoError(t, codec.V1.Unmarshal(frame.Payload, refusal))
	requireCode(t, refusal, kv.CodeUnavailable)
}

func TestFirstReleaseCannotReplicate(t *testing.T) {
	transport := dialTransport(t, codec.V1, startServer(t, codec.V1, wireserver.Backend{Endpoint: newHoldingEndpoint(nil)}).address)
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

// versionRemover makes a server answer as release v0.1.0 did, by hiding the client's version from it.
type versionRemover struct{ mux.Transport }

func (r versionRemover) AppendFrame(batch []byte, frame mux.Frame) []byte {
	if frame.Type == mux.FrameOpen {
		frame.Payload = []byte{1<<3 | 2, 0}
	}
	return r.Transport.AppendFrame(batch, frame)
}

func TestV1ServerOfFirstReleaseIsRefused(t *testing.T) {
	address := startServer(t, codec.V1, wireserver.Backend{Service: newMockService()}).address
	conn, err := net.Dial("tcp", address)
	testsupport.RequireNoError(t, err)
	_, err = mux.Open(newContext(t), codec.V1, versionRemover{wirev1.NewClientTransport(conn)}, address, &kv.Hello{})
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
