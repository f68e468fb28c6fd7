package wire_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func openSession(t *testing.T, format codec.Format, service *mockService) (*wire.Connection, *mockSession, testServer) {
	t.Helper()
	server := startServer(t, format, wireserver.Backend{Service: service})
	return dialSession(t, format, server.address, nil), receiveValue(t, service.sessions), server
}

// holdPuts makes service hold each put until it is cancelled. It returns the channel of their contexts.
func holdPuts(service *mockService, capacity int) <-chan context.Context {
	started := make(chan context.Context, capacity)
	service.do = func(ctx context.Context, request *kv.Request) (*kv.Response, error) {
		if request.Op.Put == nil {
			return echoRequest(request), nil
		}
		started <- ctx
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return started
}

func TestServerSetsHelloAddress(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		_, session, _ := openSession(t, format, newMockService())
		if hello := session.hello; hello.Client != 7 || hello.Group != "group" ||
			!strings.HasPrefix(hello.Address, "127.0.0.1:") {
			t.Fatalf("hello is %+v", hello)
		}
	})
}

func TestConcurrentCallsKeepTheirOwnData(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		connection, _, _ := openSession(t, format, newMockService())
		sizes := []int{1, 100, 2040, 2050, 32<<10 - 20, 32 << 10, 70_000, 300_000}
		values := make([][]byte, 96)
		var calls errgroup.Group
		for i := range values {
			calls.Go(func() error {
				response, err := connection.Do(newContext(t), newPut(newPattern(sizes[i%len(sizes)], i)))
				if err == nil {
					values[i] = getValue(response)
				}
				return err
			})
		}
		testsupport.RequireNoError(t, calls.Wait())
		// The comparison follows all calls, so that it detects a recycled buffer.
		for i, value := range values {
			if !bytes.Equal(value, newPattern(sizes[i%len(sizes)], i)) {
				t.Fatalf("call %d returned other data than it sent", i)
			}
		}
	})
}

func TestErrorsKeepTheirFields(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		expected := &kv.Error{
			Code: kv.CodeFenced, Message: "moved", CompactRevision: 3,
			Assignment: kv.Assignment{Cluster: "target", Epoch: 9},
		}
		service := newMockService()
		service.do = func(context.Context, *kv.Request) (*kv.Response, error) { return nil, expected }
		connection, _, _ := openSession(t, format, service)
		_, err := connection.Do(newContext(t), newPut(nil))
		if difference := cmp.Diff(expected, kv.ConvertError(err)); difference != "" {
			t.Fatal(difference)
		}
	})
}

func TestOpenErrorReachesClient(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		server := startServer(t, format,
			wireserver.Backend{Service: &mockService{openErr: kv.NewError(kv.CodeLimitExceeded, "too many sessions")}})
		_, err := wire.DialSession(newContext(t), format, server.address, kv.Hello{}, nil)
		requireCode(t, err, kv.CodeLimitExceeded)
	})
}

func TestSendErrorEndsSessionAndLeavesWriteOutcomeOpen(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		service := newMockService()
		started := holdPuts(service, 1)
		connection, session, _ := openSession(t, format, service)
		result := startCall(newContext(t), connection.Do, newPut(nil))
		receiveValue(t, started)
		session.sendErrors <- kv.NewError(kv.CodeLimitExceeded, "too many watches")
		testsupport.RequireNoError(t, connection.Send(&kv.SessionMessage{}))
		_, err := connection.Receive(newContext(t))
		requireCode(t, err, kv.CodeLimitExceeded)
		requireCode(t, receiveValue(t, result), kv.CodeUnavailable)
		receiveValue(t, session.closed)
	})
}

func TestSessionKeepsOrderAcrossSizesAndWindows(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		connection, session, _ := openSession(t, format, newMockService())
		const messageCount = 36
		getPattern := func(index int) []byte { return newPattern([]int{600_000, 1, 900}[index%3], index) }
		var senders errgroup.Group
		senders.Go(func() (err error) {
			for i := 0; i < messageCount && err == nil; i++ {
				err = connection.Send(&kv.SessionMessage{
					Attach: []kv.WatchRequest{{Keys: kv.KeyRange{Key: getPattern(i)}}},
				})
			}
			return err
		})
		senders.Go(func() error {
			for range messageCount {
				session.updates <- newUpdate(1, (<-session.messages).Attach[0].Keys.Key)
			}
			return nil
		})
		for i := range messageCount {
			update, err := connection.Receive(newContext(t))
			testsupport.RequireNoError(t, err)
			if !bytes.Equal(update.Watches[0].Events[0].KV.Value, getPattern(i)) {
				t.Fatalf("update %d does not echo message %d", i, i)
			}
		}
		testsupport.RequireNoError(t, senders.Wait())
	})
}

func TestSlowConsumersBlockNoReply(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		connection, session, _ := openSession(t, format, newMockService())
		testsupport.RequireNoError(t, connection.Send(&kv.SessionMessage{RequestProgress: true}))
		// 8 updates of 64 KiB fill the window of 512 KiB.
		for i := range 8 {
			session.updates <- newUpdate(kv.Revision(i), make([]byte, 64<<10))
		}
		_, err := connection.Do(newContext(t), newPut([]byte("value")))
		testsupport.RequireNoError(t, err)
		select {
		case session.updates <- newUpdate(8, nil):
			t.Fatal("the server pulled an update beyond the window")
		case <-time.After(100 * time.Millisecond):
		}
		go func() { session.updates <- newUpdate(8, nil) }()
		for i := range kv.Revision(9) {
			update, err := connection.Receive(newContext(t))
			testsupport.RequireNoError(t, err)
			if update.Progress != i {
				t.Fatalf("update %d has progress %d", i, update.Progress)
			}
		}
	})
}

func TestCancellationReachesServer(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		service := newMockService()
		started := holdPuts(service, 1)
		connection, _, _ := openSession(t, format, service)
		doUntil := func(ctx context.Context, request *kv.Request) (*kv.Response, error) {
			return connection.DoUntil(t.Context(), ctx.Done(), request)
		}
		for _, do := range []func(context.Context, *kv.Request) (*kv.Response, error){connection.Do, doUntil} {
			ctx, cancel := context.WithCancel(t.Context())
			result := startCall(ctx, do, newPut(nil))
			serverContext := receiveValue(t, started)
			cancel()
			if err := receiveValue(t, result); !errors.Is(err, context.Canceled) {
				t.Fatalf("error is %v; expected context.Canceled", err)
			}
			receiveValue(t, serverContext.Done())
		}
		_, err := connection.Do(newContext(t), &kv.Request{})
		testsupport.RequireNoError(t, err)
	})
}

func TestEitherSideClosingEndsEverything(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		for _, serverCloses := range []bool{false, true} {
			service := newMockService()
			started := holdPuts(service, 1)
			connection, session, server := openSession(t, format, service)
			result := startCall(newContext(t), connection.Do, newPut(nil))
			serverContext := receiveValue(t, started)
			if serverCloses {
				server.stop()
			} else {
				connection.Close()
			}
			receiveValue(t, connection.Done())
			receiveValue(t, serverContext.Done())
			receiveValue(t, session.closed)
			requireCode(t, receiveValue(t, result), kv.CodeUnavailable)
			_, err := connection.Receive(newContext(t))
			requireCode(t, err, kv.CodeUnavailable)
			requireCode(t, connection.Send(&kv.SessionMessage{}), kv.CodeUnavailable)
		}
	})
}

func TestStalledPeerBlocksNoCallerPastItsContext(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		service := newMockService()
		started := holdPuts(service, 1024)
		connection, _, server := openSession(t, format, service)
		server.gate.SetBlocked(true)
		// Together these exceed the socket buffers and gRPC's window.
		for _, size := range []int{1 << 20, 1000} {
			var calls sync.WaitGroup
			for range 24 {
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
					defer cancel()
					if _, err := connection.Do(ctx, newPut(make([]byte, size))); !errors.Is(err,
						context.DeadlineExceeded) {
						t.Errorf("error is %v; expected context.DeadlineExceeded", err)
					}
				})
			}
			calls.Wait()
		}
		server.gate.SetBlocked(false)
		// No cancellation may overtake the fragments of its request.
		for range 4 {
			receiveValue(t, receiveValue(t, started).Done())
		}
		_, err := connection.Do(newContext(t), &kv.Request{})
		testsupport.RequireNoError(t, err)
	})
}

func TestSmallReplyOvertakesLargeMessages(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		large := newPattern(12<<20, 1)
		service := newMockService()
		service.do = func(_ context.Context, request *kv.Request) (*kv.Response, error) {
			if request.Op.Put != nil {
				return newValueResponse(large), nil
			}
			return echoRequest(request), nil
		}
		server := startServer(t, format, wireserver.Backend{Service: service})
		// The client stops reading after 1 MiB, until the small call has been sent.
		paused, resume := make(chan struct{}), make(chan struct{})
		pause := sync.OnceFunc(func() {
			close(paused)
			<-resume
		})
		var readBytes atomic.Int64
		connection := dialSession(t, format, server.address, observeReads(func(count int) {
			if readBytes.Add(int64(count)) > 1<<20 {
				pause()
			}
			// A link of 100 MB/s.
			time.Sleep(time.Duration(count) * 10 * time.Nanosecond)
		}))
		receiveValue(t, service.sessions).updates <- newUpdate(1, large)
		largeResult := make(chan *kv.Response, 1)
		go func() {
			response, _ := connection.Do(newContext(t), newPut(nil))
			largeResult <- response
		}()
		receiveValue(t, paused)
		smallResult := startCall(newContext(t), connection.Do, &kv.Request{})
		close(resume)
		testsupport.RequireNoError(t, receiveValue(t, smallResult))
		if count := readBytes.Load(); count >= int64(len(large)) {
			t.Errorf("the small reply followed %d bytes, at least one whole large message", count)
		}
		update, err := connection.Receive(newContext(t))
		testsupport.RequireNoError(t, err)
		if !bytes.Equal(getValue(receiveValue(t, largeResult)), large) ||
			!bytes.Equal(update.Watches[0].Events[0].KV.Value, large) {
			t.Fatal("a large message was corrupted")
		}
	})
}

func TestOversizedRequestFailsLocally(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		connection, _, _ := openSession(t, format, newMockService())
		_, err := connection.Do(newContext(t), newPut(make([]byte, 2<<20)))
		requireCode(t, err, kv.CodeRequestTooLarge)
		_, err = connection.Do(newContext(t), newPut(make([]byte, 2<<20-100)))
		testsupport.RequireNoError(t, err)
	})
}

func TestInFlightLimitDelaysRequestsButNoRenewal(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		const limit = 4096
		service := newMockService()
		started := holdPuts(service, limit+1)
		connection, _, _ := openSession(t, format, service)
		ctx, cancel := context.WithCancel(t.Context())
		for range limit {
			startCall(ctx, connection.Do, newPut(nil))
		}
		for range limit {
			receiveValue(t, started)
		}
		waiting := startCall(newContext(t), connection.Do, &kv.Request{})
		_, err := connection.Do(newContext(t), &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{1}}})
		testsupport.RequireNoError(t, err)
		select {
		case err := <-waiting:
			t.Fatalf("a call past the limit ended with %v; expected it to wait", err)
		case <-time.After(50 * time.Millisecond):
		}
		cancel()
		testsupport.RequireNoError(t, receiveValue(t, waiting))
	})
}

func TestDialHonoursContextInPartition(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		server := startServer(t, format, wireserver.Backend{Service: newMockService()})
		server.gate.SetBlocked(true)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := wire.DialSession(ctx, format, server.address, kv.Hello{}, new(fault.Gate).WrapDialer(network.DialTCP))
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error is %v; expected context.DeadlineExceeded", err)
		}
	})
}
