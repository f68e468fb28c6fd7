package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// requireRevisions consumes watch and requires exactly one event for each revision from first through last.
func requireRevisions(ctx context.Context, t *testing.T, watch *client.Watch, first, last kv.Revision) {
	t.Helper()
	for expected := first; expected <= last; {
		events, err := watch.Next(ctx)
		testsupport.RequireNoError(t, err)
		for _, event := range events {
			if event.KV.ModRevision != expected {
				t.Fatalf("event has revision %d, expected %d", event.KV.ModRevision, expected)
			}
			expected++
		}
	}
}

func TestWatchesAndWritesContinueThroughMovesAndFailures(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	site.SetLinked(true)
	var watches []*client.Watch
	for range 10 {
		watch, err := c.Watch(ctx, kv.Prefix("/w/"), client.WatchOptions{})
		testsupport.RequireNoError(t, err)
		watches = append(watches, watch)
	}
	stop := make(chan struct{})
	var writers sync.WaitGroup
	writeCounts := make([]kv.Revision, 3)
	for i := range writeCounts {
		writers.Go(func() {
			for ; ; writeCounts[i]++ {
				select {
				case <-stop:
					return
				default:
				}
				if _, err := c.Put(ctx, fmt.Sprint("/w/", i), nil); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for round := range 6 {
		cluster := 1 - round%2
		site.Fence(cluster)
		site.Assign(cluster)
		waitForCluster(t, c, cluster)
		if round < 2 {
			site.FindNode(c).Kill()
		}
		revision := site.GetRevision()
		clienttest.WaitUntil(t, "writes continue", func() bool { return site.GetRevision() > revision+20 })
	}
	close(stop)
	writers.Wait()
	last := 1 + writeCounts[0] + writeCounts[1] + writeCounts[2]
	if site.GetRevision() != last {
		t.Errorf("store is at revision %d after %d acknowledged writes", site.GetRevision(), last-1)
	}
	for _, watch := range watches {
		requireRevisions(ctx, t, watch, 2, last)
	}
}

func TestMoveAttachesOnceAndKeepsTheOldSessionUntilCaughtUp(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	// A source without a link counts as obsolete while only the target has announced the move.
	site.SetLinked(true)
	var watch *client.Watch
	for range 10 {
		var err error
		watch, err = c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, watch.WaitCaughtUp(ctx))
	}
	site.SetFaults(clienttest.Target, clienttest.Faults{Lagging: true})
	assignedAt := time.Now()
	site.Assign(clienttest.Target)
	clienttest.WaitUntil(t, "the target has the watches", func() bool {
		return site.GetCounts(clienttest.Target).Watches == 10
	})
	revision := site.Put("key", "during the move")
	requireRevisions(ctx, t, watch, revision, revision)
	if status := c.GetStatus(); status.Cluster != "source" {
		t.Errorf("status is %+v before the target caught up", status)
	}
	site.SetFaults(clienttest.Target, clienttest.Faults{})
	clienttest.WaitUntil(t, "the source has no watch and no active session", func() bool {
		counts := site.GetCounts(clienttest.Source)
		return counts.Watches == 0 && counts.Active == 0
	})
	revision = site.Put("key", "after the move")
	requireRevisions(ctx, t, watch, revision, revision)
	// If the process is paused for IdleTimeout, the client rightly attaches on another node.
	counts := site.GetCounts(clienttest.Target)
	if maxCount := 1 + int(time.Since(assignedAt)/route.IdleTimeout); counts.AttachMessages > maxCount {
		t.Errorf("target has %+v, expected at most %d attach messages", counts, maxCount)
	}
}

func TestQuietWatchResumesAfterItsStartIsTrimmed(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	watch, err := c.Watch(ctx, kv.SingleKey("quiet"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	site.Put("other", "1")
	revision := site.Put("other", "2")
	clienttest.WaitUntil(t, "progress advances the cursor", func() bool { return watch.GetCursor() == revision })
	site.Execute(&kv.Request{Compact: &kv.CompactRequest{Revision: revision}})
	site.TrimHistory()
	site.FindNode(c).Kill()
	revision = site.Put("quiet", "1")
	requireRevisions(ctx, t, watch, revision, revision)
}

func TestSlowConsumerIsDetachedAndResumes(t *testing.T) {
	for _, isTrimmed := range []bool{false, true} {
		t.Run(fmt.Sprint("trimmed=", isTrimmed), func(t *testing.T) {
			ctx, site, c := startSiteAndClient(t)
			slow, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{BufferBytes: 4096})
			testsupport.RequireNoError(t, err)
			fast, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
			testsupport.RequireNoError(t, err)
			var last kv.Revision
			for range 50 {
				last = site.Put("key", strings.Repeat("x", 1000))
				requireRevisions(ctx, t, fast, last, last)
			}
			clienttest.WaitUntil(t, "the slow watch is detached", func() bool {
				return site.GetCounts(clienttest.Source).Watches == 1
			})
			testsupport.RequireNoError(t, c.Compact(ctx, last))
			if isTrimmed {
				site.TrimHistory()
			}
			buffered, err := slow.Next(ctx)
			if err != nil || len(buffered) != 4 {
				t.Fatalf("Next returned %d events and %v, expected the 4 that fill the buffer", len(buffered), err)
			}
			if !isTrimmed {
				requireRevisions(ctx, t, slow, buffered[3].KV.ModRevision+1, last)
			} else if _, err := slow.Next(ctx); !errors.Is(err, kv.ErrCompacted) {
				t.Errorf("Next returned %v, expected ErrCompacted", err)
			}
		})
	}
}

func TestWatchFromACompactedRevisionFails(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	first := site.Put("key", "1")
	testsupport.RequireNoError(t, c.Compact(ctx, site.Put("key", "2")))
	watch, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{StartRevision: first})
	testsupport.RequireNoError(t, err)
	if events, err := watch.Next(ctx); !errors.Is(err, kv.ErrCompacted) ||
		kv.ConvertError(err).CompactRevision != first+1 {
		t.Errorf("Next returned %v, %v; expected ErrCompacted with revision %d", events, err, first+1)
	}
}

func TestOnReadyReportsEventsAndTheEnd(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	ready := make(chan *client.Watch, 2)
	watch, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{OnReady: func(w *client.Watch) { ready <- w }})
	testsupport.RequireNoError(t, err)
	if events, err := watch.Poll(); events != nil || err != nil {
		t.Fatalf("Poll returned %v, %v before any write", events, err)
	}
	revision := site.Put("key", "value")
	if events, err := (<-ready).Poll(); err != nil || len(events) != 1 || c.GetFloor() != revision {
		t.Errorf("Poll returned %v, %v with minimum revision %d; expected one event and minimum revision %d", events,
			err, c.GetFloor(), revision)
	}
	c.Close()
	if _, err := (<-ready).Poll(); !errors.Is(err, client.ErrClosed) {
		t.Errorf("Poll returned %v after Close", err)
	}
}
