package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// followRevisions checks that session gets each revision from next through last once, and no progress ahead of them.
func followRevisions(ctx context.Context, session kv.Session, next, last kv.Revision) error {
	for next <= last {
		update, err := session.Receive(ctx)
		if err != nil || len(update.Ended) > 0 {
			return fmt.Errorf("the watch ended before revision %d: %v, %w", next, update, err)
		}
		for _, batch := range update.Watches {
			for _, event := range batch.Events {
				if event.KV.ModRevision != next {
					return fmt.Errorf("the watch got revision %d, expected %d", event.KV.ModRevision, next)
				}
				next++
			}
		}
		if update.Progress >= next {
			return fmt.Errorf("the progress is %d before the event at revision %d", update.Progress, next)
		}
		if err := session.Send(&kv.SessionMessage{RequestProgress: len(update.Watches) > 0}); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) countSourceWatches() (count int64) {
	for _, status := range s.monitor.Source.GetView().GetRecent() {
		for _, clients := range status.Groups {
			count += clients.WatchCount
		}
	}
	return count
}

func TestWatchesOfTheSameKeysShareOneWatchOnANode(t *testing.T) {
	t.Parallel()
	const putCount, valueBytes = 400, 32 << 10
	s := startSite(t)
	service, sessions := s.openSessions()
	first := s.putValue(service, "shared/", nil)
	last := first + putCount
	attach := func(session kv.Session, start kv.Revision) error {
		request := kv.WatchRequest{ID: 1, Keys: kv.Prefix("shared/"), StartRevision: start}
		return session.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{request}})
	}
	// One session reads nothing until the end, and one leaves midway. The others join at various distances.
	stalled, leaving := sessions[0], sessions[1]
	testsupport.RequireNoError(t, attach(stalled, first))
	testsupport.RequireNoError(t, attach(leaving, first))
	var readers errgroup.Group
	readers.Go(func() error {
		defer leaving.Close()
		return followRevisions(s.ctx, leaving, first, first+putCount/2)
	})
	for index := range putCount {
		revision := s.putValue(service, fmt.Sprint("shared/", index%7), make([]byte, valueBytes))
		if sessionIndex := 2 + index/20; index%20 == 0 && sessionIndex < len(sessions) {
			start := max(first, revision+10-kv.Revision(sessionIndex%4*15))
			testsupport.RequireNoError(t, attach(sessions[sessionIndex], start))
			readers.Go(func() error { return followRevisions(s.ctx, sessions[sessionIndex], start, last) })
		}
	}
	testsupport.RequireNoError(t, readers.Wait())
	testsupport.RequireNoError(t, followRevisions(s.ctx, stalled, first, last))

	s.waitUntil(func() error {
		s.putValue(service, "shared/", nil)
		time.Sleep(10 * time.Millisecond)
		if count := s.countSourceWatches(); count != 1 {
			return fmt.Errorf("the nodes have %d watches, expected 1", count)
		}
		return nil
	})
	for _, session := range sessions {
		session.Close()
	}
	s.waitUntil(func() error {
		if count := s.countSourceWatches(); count != 0 {
			return fmt.Errorf("the nodes have %d watches, expected none", count)
		}
		return nil
	})
}

func TestProgressRequestsShareTheScansOfALargeSession(t *testing.T) {
	t.Parallel()
	const watchCount, requestCount, minInterval = 5000, 5, 100 * time.Millisecond
	s := startSite(t)
	service, sessions := s.openSessions()
	session := sessions[0]
	s.putValue(service, "other", nil)
	for id := range kv.WatchID(watchCount) {
		s.attachWatch(session, id+1, fmt.Sprint("idle/", id))
	}
	for caughtUpCount := 0; caughtUpCount < watchCount; {
		update, err := session.Receive(s.ctx)
		testsupport.RequireNoError(t, err)
		caughtUpCount += len(update.CaughtUp)
	}
	start := time.Now()
	for range 1 + requestCount {
		testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{RequestProgress: true}))
		_, err := session.Receive(s.ctx)
		testsupport.RequireNoError(t, err)
	}
	// One of the updates may be a heartbeat that was due anyway.
	if elapsed, expected := time.Since(start), (requestCount-1)*minInterval; elapsed < expected {
		t.Errorf("%d progress updates took %v, expected at least %v", 1+requestCount, elapsed, expected)
	}
}
