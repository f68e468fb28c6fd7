package wire_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func dialMultiplexer(t testing.TB, format codec.Format, address string, dial network.DialFunc) wire.Multiplexer {
	t.Helper()
	multiplexer, err := wire.DialMultiplexer(newContext(t), format, address, dial)
	testsupport.RequireNoError(t, err)
	t.Cleanup(multiplexer.Close)
	return multiplexer
}

func openMultiplexedSession(t testing.TB, multiplexer wire.Multiplexer, hello kv.Hello) *wire.Connection {
	t.Helper()
	session, err := multiplexer.OpenSession(hello, version.Current)
	testsupport.RequireNoError(t, err)
	return session
}

func requireEcho(t testing.TB, session *wire.Connection, value []byte) {
	t.Helper()
	if response, err := session.Do(newContext(t), newPut(value)); err != nil ||
		!bytes.Equal(getValue(response), value) {
		t.Errorf("the echo of %d bytes differs, or failed with %v", len(value), err)
	}
}

func TestMultiplexedSessionsKeepTheirMessagesApart(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		service := newMockService()
		multiplexer := dialMultiplexer(t, format, startServer(t, format, wireserver.Backend{Service: service}).address,
			nil)
		var clients sync.WaitGroup
		for index := range 12 {
			hello := kv.Hello{
				Client: kv.ClientID(index), Group: fmt.Sprint("group", index), Address: fmt.Sprint("host:", index),
			}
			session, backend := openMultiplexedSession(t, multiplexer, hello), receiveValue(t, service.sessions)
			hello.IsMultiplexed = true
			if backend.hello != hello {
				t.Errorf("the backend got %+v, expected %+v", backend.hello, hello)
			}
			// The sizes alternate between one frame and several, whose fragments interleave with those of other
			// sessions.
			newValue := func(round int) []byte { return newPattern(100+round%2*200_000, index+round) }
			clients.Go(func() {
				for round := range 10 {
					backend.updates <- newUpdate(kv.Revision(round), newValue(round))
				}
			})
			clients.Go(func() {
				for round := range 10 {
					requireEcho(t, session, newValue(round))
					update, err := session.Receive(newContext(t))
					if err != nil || !bytes.Equal(update.Watches[0].Events[0].KV.Value, newValue(round)) {
						t.Errorf("update %d of session %d differs, or failed with %v", round, index, err)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestStalledSessionBlocksNoOther(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		service, heldCount := newMockService(), new(atomic.Int64)
		service.do = func(ctx context.Context, request *kv.Request) (*kv.Response, error) {
			if request.GetRevision != nil {
				heldCount.Add(1)
				<-ctx.Done()
				heldCount.Add(-1)
			}
			return echoRequest(request), nil
		}
		multiplexer := dialMultiplexer(t, format, startServer(t, format, wireserver.Backend{Service: service}).address,
			nil)
		stalled, stalledBackend := openMultiplexedSession(t, multiplexer, kv.Hello{}), receiveValue(t, service.sessions)
		other, otherBackend := openMultiplexedSession(t, multiplexer, kv.Hello{}), receiveValue(t, service.sessions)

		// The stalled session fills its slots and both of its windows.
		var results []<-chan error
		for range mux.MethodDo.GetMaxSlots() {
			results = append(results,
				startCall(newContext(t), stalled.Do, &kv.Request{GetRevision: &kv.RevisionRequest{}}))
		}
		testsupport.WaitUntil(t, testTimeout, "the calls have started", func() bool {
			return heldCount.Load() == mux.MethodDo.GetMaxSlots()
		})
		stalledBackend.updates <- newUpdate(1, newPattern(mux.UpdateWindowBytes, 0))
		for _, size := range []int{1, mux.MessageWindowBytes} {
			attach := []kv.WatchRequest{{Keys: kv.KeyRange{Key: newPattern(size, 0)}}}
			testsupport.RequireNoError(t, stalled.Send(&kv.SessionMessage{Attach: attach}))
		}

		for round := range 20 {
			requireEcho(t, other, newPattern(100_000, round))
			testsupport.RequireNoError(t, other.Send(&kv.SessionMessage{RequestProgress: true}))
			receiveValue(t, otherBackend.messages)
			otherBackend.updates <- newUpdate(kv.Revision(round), newPattern(100_000, round))
			_, err := other.Receive(newContext(t))
			testsupport.RequireNoError(t, err)
		}
		select {
		case stalledBackend.updates <- newUpdate(2, nil):
			t.Error("the server took an update beyond the stalled session's window")
		default:
		}

		stalled.Close()
		receiveValue(t, stalledBackend.closed)
		for _, result := range results {
			requireCode(t, receiveValue(t, result), kv.CodeUnavailable)
		}
		testsupport.WaitUntil(t, testTimeout, "the calls are cancelled", func() bool { return heldCount.Load() == 0 })
		requireEcho(t, other, []byte("after the close"))
	})
}

func TestFailureEndsOnlyItsSession(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		service := newMockService()
		multiplexer := dialMultiplexer(t, format, startServer(t, format, wireserver.Backend{Service: service}).address,
			nil)
		other, otherBackend := openMultiplexedSession(t, multiplexer, kv.Hello{}), receiveValue(t, service.sessions)

		failed, backend := openMultiplexedSession(t, multiplexer, kv.Hello{}), receiveValue(t, service.sessions)
		backend.sendErrors <- kv.NewError(kv.CodeLimitExceeded, "too many watches")
		testsupport.RequireNoError(t, failed.Send(&kv.SessionMessage{}))
		_, err := failed.Receive(newContext(t))
		requireCode(t, err, kv.CodeLimitExceeded)
		receiveValue(t, backend.closed)

		refused, err := multiplexer.OpenSession(kv.Hello{}, 0)
		testsupport.RequireNoError(t, err)
		_, err = refused.Do(newContext(t), newPut(newPattern(1<<20, 0)))
		requireCode(t, err, kv.CodeUnavailable)
		requireCode(t, refused.Err(), kv.CodeIncompatible)

		requireEcho(t, other, []byte("value"))
		multiplexer.Close()
		receiveValue(t, other.Done())
		receiveValue(t, otherBackend.closed)
		_, err = multiplexer.OpenSession(kv.Hello{}, version.Current)
		requireCode(t, err, kv.CodeUnavailable)
	})
}

func TestEvictionEndsOnlyItsSession(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		budgets, service := budget.NewSet(budget.Limits{1 << 20, poolBytes, poolBytes}), newMockService()
		address := startServer(t, format, wireserver.Backend{Service: service, Budgets: budgets}).address
		multiplexer := dialMultiplexer(t, format, address, nil)
		other, evicted := openMultiplexedSession(t, multiplexer, kv.Hello{}),
			openMultiplexedSession(t, multiplexer, kv.Hello{})
		// A session message is never refused, so this one takes the pool of requests past twice its size.
		attach := []kv.WatchRequest{{Keys: kv.KeyRange{Key: newPattern(3<<20, 0)}}}
		testsupport.RequireNoError(t, evicted.Send(&kv.SessionMessage{Attach: attach}))
		receiveValue(t, evicted.Done())
		requireErrorText(t, evicted.Err(), "memory budget")
		requireEcho(t, other, newPattern(100_000, 0))
		waitUntilUnused(t, budgets.Clients)
	})
}

func TestClosedSessionsLeaveTheLimitOfTheirConnection(t *testing.T) {
	address := startServer(t, codec.V2, wireserver.Backend{Service: new(tickedService)}).address
	multiplexer := dialMultiplexer(t, codec.V2, address, nil)
	var session *wire.Connection
	for range mux.MaxSessionCount {
		session = openMultiplexedSession(t, multiplexer, kv.Hello{})
	}
	_, err := multiplexer.OpenSession(kv.Hello{}, version.Current)
	requireCode(t, err, kv.CodeLimitExceeded)
	session.Close()
	testsupport.WaitUntil(t, testTimeout, "the server has confirmed the close", func() bool {
		session, err = multiplexer.OpenSession(kv.Hello{}, version.Current)
		return err == nil
	})
	requireEcho(t, session, []byte("value"))
}

func TestOnlyAGatewayPassesAnIdentity(t *testing.T) {
	const clientIdentity = "client/east/app"
	runForFormats(t, func(t *testing.T, format codec.Format) {
		root, service := t.TempDir(), newMockService()
		listener, err := security.Policy{Credentials: securitytest.Issue(t, root, "node/east/new")}.Listen(
			network.ClassClient, "127.0.0.1:0", security.ProtocolGRPC,
			security.Identity{Role: security.RoleClient}, security.Identity{Role: security.RoleBridge},
			security.Identity{Role: security.RoleGateway})
		testsupport.RequireNoError(t, err)
		serveListener(t, format, listener, wireserver.Backend{Service: service})
		address := listener.Addr().String()
		newDialer := func(identity string) network.DialFunc {
			return securitytest.Issue(t, root, identity).WrapDialer(network.DialTCP, anyNode)
		}
		requireIdentity := func(expected string) {
			t.Helper()
			if actual := receiveValue(t, service.sessions).hello.Identity; actual != expected {
				t.Errorf("the backend got identity %q, expected %q", actual, expected)
			}
		}

		for _, identity := range []string{"client/east/other", "bridge/east/b1"} {
			dial := newDialer(identity)
			_, err := wire.DialMultiplexer(newContext(t), format, address, dial)
			requireCode(t, err, kv.CodePermissionDenied)
			_, err = wire.DialSession(newContext(t), format, address, kv.Hello{Identity: clientIdentity}, dial)
			requireCode(t, err, kv.CodePermissionDenied)
			dialSession(t, format, address, dial)
			requireIdentity(identity)
		}
		multiplexer := dialMultiplexer(t, format, address, newDialer("gateway/east/g1"))
		for _, identity := range []string{"client/west/app", "bridge/east/b1", "orchestrator", "client/east/*"} {
			_, err := openMultiplexedSession(t, multiplexer, kv.Hello{Identity: identity}).Receive(newContext(t))
			requireCode(t, err, kv.CodePermissionDenied)
		}
		openMultiplexedSession(t, multiplexer, kv.Hello{Identity: clientIdentity})
		requireIdentity(clientIdentity)
		openMultiplexedSession(t, multiplexer, kv.Hello{})
		requireIdentity("gateway/east/g1")
	})
}

// tickedService has sessions that park, and that answer each tick with the service's progress, as those of a node do.
type tickedService struct {
	mockService
	progress, tickCount, openCount atomic.Int64
}

func (s *tickedService) Open(kv.Hello) (kv.Session, error) {
	session := &tickedSession{service: s}
	session.ready.Initialize()
	s.openCount.Add(1)
	return session, nil
}

type tickedSession struct {
	kv.Session
	service *tickedService
	ready   wakeup.Signal
	isDue   atomic.Bool
}

func (s *tickedSession) Send(*kv.SessionMessage) error { return nil }

func (s *tickedSession) HandleTick() {
	s.service.tickCount.Add(1)
	s.isDue.Store(true)
	s.ready.Send()
}

func (s *tickedSession) ReceiveOrPark(resume func()) (*kv.Update, error) {
	if !s.isDue.Swap(false) && s.ready.Park(resume) {
		return nil, nil
	}
	return &kv.Update{Progress: kv.Revision(s.service.progress.Load()), IsPeriodic: true}, nil
}

func (s *tickedSession) Close() {
	s.service.openCount.Add(-1)
	s.ready.Send()
}

// It counts the goroutines of the process, so it does not run in parallel.
func TestMultiplexedSessionsNeedNoGoroutineOrHeartbeat(t *testing.T) {
	testsupport.SkipIfShort(t)
	const sessionCount = 20_000
	service, receivedBytes := new(tickedService), new(atomic.Int64)
	address := startServer(t, codec.V2, wireserver.Backend{Service: service}).address
	goroutineCount := runtime.NumGoroutine()
	multiplexer := dialMultiplexer(t, codec.V2, address, observeReads(func(count int) {
		receivedBytes.Add(int64(count))
	}))
	sessions := make([]*wire.Connection, sessionCount)
	for index := range sessions {
		sessions[index] = openMultiplexedSession(t, multiplexer, kv.Hello{Client: kv.ClientID(index)})
		testsupport.RequireNoError(t, sessions[index].Send(&kv.SessionMessage{Report: &kv.Report{Active: true}}))
	}
	testsupport.WaitUntil(t, testTimeout, "each session has had a tick", func() bool {
		return service.tickCount.Load() >= sessionCount
	})
	if size := receivedBytes.Load(); size > sessionCount/10 {
		t.Errorf("%d active sessions without progress received %d bytes, expected only the connection's pongs",
			sessionCount, size)
	}
	// The server keeps up to 512 idle workers.
	testsupport.WaitUntil(t, testTimeout, "the sessions have parked", func() bool {
		return runtime.NumGoroutine() < goroutineCount+600
	})

	service.progress.Store(7)
	ctx := newContext(t)
	for index, session := range sessions {
		if update, err := session.Receive(ctx); err != nil || update.Progress != 7 {
			t.Fatalf("session %d received %+v and %v, expected progress 7", index, update, err)
		}
	}
	multiplexer.Close()
	testsupport.WaitUntil(t, testTimeout, "the sessions are closed", func() bool {
		return service.openCount.Load() == 0
	})
}

func TestIdleTimeEndsAMultiplexedConnectionAtBothEnds(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	service := newMockService()
	server := startServer(t, codec.V2, wireserver.Backend{Service: service})
	session := openMultiplexedSession(t, dialMultiplexer(t, codec.V2, server.address, nil), kv.Hello{})
	backend := receiveValue(t, service.sessions)
	server.gate.SetBlocked(true)
	receiveValue(t, session.Done())
	requireErrorText(t, session.Err(), "has been unresponsive")
	receiveValue(t, backend.closed)
}

// writeCounter hides the descriptor, so that every write passes through it.
type writeCounter struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c writeCounter) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// BenchmarkMultiplexedCalls keeps one call in flight on each of many sessions of one connection.
func BenchmarkMultiplexedCalls(b *testing.B) {
	for _, format := range formats {
		b.Run(format.String(), func(b *testing.B) {
			var writeCount, startedCount atomic.Int64
			address := startServer(b, format, wireserver.Backend{Service: new(tickedService)}).address
			multiplexer := dialMultiplexer(b, format, address,
				func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := network.DialTCP(ctx, address)
					return writeCounter{conn, &writeCount}, err
				})
			request, start := newPut(make([]byte, 100)), time.Now()
			var clients sync.WaitGroup
			for range 1000 {
				session := openMultiplexedSession(b, multiplexer, kv.Hello{})
				clients.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if _, err := session.Do(b.Context(), request); err != nil {
							b.Error(err)
						}
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "calls/s")
			b.ReportMetric(float64(b.N)/float64(writeCount.Load()), "calls/write")
		})
	}
}
