package etcdgateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const keyCount = 7

// fakeUpstream puts the key r modulo keyCount at each revision r.
type fakeUpstream struct {
	// backlogLoadCount counts the watches of all keys, after the first, that begin far behind.
	backlogLoadCount                            atomic.Int64
	head, compaction, watchCount, previousCount atomic.Int64
	canWatchRanges                              bool
	// The revisions between gapStart and gapEnd do not exist, as on a restored v2 cluster.
	gapStart, gapEnd int64
	// isOutrun stops a watch of all keys that lags by more than maxLagRevisionCount, as a busy etcd's never catches up.
	isOutrun bool
}

func getKey(revision int64) string { return fmt.Sprint(revision % keyCount) }

func (u *fakeUpstream) ReadRevision(ctx context.Context) (int64, error) {
	return u.head.Load(), ctx.Err()
}

func (u *fakeUpstream) CanWatchRanges() bool { return u.canWatchRanges }

func (u *fakeUpstream) WatchKeys(ctx context.Context, keys *kv.KeyRange, after int64, withPrevious bool,
	deliver func([]protocol.Revision),
) error {
	if u.watchCount.Add(1) > 1 && keys == nil && u.head.Load()-after > maxLagRevisionCount {
		u.backlogLoadCount.Add(1)
	}
	for wakeup.Sleep(ctx, 100*time.Microsecond) {
		head := u.head.Load()
		if compaction := u.compaction.Load(); after+1 < compaction {
			return etcd.CompactedError{FirstRevision: compaction}
		}
		if u.gapStart < after && after < u.gapEnd {
			return etcd.CompactedError{FirstRevision: u.gapEnd}
		}
		if u.isOutrun && keys == nil && head-after > maxLagRevisionCount {
			continue
		}
		var revisions []protocol.Revision
		for last := min(head, after+1+rand.Int64N(100)); after < last; {
			if after == u.gapStart && u.gapEnd != 0 {
				after = u.gapEnd
				revisions = append(revisions, protocol.Revision{Number: after})
				break
			}
			after++
			event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(getKey(after)), ModRevision: after, Version: 1}}
			if withPrevious {
				u.previousCount.Add(1)
				event.Kv.Version, event.PrevKv = 2,
					&mvccpb.KeyValue{Key: event.Kv.Key, ModRevision: after - 1, Version: 1}
			}
			if keys == nil || keys.Contains(event.Kv.Key) {
				revisions = append(revisions, protocol.Revision{Number: after, Events: []*mvccpb.Event{event}})
			} else if after == last {
				revisions = append(revisions, protocol.Revision{Number: after})
			}
		}
		if len(revisions) > 0 {
			deliver(revisions)
		}
	}
	return ctx.Err()
}

// startHistory returns a history that holds about 2,000 revisions.
func startHistory(t *testing.T, head int64, canWatchRanges bool) (*history, *fakeUpstream) {
	source := &fakeUpstream{canWatchRanges: canWatchRanges}
	return runHistory(t, source, head), source
}

func runHistory(t *testing.T, source *fakeUpstream, head int64) *history {
	source.head.Store(head)
	h := newHistory(source)
	h.maxBytes = 256 << 10
	var task sync.WaitGroup
	task.Go(func() { h.run(t.Context()) })
	t.Cleanup(task.Wait)
	testsupport.WaitUntil(t, 10*time.Second, "the history has a revision", func() bool { return h.GetRevision() > 0 })
	return h
}

// receiveThrough watches the key of revision start, and checks each event and Progress until last.
func receiveThrough(ctx context.Context, h *history, start, last int64) error {
	return receiveEvents(ctx, h, start, last, false)
}

func receiveEvents(ctx context.Context, h *history, start, last int64, withPrevious bool) error {
	// This only detects a hang. The race detector turns a second of work into 10 to 30.
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	s := newSession(h)
	defer s.Close()
	request := kv.WatchRequest{ID: 1, Keys: kv.SingleKey(getKey(start)), StartRevision: kv.Revision(start),
		WithPrevious: withPrevious}
	if err := s.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{request}}); err != nil {
		return err
	}
	for expected, isCaughtUp := kv.Revision(start), false; expected <= kv.Revision(last); {
		update, err := s.Receive(ctx)
		if err != nil {
			return fmt.Errorf("a watch from %d waits for revision %d: %w", start, expected, err)
		}
		for _, batch := range update.Watches {
			for _, event := range batch.Events {
				if event.KV.ModRevision != expected {
					return fmt.Errorf("a watch from %d got revision %d, expected %d", start, event.KV.ModRevision,
						expected)
				}
				if withPrevious && event.Previous == nil {
					return fmt.Errorf("a watch from %d got revision %d without its previous value", start, expected)
				}
				expected += keyCount
			}
		}
		if len(update.Ended) > 0 {
			return &update.Ended[0].Error
		}
		isCaughtUp = isCaughtUp || len(update.CaughtUp) > 0
		if isCaughtUp && update.Progress >= expected {
			return fmt.Errorf("a watch from %d got progress %d before revision %d", start, update.Progress, expected)
		}
	}
	return nil
}

func TestWatchesFromAnyRevisionOutliveEviction(t *testing.T) {
	t.Run("loads of all keys", func(t *testing.T) { runLaggingWatches(t, false) })
	t.Run("loads of ranges", func(t *testing.T) { runLaggingWatches(t, true) })
}

func runLaggingWatches(t *testing.T, canWatchRanges bool) {
	const first, last = 20_000, 30_000
	h, source := startHistory(t, first, canWatchRanges)
	var watchers sync.WaitGroup
	for range 2 * maxRangeLoadCount {
		watchers.Go(func() {
			if err := receiveThrough(t.Context(), h, 2+rand.Int64N(last-2), last); err != nil {
				t.Error(err)
			}
		})
	}
	for source.head.Add(50) < last {
		time.Sleep(time.Millisecond)
	}
	watchers.Wait()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	totalSize := 0
	for _, held := range h.segments {
		totalSize += held.size
	}
	if totalSize > h.maxBytes*5/4 {
		t.Errorf("the history holds %d bytes, expected about %d", totalSize, h.maxBytes)
	}
}

func TestCurrentWatchesShareOneUpstreamWatch(t *testing.T) {
	h, source := startHistory(t, 100, true)
	source.head.Store(1000)
	for start := range int64(100) {
		testsupport.RequireNoError(t, receiveThrough(t.Context(), h, 101+start, 1000))
	}
	if count := source.watchCount.Load(); count != 1 {
		t.Errorf("the history opened %d watches, expected 1", count)
	}
}

func TestLongBacklogOfAllKeysDelaysNoWatch(t *testing.T) {
	const head = 2 * maxLagRevisionCount
	source := &fakeUpstream{canWatchRanges: true, isOutrun: true}
	h := runHistory(t, source, 100)
	source.head.Store(head)
	testsupport.RequireNoError(t, receiveThrough(t.Context(), h, 101, 1000))
	testsupport.RequireNoError(t, receiveThrough(t.Context(), h, head, source.head.Add(100)))
	if count := source.backlogLoadCount.Load(); count != 0 {
		t.Errorf("the history began %d loads of the backlog of all keys, expected none", count)
	}
}

func TestCompactionEndsOnlyTheWatchesBeforeIt(t *testing.T) {
	h, source := startHistory(t, 100, true)
	// The compaction overtakes the history's own watch too.
	source.compaction.Store(500)
	source.head.Store(1000)
	err := kv.ConvertError(receiveThrough(t.Context(), h, 499, 1000))
	if err == nil || err.Code != kv.CodeCompacted || err.CompactRevision != 500 {
		t.Errorf("a watch from revision 499 returned %+v, expected a compaction at 500", err)
	}
	testsupport.RequireNoError(t, receiveThrough(t.Context(), h, 500, 1000))
}

func TestPreviousValuesAreLoadedFromTheFirstWatchThatNeedsThem(t *testing.T) {
	for _, canWatchRanges := range []bool{false, true} {
		const first, last = 1000, 6000
		h, source := startHistory(t, first, canWatchRanges)
		source.head.Store(2 * first)
		testsupport.RequireNoError(t, receiveThrough(t.Context(), h, 2, first))
		if count := source.previousCount.Load(); count != 0 {
			t.Errorf("etcd read %d previous values, expected none", count)
		}
		var watchers sync.WaitGroup
		for index := range 20 {
			watchers.Go(func() {
				if err := receiveEvents(t.Context(), h, 2+rand.Int64N(3*first), last, index >= 10); err != nil {
					t.Error(err)
				}
			})
			source.head.Add(100)
			time.Sleep(time.Millisecond)
		}
		source.head.Store(last)
		watchers.Wait()
	}
}

// A client that has seen a revision inside the gap has seen a history that the restore has lost.
func TestWatchFromInsideAGapIsNotServedFromMemory(t *testing.T) {
	for _, canWatchRanges := range []bool{false, true} {
		const gapStart, gapEnd = 100, 100 + replication.MinBumpLength
		source := &fakeUpstream{canWatchRanges: canWatchRanges, gapStart: gapStart, gapEnd: gapEnd}
		h := runHistory(t, source, gapEnd+100)
		receiveUpdate := func(start kv.Revision) (update *kv.Update) {
			s := newSession(h)
			defer s.Close()
			request := kv.WatchRequest{ID: 1, Keys: kv.SingleKey("0"), StartRevision: start}
			testsupport.RequireNoError(t, s.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{request}}))
			for update == nil || len(update.CaughtUp)+len(update.Ended) == 0 {
				var err error
				update, err = s.Receive(t.Context())
				testsupport.RequireNoError(t, err)
			}
			return update
		}
		if update := receiveUpdate(gapStart - 50); len(update.Ended) > 0 {
			t.Fatalf("the watch from before the gap ended with %+v", update.Ended)
		}
		update := receiveUpdate(gapStart + 50)
		if len(update.Ended) == 0 || update.Ended[0].Error.Code != kv.CodeCompacted {
			t.Errorf("the watch from inside the gap got %+v, expected the compacted error", update)
		}
	}
}
