package wire_test

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
	"github.com/zorvanne/cutover/internal/wire/wirev2"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestOtherVersionIsIncompatible(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		server := startServer(t, codec.V1+codec.V2-format,
			wireserver.Backend{Service: newMockService(), Endpoint: newHoldingEndpoint(nil)})
		client := newEndpointClient(t, format, server.address, nil)
		// Repetition covers the race between the refusal and the close that follows it.
		for range 30 {
			_, sessionErr := wire.DialSession(newContext(t), format, server.address, kv.Hello{}, nil)
			_, endpointErr := callWithRetries(t, client.Confirm, nil)
			for _, err := range []error{sessionErr, endpointErr} {
				requireCode(t, err, kv.CodeIncompatible)
				if !strings.Contains(err.Error(), "v1") || !strings.Contains(err.Error(), "v2") {
					t.Fatalf("error %q does not name both versions", err)
				}
			}
		}
	})
}

func TestStockGRPCClient(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		server := startServer(t, format, wireserver.Backend{RegisterGRPC: func(server grpc.ServiceRegistrar) {
			grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		}})
		client, err := grpc.NewClient("passthrough:///"+server.address,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		testsupport.RequireNoError(t, err)
		defer client.Close()
		expected := map[codec.Format]map[int]codes.Code{
			codec.V1: {0: codes.OK, 2 << 20: codes.ResourceExhausted},
			codec.V2: {0: codes.FailedPrecondition},
		}
		for size, code := range expected[format] {
			_, err := grpc_health_v1.NewHealthClient(client).Check(newContext(t),
				&grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", size)})
			if status.Code(err) != code {
				t.Errorf("a request of %d bytes gave %v; expected %s", size, err, code)
			}
		}
	})
}

func dialTransport(t *testing.T, format codec.Format, address string) mux.Transport {
	conn, err := network.DialTCP(newContext(t), address)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	transport := wirev2.NewClientTransport(conn)
	if format == codec.V1 {
		transport = wirev1.NewClientTransport(conn)
	}
	t.Cleanup(transport.Close)
	return transport
}

// readRefusal returns the error in the server's FrameClose, once the server has closed the connection.
func readRefusal(t *testing.T, format codec.Format, transport mux.Transport) error {
	testsupport.SkipIfShort(t)
	var refusal error
	for {
		frame, err := transport.ReadFrame()
		if err != nil {
			return refusal
		}
		if frame.Type == mux.FrameClose {
			refusal = new(kv.Error)
			testsupport.RequireNoError(t, format.Unmarshal(bytes.Clone(frame.Payload), refusal))
		}
	}
}

func TestViolationClosesOnlyItsConnection(t *testing.T) {
	t.Parallel()
	runForFormats(t, func(t *testing.T, format codec.Format) {
		newFrame := func(frameType mux.FrameType, method mux.Method, id mux.CallID, remaining uint64,
			payload []byte) mux.Frame {
			return mux.Frame{
				Header: mux.Header{Type: frameType, Method: method, ID: id}, Remaining: remaining, Payload: payload,
			}
		}
		newRequests := func(count int, remaining uint64) (frames []mux.Frame) {
			for i := range count {
				frames = append(frames, newFrame(mux.FrameRequest, mux.MethodDo, mux.CallID(i+1), remaining,
					format.Append(nil, newPut(nil))))
			}
			return frames
		}
		open := newFrame(mux.FrameOpen, 0, 0, 0,
			format.Append(nil, &mux.Opening{Hello: &kv.Hello{}, Version: version.Current}))
		garbage := bytes.Repeat([]byte{0xff}, 20)
		cases := map[string]struct {
			frames   []mux.Frame
			trailer  []byte
			expected kv.Code
		}{
			"oversized request":  {frames: newRequests(1, 2<<20), expected: kv.CodeRequestTooLarge},
			"too many calls":     {frames: newRequests(4097, 0), expected: kv.CodeLimitExceeded},
			"too many transfers": {frames: newRequests(9, 10), expected: kv.CodeInvalidRequest},
			"duplicate call": {
				frames: append(newRequests(1, 0), newRequests(1, 0)...), expected: kv.CodeInvalidRequest,
			},
			"inconsistent fragment": {
				frames: append(newRequests(1, 1000), newRequests(1, 0)...), expected: kv.CodeInvalidRequest,
			},
			"second open":  {frames: []mux.Frame{open}, expected: kv.CodeInvalidRequest},
			"unknown type": {frames: []mux.Frame{newFrame(99, 0, 0, 0, nil)}, expected: kv.CodeInvalidRequest},
			"unknown method": {
				frames: []mux.Frame{newFrame(mux.FrameRequest, 99, 1, 0, nil)}, expected: kv.CodeInvalidRequest,
			},
			"replication call": {
				frames:   []mux.Frame{newFrame(mux.FrameRequest, mux.MethodStageSeed, 1, 0, nil)},
				expected: kv.CodeInvalidRequest,
			},
			"invalid request": {
				frames:   []mux.Frame{newFrame(mux.FrameRequest, mux.MethodDo, 1, 0, garbage)},
				expected: kv.CodeInvalidRequest,
			},
			"invalid message": {
				frames: []mux.Frame{newFrame(mux.FrameSession, 0, 0, 0, garbage)}, expected: kv.CodeInvalidRequest,
			},
			"unearned credit": {frames: []mux.Frame{newFrame(mux.FrameCredit, 0, 0, 0, format.Append(nil, &struct {
				Bytes int64 `field:"1"`
			}{9}))}, expected: kv.CodeInvalidRequest},
			"invalid framing": {trailer: garbage, expected: kv.CodeInvalidRequest},
		}
		// Each case waits for the server's close timeout, so all run at once, which t.Parallel would limit.
		var subtests sync.WaitGroup
		defer subtests.Wait()
		for name, test := range cases {
			runCase := func(t *testing.T) {
				service := newMockService()
				holdPuts(service, 8192)
				bystander, _, server := openSession(t, format, service)
				transport := dialTransport(t, format, server.address)
				testsupport.RequireNoError(t, transport.Write(transport.AppendFrame(nil, open)))
				var batch []byte
				for _, frame := range test.frames {
					batch = transport.AppendFrame(batch, frame)
				}
				// A v1 write past the initial window needs a concurrent reader.
				written := make(chan error, 1)
				go func() { written <- transport.Write(append(batch, test.trailer...)) }()
				requireCode(t, readRefusal(t, format, transport), test.expected)
				testsupport.RequireNoError(t, receiveValue(t, written))
				receiveValue(t, receiveValue(t, service.sessions).closed)
				_, err := bystander.Do(newContext(t), &kv.Request{})
				testsupport.RequireNoError(t, err)
			}
			subtests.Go(func() { t.Run(name, runCase) })
		}
	})
}

// slowWriteListener delays each write of its connections, as a lack of CPU delays the goroutine that makes it.
type slowWriteListener struct{ net.Listener }

func (l slowWriteListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowWriteConnection{conn}, err
}

type slowWriteConnection struct{ net.Conn }

func (c slowWriteConnection) Write(data []byte) (int, error) {
	time.Sleep(400 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestRefusalSurvivesADelayedWrite(t *testing.T) {
	t.Parallel()
	runForFormats(t, func(t *testing.T, format codec.Format) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testsupport.RequireNoError(t, err)
		if strings.Contains(t.Name(), grpcVariant) {
			listener = rewritingListener{listener}
		}
		service := newMockService()
		service.openErr = kv.NewError(kv.CodeLimitExceeded, "the mock service refuses every session")
		serveListener(t, format, slowWriteListener{listener}, wireserver.Backend{Service: service})
		_, err = wire.DialSession(newContext(t), format, listener.Addr().String(), kv.Hello{}, nil)
		requireCode(t, err, kv.CodeLimitExceeded)
	})
}

func TestClientThatWritesBeforeItReadsGetsItsRefusal(t *testing.T) {
	t.Parallel()
	conn, err := net.Dial("tcp", startServer(t, codec.V2, wireserver.Backend{}).address)
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	testsupport.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	testsupport.RequireNoError(t, conn.(*net.TCPConn).SetWriteBuffer(64<<10))
	transport := wirev2.NewClientTransport(conn)
	// The first frame is refused, and the others exceed the buffers of both sockets.
	frame := mux.Frame{Header: mux.Header{Type: mux.FrameSession}, Payload: make([]byte, mux.MaxFragmentBytes)}
	for range 32 {
		testsupport.RequireNoError(t, transport.Write(transport.AppendFrame(nil, frame)))
	}
	requireCode(t, readRefusal(t, codec.V2, transport), kv.CodeInvalidRequest)
}

func TestUnknownPrefaceIsRefused(t *testing.T) {
	t.Parallel()
	runForFormats(t, func(t *testing.T, format codec.Format) {
		conn, err := network.DialTCP(newContext(t), startServer(t, format, wireserver.Backend{}).address)
		testsupport.RequireNoError(t, err)
		defer conn.Close()
		testsupport.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		_, err = io.WriteString(conn, "cutover wire protocol 3\n")
		testsupport.RequireNoError(t, err)
		reply, err := io.ReadAll(conn)
		testsupport.RequireNoError(t, err)
		if format == codec.V2 && !bytes.Contains(reply, []byte("does not speak protocol v2")) {
			t.Fatalf("reply is %q; expected a refusal", reply)
		}
	})
}
