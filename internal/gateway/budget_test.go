package gateway_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestUnreadEventsStayInHistory(t *testing.T) {
	const watchCount, putCount, valueBytes = 20, 10, 256 << 10
	t.Parallel()
	s := startSite(t)
	service, sessions := s.openSessions()
	shared := budget.New(budget.Limits{budget.Updates: 8 << 20})
	for _, session := range sessions {
		session.(budget.Session).SetAccount(shared.OpenAccount(func() {}))
	}
	for id := range kv.WatchID(watchCount) {
		s.attachWatch(sessions[0], id+1, "key")
	}
	var expected []kv.Revision
	for range putCount {
		expected = append(expected, s.putValue(service, "key", make([]byte, valueBytes)))
	}
	for _, session := range sessions[1:] {
		s.attachWatch(session, 1, "key")
		if revisions, ended := s.receiveEvents(session, putCount); len(ended) > 0 ||
			!slices.Equal(revisions[1], expected) {
			t.Fatalf("a client that reads got %v and %v; expected %v", revisions, ended, expected)
		}
		session.Close()
	}
	if used := shared.GetUsage().Used[budget.Updates]; used == 0 || used > 4<<20 {
		t.Fatalf("the client that does not read holds %d bytes; expected about one batch of its %d", used,
			watchCount*putCount*valueBytes)
	}

	revisions, ended := s.receiveEvents(sessions[0], watchCount*putCount)
	for id := range kv.WatchID(watchCount) {
		if len(ended) > 0 || !slices.Equal(revisions[id+1], expected) {
			t.Fatalf("watch %d got %v and %v once it was read; expected %v", id+1, revisions[id+1], ended, expected)
		}
	}
	sessions[0].Close()
	if shared.GetUsage().Used != (budget.Limits{}) {
		t.Fatalf("%v remains in use", shared.GetUsage().Used)
	}
}

func TestLargeRevisionsArriveWholeAndInOrder(t *testing.T) {
	const keyCount, watchCount, roundCount = 6, 3, 2
	t.Parallel()
	s := startSite(t)
	service, sessions := s.openSessions()
	shared := budget.New(budget.Limits{budget.Updates: 8 << 20})
	sessions = sessions[:2]
	for _, session := range sessions {
		session.(budget.Session).SetAccount(shared.OpenAccount(func() {}))
		for id := range kv.WatchID(watchCount) {
			request := kv.WatchRequest{ID: id + 1, Keys: kv.Prefix("key"), StartRevision: 1, WithPrevious: true}
			testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{request}}))
		}
	}
	var expected []kv.Revision
	for range roundCount {
		for index := range keyCount {
			expected = append(expected, s.putValue(service, fmt.Sprint("key", index), make([]byte, 1<<20)))
		}
		response, err := service.Do(s.ctx, &kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("key")}}})
		testsupport.RequireNoError(t, err)
		expected = append(expected, slices.Repeat([]kv.Revision{response.Revision}, keyCount)...)
	}
	expected = append(expected, s.putValue(service, "key", nil))
	var readers sync.WaitGroup
	for _, session := range sessions {
		readers.Go(func() {
			defer session.Close()
			revisions, ended := s.receiveEvents(session, watchCount*len(expected))
			for id := range kv.WatchID(watchCount) {
				if len(ended) > 0 || !slices.Equal(revisions[id+1], expected) {
					t.Errorf("watch %d got %v and %v; expected %v", id+1, revisions[id+1], ended, expected)
				}
			}
		})
	}
	readers.Wait()
	if shared.GetUsage().Used != (budget.Limits{}) {
		t.Fatalf("%v remains in use", shared.GetUsage().Used)
	}
}
