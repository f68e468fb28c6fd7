package wire_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// requireProgress skips heartbeats, and fails unless the next update has the expected progress.
func requireProgress(t *testing.T, connection *wire.Connection, expected kv.Revision) {
	t.Helper()
	for ctx := newContext(t); ; {
		update, err := connection.Receive(ctx)
		testsupport.RequireNoError(t, err)
		if update.Progress == expected {
			return
		}
		if update.Progress != 0 {
			t.Fatalf("update has progress %d, expected %d", update.Progress, expected)
		}
	}
}

func TestPeriodicUpdateWaitsForAnotherMessage(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		// Without a Report there is no heartbeat, so only this test's messages can carry a periodic update.
		connection, session, _ := openSession(t, format, newMockService())
		session.updates <- &kv.Update{Progress: 1, IsPeriodic: true}
		session.updates <- &kv.Update{Progress: 2}
		requireProgress(t, connection, 2)
		_, err := connection.Do(newContext(t), newPut([]byte("must not carry progress 1")))
		testsupport.RequireNoError(t, err)

		// The server has stored the first update when it takes the second.
		for range 2 {
			session.updates <- &kv.Update{Progress: 3, IsPeriodic: true}
		}
		_, err = connection.Do(newContext(t), newPut([]byte("carries progress 3")))
		testsupport.RequireNoError(t, err)
		requireProgress(t, connection, 3)
	})
}

func TestPeriodicUpdateIsSentAsAHeartbeatOrForAProbe(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		for _, message := range []*kv.SessionMessage{{Report: &kv.Report{Active: true}}, {RequestProgress: true}} {
			connection, session, _ := openSession(t, format, newMockService())
			testsupport.RequireNoError(t, connection.Send(message))
			receiveValue(t, session.messages)
			session.updates <- &kv.Update{Progress: 1, IsPeriodic: true}
			requireProgress(t, connection, 1)
		}
	})
}

func TestSessionAgeFollowsEach8KiBOfEvents(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		connection, session, _ := openSession(t, format, newMockService())
		for index := range 4 {
			session.updates <- &kv.Update{
				Watches: []kv.WatchEvents{{ID: 1, Events: []kv.Event{{KV: kv.KeyValue{Value: make([]byte, 4<<10)}}}}},
			}
			update, err := connection.Receive(newContext(t))
			testsupport.RequireNoError(t, err)
			if (update.SessionAge > 0) != (index%2 == 1) {
				t.Errorf("update %d has SessionAge %v, expected one in every second update", index, update.SessionAge)
			}
		}
	})
}
