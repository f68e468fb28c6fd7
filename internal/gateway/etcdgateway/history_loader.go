package etcdgateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
)

const (
	// loadRetryDelay follows a watch that etcd has refused for another reason than a compaction.
	loadRetryDelay = 100 * time.Millisecond
	// maxLagRevisionCount is the longest backlog of all keys that the current watch reads. That work is quadratic, and
	// a busy cluster outruns it, whereas a watch of one range needs only one scan. See journal/etcd-backlog.md.
	maxLagRevisionCount = 64_000
	lagCheckInterval    = time.Second
)

// upstream is where a history reads.
type upstream interface {
	ReadRevision(ctx context.Context) (int64, error)
	// WatchKeys is etcd.Gateway.Watch if keys is nil. Otherwise it omits other keys, and most revisions without events.
	WatchKeys(ctx context.Context, keys *kv.KeyRange, after int64, withPrevious bool,
		deliver func([]protocol.Revision)) error
	// CanWatchRanges reports whether WatchKeys accepts keys now.
	CanWatchRanges() bool
}

// siteUpstream reads the primary of a site.
type siteUpstream struct {
	*etcd.Gateway
	// clients is indexed by protocol.Side.
	clients [2]*etcd.Client
}

func (u siteUpstream) getPrimary() *etcd.Client { return u.clients[u.GetEpoch().Primary] }

func (u siteUpstream) CanWatchRanges() bool { return u.getPrimary().CanWatchRanges() }

func (u siteUpstream) WatchKeys(ctx context.Context, keys *kv.KeyRange, after int64, withPrevious bool,
	deliver func([]protocol.Revision),
) error {
	if keys == nil {
		return u.Watch(ctx, after, withPrevious, deliver)
	}
	open := func(side protocol.Side, after int64) etcd.Reader {
		return u.clients[side].OpenRangeWatch(ctx, *keys, after, withPrevious)
	}
	return u.WatchRange(ctx, after, open, deliver)
}

// run fills the history and runs its hub until ctx ends. One loader of all keys serves the earliest watches, so that
// they merge with later ones. The other serves the latest, which would otherwise wait for that.
func (h *history) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { h.hub.Run(ctx) })
	for index := range h.misses {
		tasks.Go(func() {
			for wakeup.WaitForSignal(ctx, h.missSignals[index], time.Hour) == nil {
				h.loadMiss(ctx, index)
				h.hub.RetryScans()
			}
		})
	}
	tasks.Go(func() {
		for ctx.Err() == nil {
			h.followPrimary(ctx)
			h.hub.RetryScans()
		}
	})
	for {
		select {
		case growing := <-h.rangeLoads:
			tasks.Go(func() { h.loadRange(ctx, growing) })
		case <-ctx.Done():
			return
		}
	}
}

// followPrimary appends the revisions after the current one, until a compaction overtakes it or it lags too far.
func (h *history) followPrimary(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	head, err := h.upstream.ReadRevision(ctx)
	if err != nil {
		return // ctx has ended.
	}
	h.mutex.Lock()
	growing := h.addSegment(nil, kv.Revision(head))
	h.mutex.Unlock()
	h.advanceRevision(growing.last, growing.last > h.GetRevision())
	go wakeup.RunEvery(ctx, lagCheckInterval, func() {
		if head, err := h.upstream.ReadRevision(ctx); err == nil && head-h.revision.Load() > maxLagRevisionCount {
			cancel()
		}
	})
	h.fillSegments(ctx, growing, func(last kv.Revision, _ int) bool {
		h.advanceRevision(last, false)
		return true
	})
}

// loadMiss loads all keys from one of h.misses.
func (h *history) loadMiss(ctx context.Context, index int) {
	h.mutex.Lock()
	after := h.misses[index]
	h.misses[index] = 0
	if after == 0 || h.findSegment(nil, after) != nil {
		h.mutex.Unlock()
		return
	}
	growing := h.addSegment(nil, after)
	h.mutex.Unlock()
	h.loadPast(ctx, growing, h.maxBytes/loadsPerHistory)
}

func (h *history) loadRange(ctx context.Context, growing *segment) {
	h.loadPast(ctx, growing, h.maxBytes/segmentsPerHistory)
	h.mutex.Lock()
	h.rangeLoadCount--
	h.mutex.Unlock()
	h.hub.RetryScans()
}

// loadPast continues the growing segment for about maxBytes, or up to a revision that is in memory.
func (h *history) loadPast(ctx context.Context, growing *segment, maxBytes int) {
	h.fillSegments(ctx, growing, func(last kv.Revision, totalSize int) bool {
		h.hub.RetryScans()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		next := h.findSegment(growing.keys, last)
		return totalSize < maxBytes && last < h.GetRevision() && next != nil && next.last == last
	})
}

// fillSegments continues the growing segment until the watch fails, or shouldContinue returns false after a batch.
func (h *history) fillSegments(ctx context.Context, growing *segment,
	shouldContinue func(last kv.Revision, totalSize int) bool,
) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !growing.hasPrevious {
		defer context.AfterFunc(h.withoutPrevious, cancel)()
	}
	totalSize, after := 0, int64(growing.last)
	err := h.upstream.WatchKeys(ctx, growing.keys, after, growing.hasPrevious, func(revisions []protocol.Revision) {
		var size int
		growing, size = h.appendRevisions(growing, revisions)
		totalSize += size
		if !shouldContinue(growing.last, totalSize) {
			cancel()
		}
	})
	compacted, isCompacted := errors.AsType[etcd.CompactedError](err)
	if !isCompacted {
		wakeup.Sleep(ctx, loadRetryDelay)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.closeSegment(growing)
	h.firstRevision = max(h.firstRevision, kv.Revision(compacted.FirstRevision))
}
