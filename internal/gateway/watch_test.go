package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// openSessions returns a service and enough of its sessions that some share each connection to a node.
func (s *site) openSessions() (*gateway.Service, []kv.Session) {
	service, err := gateway.Connect(s.ctx, []client.Cluster{
		{Protocol: s.Source.Version.String(), Endpoints: s.Source.Endpoints},
	}, 0, network.DialTCP, nil)
	testsupport.RequireNoError(s.tb, err)
	s.tb.Cleanup(service.Close)
	sessions := make([]kv.Session, 17)
	for index := range sessions {
		sessions[index], err = service.Open(kv.Hello{})
		testsupport.RequireNoError(s.tb, err)
		s.tb.Cleanup(sessions[index].Close)
	}
	return service, sessions
}

func (s *site) putValue(service kv.Service, key string, value []byte) kv.Revision {
	response, err := service.Do(s.ctx, &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(key), Value: value}}})
	testsupport.RequireNoError(s.tb, err)
	return response.Revision
}

func (s *site) attachWatch(session kv.Session, id kv.WatchID, key string) {
	testsupport.RequireNoError(s.tb,
		session.Send(&kv.SessionMessage{
			Attach: []kv.WatchRequest{{ID: id, Keys: kv.SingleKey(key), StartRevision: 1}},
		}))
}

// receiveEvents returns the revisions of each watch once there are eventCount in all, and the watches that ended
// before.
func (s *site) receiveEvents(
	session kv.Session, eventCount int,
) (revisions map[kv.WatchID][]kv.Revision, ended []kv.WatchEnd) {
	revisions = map[kv.WatchID][]kv.Revision{}
	for eventCount > 0 {
		update, err := session.Receive(s.ctx)
		testsupport.RequireNoError(s.tb, err)
		for _, batch := range update.Watches {
			for _, event := range batch.Events {
				revisions[batch.ID], eventCount = append(revisions[batch.ID], event.KV.ModRevision), eventCount-1
			}
		}
		ended = append(ended, update.Ended...)
		if slices.ContainsFunc(ended, func(end kv.WatchEnd) bool { return end.ID == 1 }) {
			break
		}
	}
	return revisions, ended
}

func TestWatchLimitAppliesToEachClient(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	service, sessions := s.openSessions()
	for id := range kv.WatchID(watch.MaxWatchesPerStream + 1) {
		s.attachWatch(sessions[0], id+2, fmt.Sprint("key-", id+2))
	}
	s.putValue(service, fmt.Sprint("key-", watch.MaxWatchesPerStream+1), nil)
	if _, ended := s.receiveEvents(sessions[0], 1); len(ended) != 1 || ended[0].ID != watch.MaxWatchesPerStream+2 ||
		ended[0].Error.Code != kv.CodeLimitExceeded {
		t.Fatalf("these watches ended: %v; expected the refusal of the last one", ended)
	}

	revision := s.putValue(service, "bystander", nil)
	for _, session := range sessions[1:] {
		s.attachWatch(session, 1, "bystander")
		if revisions, ended := s.receiveEvents(session, 1); len(ended) > 0 || revisions[1][0] != revision {
			t.Fatalf("another client's watch got %v and %v; expected revision %d", revisions, ended, revision)
		}
	}
}

func TestWatchCatchesUpAfterItsEvents(t *testing.T) {
	t.Parallel()
	// The events exceed one update.
	const putCount, valueBytes = 40, 256 << 10
	s := startSite(t)
	service, sessions := s.openSessions()
	for range putCount {
		s.putValue(service, "backlog", make([]byte, valueBytes))
	}
	for key, expectedCount := range map[string]int{"backlog": putCount, "idle": 0} {
		session := sessions[len(key)]
		s.attachWatch(session, 1, key)
		for eventCount, isCaughtUp := 0, false; !isCaughtUp; {
			update, err := session.Receive(s.ctx)
			testsupport.RequireNoError(t, err)
			for _, batch := range update.Watches {
				eventCount += len(batch.Events)
			}
			if isCaughtUp = len(update.CaughtUp) > 0; isCaughtUp && eventCount != expectedCount {
				t.Fatalf("the watch of %q caught up after %d events, expected %d", key, eventCount, expectedCount)
			}
		}
	}
}
