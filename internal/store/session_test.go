package store_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// parkReceiver discards updates until session parks. The result reports whether resume was called.
func parkReceiver(t *testing.T, session kv.Session) func() bool {
	var isResumed atomic.Bool
	for {
		update, err := session.(mux.ParkingSession).ReceiveOrPark(func() { isResumed.Store(true) })
		testsupport.RequireNoError(t, err)
		if update == nil {
			return isResumed.Load
		}
	}
}

func TestParkedSessionResumesForProgressHeartbeatAndClose(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V2, false)
	c.do(newPut("key", "value"))
	session, err := c.nodes[0].Open(kv.Hello{Client: 1})
	testsupport.RequireNoError(t, err)
	defer session.Close()
	testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{Report: &kv.Report{Active: true}}))
	for _, step := range []struct {
		name        string
		trigger     func()
		isPeriodic  bool
		expectedErr error
	}{
		{"RequestProgress", func() {
			testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{RequestProgress: true}))
		}, false, nil},
		{"the heartbeat", func() {}, true, nil},
		{"Close", session.Close, false, kv.ErrUnavailable},
	} {
		isResumed := parkReceiver(t, session)
		step.trigger()
		testsupport.WaitUntil(t, testTimeout, step.name+" resumes the receiver", isResumed)
		update, err := session.Receive(c.newContext())
		if !errors.Is(err, step.expectedErr) {
			t.Fatalf("Receive after %s returned %v; expected %v", step.name, err, step.expectedErr)
		}
		if err == nil && update.Notice == nil && update.IsPeriodic != step.isPeriodic {
			t.Fatalf("the update after %s has IsPeriodic %t", step.name, update.IsPeriodic)
		}
	}
}

func TestMultiplexedSessionGetsProgressFromItsConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V2, false)
	ctx := c.newContext()
	multiplexer, err := wire.DialMultiplexer(ctx, codec.V2, c.address.Endpoints[0], nil)
	testsupport.RequireNoError(t, err)
	defer multiplexer.Close()
	openSession := func(isActive bool) *wire.Connection {
		session, err := multiplexer.OpenSession(kv.Hello{Client: 1}, version.Current)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{Report: &kv.Report{Active: isActive}}))
		return session
	}
	idle, active := openSession(false), openSession(true)
	// Three rounds outlast the heartbeat interval of an idle session that has a connection to itself.
	for range 3 {
		response, err := active.Do(ctx, newPut("key", "value"))
		testsupport.RequireNoError(t, err)
		for update := new(kv.Update); update.Progress < response.Revision; {
			update, err = active.Receive(ctx)
			testsupport.RequireNoError(t, err)
		}
	}
	for {
		update, err := idle.ReceiveOrPark(func() {})
		testsupport.RequireNoError(t, err)
		if update == nil {
			return
		}
		if update.Notice == nil {
			t.Errorf("the idle session received %+v, expected only notices", update)
		}
	}
}
