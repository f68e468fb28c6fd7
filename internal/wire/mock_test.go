package wire_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// testTimeout bounds every wait that is expected to end.
const testTimeout = time.Minute

var formats = []codec.Format{codec.V1, codec.V2}

// mockService answers with do, or else echoes, and passes each new session to sessions.
type mockService struct {
	do       func(ctx context.Context, request *kv.Request) (*kv.Response, error)
	openErr  error
	sessions chan *mockSession
}

func newMockService() *mockService { return &mockService{sessions: make(chan *mockSession, 16)} }

func (s *mockService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if s.do != nil {
		return s.do(ctx, request)
	}
	return echoRequest(request), nil
}

func (s *mockService) Open(hello kv.Hello) (kv.Session, error) {
	if s.openErr != nil {
		return nil, s.openErr
	}
	session := &mockSession{
		hello: hello, messages: make(chan *kv.SessionMessage), updates: make(chan *kv.Update),
		sendErrors: make(chan error, 1), closed: make(chan struct{}),
	}
	s.sessions <- session
	return session, nil
}

// mockSession has unbuffered channels, so a test sees exactly when the server calls it.
type mockSession struct {
	hello      kv.Hello
	messages   chan *kv.SessionMessage
	updates    chan *kv.Update
	sendErrors chan error
	closed     chan struct{}
}

func (s *mockSession) Send(message *kv.SessionMessage) error {
	select {
	case s.messages <- message:
		return nil
	case err := <-s.sendErrors:
		return err
	case <-s.closed:
		return kv.ErrUnavailable
	}
}

func (s *mockSession) Receive(ctx context.Context) (*kv.Update, error) {
	select {
	case update := <-s.updates:
		return update, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *mockSession) Close() { close(s.closed) }

// mockEndpoint passes every call to handle, with the method's name.
type mockEndpoint struct {
	handle func(ctx context.Context, method string, request any) (any, error)
}

func callMock[Response any](ctx context.Context, e mockEndpoint, method string, request any) (*Response, error) {
	response, err := e.handle(ctx, method, request)
	typed, _ := response.(*Response)
	return typed, err
}

func (e mockEndpoint) ForwardWrites(
	ctx context.Context, batch *replication.WriteBatch,
) (*replication.WriteResults, error) {
	return callMock[replication.WriteResults](ctx, e, "ForwardWrites", batch)
}

func (e mockEndpoint) Forward(ctx context.Context, request *replication.ForwardRequest) (*kv.Response, error) {
	return callMock[kv.Response](ctx, e, "Forward", request)
}

func (e mockEndpoint) Confirm(ctx context.Context, request *replication.Empty) (*replication.Confirmation, error) {
	return callMock[replication.Confirmation](ctx, e, "Confirm", request)
}

func (e mockEndpoint) GetStatus(ctx context.Context, request *replication.StatusRequest) (*replication.Status, error) {
	return callMock[replication.Status](ctx, e, "GetStatus", request)
}

func (e mockEndpoint) Execute(ctx context.Context, request *replication.Command) (*replication.Status, error) {
	return callMock[replication.Status](ctx, e, "Execute", request)
}

func (e mockEndpoint) ReadChanges(
	ctx context.Context, request *replication.ReadChangesRequest,
) (*replication.ChangeBatch, error) {
	return callMock[replication.ChangeBatch](ctx, e, "ReadChanges", request)
}

func (e mockEndpoint) ApplyChanges(
	ctx context.Context, request *replication.ChangeBatch,
) (*replication.Acknowledgement, error) {
	return callMock[replication.Acknowledgement](ctx, e, "ApplyChanges", request)
}

func (e mockEndpoint) Acknowledge(
	ctx context.Context, request *replication.Acknowledgement,
) (*replication.Empty, error) {
	return callMock[replication.Empty](ctx, e, "Acknowledge", request)
}

func (e mockEndpoint) ReadSeed(
	ctx context.Context, request *replication.ReadSeedRequest,
) (*replication.SeedChunk, error) {
	return callMock[replication.SeedChunk](ctx, e, "ReadSeed", request)
}

func (e mockEndpoint) StageSeed(
	ctx context.Context, request *replication.StageSeedRequest,
) (*replication.SeedProgress, error) {
	return callMock[replication.SeedProgress](ctx, e, "StageSeed", request)
}

func (e mockEndpoint) ReadBackup(
	ctx context.Context, request *replication.ReadBackupRequest,
) (*replication.BackupBlock, error) {
	return callMock[replication.BackupBlock](ctx, e, "ReadBackup", request)
}

func (e mockEndpoint) Restore(ctx context.Context, request *replication.RestoreRequest) (*replication.Status, error) {
	return callMock[replication.Status](ctx, e, "Restore", request)
}

func (e mockEndpoint) Scan(ctx context.Context, request *replication.ScanRequest) (*replication.ScanResult, error) {
	return callMock[replication.ScanResult](ctx, e, "Scan", request)
}

func newPut(value []byte) *kv.Request {
	return &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key"), Value: value}}}
}

func newValueResponse(value []byte) *kv.Response {
	return &kv.Response{Result: kv.OpResult{Put: &kv.PutResponse{Previous: &kv.KeyValue{Value: value}}}}
}

func getValue(response *kv.Response) []byte { return response.Result.Put.Previous.Value }

func echoRequest(request *kv.Request) *kv.Response {
	if request.Op.Put == nil {
		return &kv.Response{Revision: request.Floor}
	}
	return newValueResponse(request.Op.Put.Value)
}

func newUpdate(progress kv.Revision, value []byte) *kv.Update {
	return &kv.Update{
		Progress: progress, Watches: []kv.WatchEvents{{ID: 1, Events: []kv.Event{{KV: kv.KeyValue{Value: value}}}}},
	}
}

// newPattern returns size bytes that depend on seed and on their offset.
func newPattern(size, seed int) []byte {
	data := make([]byte, size)
	for i := 0; i < size; i += 61 {
		data[i] = byte(i/61%251 + seed)
	}
	return data
}

func runForFormats(t *testing.T, test func(t *testing.T, format codec.Format)) {
	for _, format := range formats {
		t.Run(format.String(), func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
	t.Run(grpcVariant, func(t *testing.T) {
		t.Parallel()
		test(t, codec.V1)
	})
}

// grpcVariant names the subtests whose v1 servers pass our client to grpc-go, as they would behind a proxy.
const grpcVariant = "v1-grpc-go"

// rewritingListener changes the experimental HTTP/2 setting by which a server recognizes our client.
type rewritingListener struct{ net.Listener }

func (l rewritingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &rewritingConnection{Conn: conn}, err
}

type rewritingConnection struct {
	net.Conn
	offset int
}

func (c *rewritingConnection) Read(buffer []byte) (int, error) {
	// The first setting follows the preface and a frame header.
	const settingOffset = 24 + 9
	count, err := c.Conn.Read(buffer)
	if index := settingOffset - c.offset; index >= 0 && index < count && buffer[index] == 0xf0 {
		buffer[index]++
	}
	c.offset += count
	return count, err
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

type testServer struct {
	address string
	gate    *fault.Gate
	stop    func()
}

func startServer(t testing.TB, format codec.Format, backend wireserver.Backend) testServer {
	return startServerAt(t, format, backend, "127.0.0.1:0")
}

func startServerAt(t testing.TB, format codec.Format, backend wireserver.Backend, address string) testServer {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	testsupport.RequireNoError(t, err)
	if strings.Contains(t.Name(), grpcVariant) {
		listener = rewritingListener{listener}
	}
	ctx, cancel := context.WithCancel(context.Background())
	gate, result := new(fault.Gate), make(chan error, 1)
	go func() { result <- wireserver.Serve(ctx, format, gate.WrapListener(listener), backend) }()
	stop := sync.OnceFunc(func() {
		cancel()
		testsupport.RequireNoError(t, receiveValue(t, result))
		gate.SetBlocked(false)
	})
	t.Cleanup(stop)
	return testServer{address: listener.Addr().String(), gate: gate, stop: stop}
}

func dialSession(t testing.TB, format codec.Format, address string, dial network.DialFunc) *wire.Connection {
	t.Helper()
	connection, err := wire.DialSession(newContext(t), format, address,
		kv.Hello{Client: 7, Group: "group", Address: "forged"}, dial)
	testsupport.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func newEndpointClient(t testing.TB, format codec.Format, address string, dial network.DialFunc) *wire.EndpointClient {
	client := wire.NewEndpointClient(format, address, dial)
	t.Cleanup(client.Close)
	return client
}

// startCall runs call on a goroutine and returns the channel of its error.
func startCall[Request, Response any](
	ctx context.Context, call func(context.Context, Request) (Response, error), request Request,
) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := call(ctx, request)
		result <- err
	}()
	return result
}

func receiveValue[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("nothing was received within %s", testTimeout)
		panic("unreachable")
	}
}

func requireCode(t testing.TB, err error, expected kv.Code) {
	t.Helper()
	//nolint:errorlint // the interface promises an unwrapped *kv.Error
	if actual, ok := err.(*kv.Error); !ok || actual.Code != expected {
		t.Fatalf("error is %#v; expected code %d", err, expected)
	}
}

type observedConnection struct {
	net.Conn
	onRead func(count int)
}

func (c observedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.onRead(count)
	return count, err
}

// observeReads returns a dialer that calls onRead after each read. Its connections
// have a small receive buffer and expose no descriptor.
func observeReads(onRead func(count int)) network.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return observedConnection{Conn: conn, onRead: onRead}, conn.(*net.TCPConn).SetReadBuffer(256 << 10)
	}
}
