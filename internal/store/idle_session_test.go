package store_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestIdleSessionGetsNoticesButOnlyTheHeartbeatsOfItsHello(t *testing.T) {
	s := startSite(t)
	s.source.do(newPut("key", "value"))
	openSession := func(interval time.Duration) kv.Session {
		session, err := s.source.nodes[0].Open(kv.Hello{Client: 1, IdleInterval: interval})
		testsupport.RequireNoError(t, err)
		t.Cleanup(session.Close)
		return session
	}
	// Receive polls only while it is called, so the unresponsive session needs its own goroutine.
	unresponsive, updates := openSession(kv.MaxIdleHeartbeatInterval), make(chan *kv.Update, 100)
	go func() {
		defer close(updates)
		for update, err := unresponsive.Receive(t.Context()); err == nil; update, err = unresponsive.Receive(
			t.Context()) {
			updates <- update
		}
	}()
	<-updates
	// Release v0.1.0 asks for no interval. Its heartbeat follows the first timer of the unresponsive session.
	for legacy, ctx := openSession(0), s.source.newContext(); ; {
		update, err := legacy.Receive(ctx)
		testsupport.RequireNoError(t, err)
		if update.Notice == nil {
			break
		}
	}
	s.seed()
	for ctx := s.source.newContext(); ; {
		select {
		case update := <-updates:
			if update.Notice == nil {
				t.Fatalf("the session got heartbeat %+v before its IdleInterval", update)
			}
			if update.Notice.Linked {
				if count := update.Notice.SessionCount; count != 2 {
					t.Fatalf("SessionCount is %d, expected 2", count)
				}
				return
			}
		case <-ctx.Done():
			t.Fatal("the session got no notice of the link")
		}
	}
}
