package wire_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// Both ends of unpolledSessionCount sessions are the 256 connections of a process whose reads never park.
	unpolledSessionCount = 128
	polledSessionCount   = 160
	// maxExtraCount allows for the goroutines and descriptors that belong to no session, such as the poller's.
	maxExtraCount = 16
)

// parkingService opens sessions that answer each message with an update, and refuse a message with Cancel.
type parkingService struct {
	mockService
	openCount atomic.Int64
}

func (s *parkingService) Open(kv.Hello) (kv.Session, error) {
	s.openCount.Add(1)
	session := &parkingSession{service: s}
	session.ready.Initialize()
	return session, nil
}

type parkingSession struct {
	service      *parkingService
	ready        wakeup.Signal
	isClosed     atomic.Bool
	messageCount atomic.Int64
	updateCount  int64
}

func (s *parkingSession) Send(message *kv.SessionMessage) error {
	if len(message.Cancel) > 0 {
		return kv.NewError(kv.CodeInvalidRequest, "Cancel is not empty")
	}
	s.messageCount.Add(1)
	s.ready.Send()
	return nil
}

func (s *parkingSession) pollUpdate() (*kv.Update, error) {
	if s.isClosed.Load() {
		return nil, kv.ErrUnavailable
	}
	if s.updateCount == s.messageCount.Load() {
		return nil, nil
	}
	s.updateCount++
	return &kv.Update{Progress: kv.Revision(s.updateCount)}, nil
}

func (s *parkingSession) Receive(ctx context.Context) (*kv.Update, error) {
	return wakeup.PollOrWait(ctx, &s.ready, s.pollUpdate)
}

func (s *parkingSession) ReceiveOrPark(resume func()) (*kv.Update, error) {
	return wakeup.PollOrPark(&s.ready, s.pollUpdate, resume)
}

func (s *parkingSession) Close() {
	s.service.openCount.Add(-1)
	s.isClosed.Store(true)
	s.ready.Send()
}

// parkingClient passes the results of ReceiveOrPark to channels.
type parkingClient struct {
	connection *wire.Connection
	updates    chan *kv.Update
	result     chan error
	progress   kv.Revision
}

func (c *parkingClient) receiveUntilParked() {
	update, err := c.connection.ReceiveOrPark(c.receiveUntilParked)
	for ; update != nil; update, err = c.connection.ReceiveOrPark(c.receiveUntilParked) {
		c.updates <- update
	}
	if err != nil {
		c.result <- err
	}
}

// parkingFixture is a server and its clients.
type parkingFixture struct {
	t       *testing.T
	service parkingService
	clients []*parkingClient
	cancel  context.CancelFunc
	// served is closed when wireserver.Serve has returned.
	served chan struct{}
}

func startParkingFixture(t *testing.T, format codec.Format, useTLS bool) *parkingFixture {
	policy, dial := security.Policy{}, network.DialTCP
	if root := t.TempDir(); useTLS {
		policy.Credentials = securitytest.Issue(t, root, "node/east/new")
		dial = securitytest.Issue(t, root, "client/east/app").WrapDialer(dial, anyNode)
	}
	listener, err := policy.Listen(network.ClassClient, "127.0.0.1:0", security.ProtocolGRPC,
		security.Identity{Role: security.RoleClient})
	testsupport.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	f := &parkingFixture{t: t, cancel: cancel, served: make(chan struct{})}
	go func() {
		defer close(f.served)
		err := wireserver.Serve(ctx, format, listener, wireserver.Backend{Service: &f.service})
		if openCount := f.service.openCount.Load(); err != nil || openCount != 0 {
			t.Errorf("Serve returned %v with %d open sessions; expected nil and 0", err, openCount)
		}
	}()
	t.Cleanup(f.stopServer)
	for range unpolledSessionCount + polledSessionCount {
		client := &parkingClient{
			connection: dialSession(t, format, listener.Addr().String(), dial), updates: make(chan *kv.Update, 1),
			result: make(chan error, 1),
		}
		client.receiveUntilParked()
		f.clients = append(f.clients, client)
	}
	return f
}

func (f *parkingFixture) stopServer() {
	f.cancel()
	receiveValue(f.t, f.served)
}

func (f *parkingFixture) closeClients() {
	for _, client := range f.clients {
		client.connection.Close()
	}
}

func (f *parkingFixture) sendMessages(message *kv.SessionMessage) {
	for _, client := range f.clients {
		testsupport.RequireNoError(f.t, client.connection.Send(message))
	}
}

func (f *parkingFixture) sendInvalidMessages() {
	f.sendMessages(&kv.SessionMessage{Cancel: []kv.WatchID{1}})
}

func (f *parkingFixture) exchangeUpdates() {
	f.sendMessages(&kv.SessionMessage{RequestProgress: true})
	for index, client := range f.clients {
		client.progress++
		if update := receiveValue(f.t, client.updates); update.Progress != client.progress {
			f.t.Fatalf("session %d received Progress %d; expected %d", index, update.Progress, client.progress)
		}
	}
}

func (f *parkingFixture) exchangeCalls() {
	calls, ctx := errgroup.WithContext(newContext(f.t))
	for index, client := range f.clients {
		calls.Go(func() error {
			value := newPattern(1<<(index%19), index)
			response, err := client.connection.Do(ctx, newPut(value))
			if err == nil && !bytes.Equal(getValue(response), value) {
				return fmt.Errorf("the reply on session %d differs from the %d bytes sent", index, len(value))
			}
			return err
		})
	}
	testsupport.RequireNoError(f.t, calls.Wait())
}

// waitUntilParked repeats the updates, because a read loop parks only after a message.
func (f *parkingFixture) waitUntilParked() {
	testsupport.WaitUntil(f.t, testTimeout, "only unpolled connections have a goroutine", func() bool {
		f.exchangeUpdates()
		stacks := make([]byte, 8<<20)
		stacks = stacks[:runtime.Stack(stacks, true)]
		readerCount, senderCount := bytes.Count(stacks, []byte(").readMessages(")),
			bytes.Count(stacks, []byte(").sendUpdates("))
		return readerCount > 0 && readerCount+senderCount <= 2*unpolledSessionCount+maxExtraCount
	})
}

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	testsupport.RequireNoError(t, err)
	return len(entries)
}

// This test is not parallel, because it counts the goroutines and descriptors of the process.
func TestIdleSessionsParkAndReleaseTheirResources(t *testing.T) {
	testsupport.SkipIfShort(t)
	for _, ending := range []struct {
		name         string
		endSessions  func(*parkingFixture)
		expectedCode kv.Code
		tlsModes     []bool
	}{
		{"clients close", (*parkingFixture).closeClients, kv.CodeUnavailable, []bool{false}},
		{"backend refuses", (*parkingFixture).sendInvalidMessages, kv.CodeInvalidRequest, []bool{false}},
		{"server stops", (*parkingFixture).stopServer, kv.CodeUnavailable, []bool{false, true}},
	} {
		for _, format := range formats {
			for _, useTLS := range ending.tlsModes {
				t.Run(fmt.Sprintf("%s/%s/TLS=%t", ending.name, format, useTLS), func(t *testing.T) {
					goroutineCount, descriptorCount := runtime.NumGoroutine(), countDescriptors(t)
					f := startParkingFixture(t, format, useTLS)
					f.waitUntilParked()
					f.exchangeCalls()
					f.waitUntilParked()
					ending.endSessions(f)
					for _, client := range f.clients {
						requireCode(t, receiveValue(t, client.result), ending.expectedCode)
					}
					testsupport.WaitUntil(t, testTimeout, "every backend session is closed", func() bool {
						return f.service.openCount.Load() == 0
					})
					testsupport.WaitUntil(t, testTimeout, "every socket is closed", func() bool {
						return countDescriptors(t) <= descriptorCount+maxExtraCount
					})
					f.stopServer()
					testsupport.WaitUntil(t, testTimeout, "every goroutine has ended", func() bool {
						return runtime.NumGoroutine() <= goroutineCount+maxExtraCount
					})
				})
			}
		}
	}
}
