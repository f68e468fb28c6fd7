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

// loadRetryDelay follows a watch that etcd has refused for another reason than a compaction.
const loadRetryDelay = 100 * time.Millisecond

// upstream is the part of etcd.Gateway that a history reads.
type upstream interface {
	ReadRevision(ctx context.Context) (int64, error)
	Watch(ctx context.Context, after int64, deliver func([]protocol.Revision)) error
}

// run fills the history and runs its hub until ctx ends. One loader serves the earliest watches, so that they merge
// with later ones as they advance. The other serves the latest, which would otherwise wait for that.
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
	for ctx.Err() == nil {
		h.followPrimary(ctx)
		h.hub.RetryScans()
	}
}

// followPrimary appends the revisions after the current one, until a compaction overtakes it.
func (h *history) followPrimary(ctx context.Context) {
	head, err := h.upstream.ReadRevision(ctx)
	if err != nil {
		return // ctx has ended.
	}
	h.mutex.Lock()
	growing := h.addSegment(kv.Revision(head))
	h.mutex.Unlock()
	h.advanceRevision(growing.last)
	h.fillSegments(ctx, growing, func(last kv.Revision, _ int) bool {
		h.advanceRevision(last)
		return true
	})
}

// loadMiss reads ahead from one of h.misses, up to a revision that is in memory.
func (h *history) loadMiss(ctx context.Context, index int) {
	h.mutex.Lock()
	after := h.misses[index]
	if h.misses[index] = 0; after == 0 || h.findSegment(after) != nil {
		h.mutex.Unlock()
		return
	}
	growing := h.addSegment(after)
	h.mutex.Unlock()
	h.fillSegments(ctx, growing, func(last kv.Revision, totalSize int) bool {
		h.hub.RetryScans()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		next := h.findSegment(last)
		return totalSize < h.maxBytes/loadsPerHistory && last < h.GetRevision() && next.last == last
	})
}

// fillSegments continues the growing segment until the watch fails, or shouldContinue returns false after a batch.
func (h *history) fillSegments(ctx context.Context, growing *segment,
	shouldContinue func(last kv.Revision, totalSize int) bool,
) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	totalSize := 0
	err := h.upstream.Watch(ctx, int64(growing.last), func(revisions []protocol.Revision) {
		var size int
		growing, size = h.appendRevisions(growing, revisions)
		if totalSize += size; !shouldContinue(growing.last, totalSize) {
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
