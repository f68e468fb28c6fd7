// Package watch delivers a store's events to watches. It does no I/O.
//
// One dispatcher reads each new revision from the store's history and queues its
// events for the live watches that match. A watch that starts in the past, or whose
// stream's queue is full, is not live: it has a cursor, and catch-up workers read
// its events from history until it reaches the dispatcher.
//
// The lock order is Hub.attachMutex, Hub.mutex, Stream.mutex, and then catchUpQueue.mutex or those of package budget.
package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// maxBatchBytes bounds the events of one dispatch, and so the time that Hub.mutex is held.
const maxBatchBytes = 128 << 10

// Overlapping ranges multiply a batch. Past maxMatchCount matches in all, a group takes only
// minGroupMatchCount, and the watches of one that has more read their events from history.
const maxMatchCount, minGroupMatchCount = 1 << 20, 8

// source is a store and the dispatcher's position in it.
type source struct {
	store History
	// dispatched is the revision up to which every live watch's events are queued.
	// It is 0, and no watch is live, until the first dispatch.
	dispatched atomic.Int64
}

func (s *source) getDispatched() kv.Revision { return kv.Revision(s.dispatched.Load()) }

// Hub holds the watches of one node.
type Hub struct {
	source     atomic.Pointer[source]
	visible    atomic.Int64
	compaction atomic.Int64
	// retryCount counts the calls of RetryScans.
	retryCount atomic.Int64
	advanced   chan struct{}
	compacted  chan struct{}
	// catchUpQueue holds the streams that have work for a catch-up worker.
	catchUpQueue catchUpQueue
	fanOut       fanOutQueue
	// maxQueueBytes is the size at which a stream's queue takes no further revision.
	maxQueueBytes int
	// maxRevisionBytes is kv.MaxWatchRevisionBytes, apart from tests.
	maxRevisionBytes int

	// attachMutex admits one Attach, Cancel or Close at a time to mutex, so that
	// the dispatcher waits for one of them and not for thousands.
	attachMutex sync.Mutex
	// mutex is held for a whole dispatch. It guards the fields below and changes of source.
	mutex sync.Mutex
	index rangeIndex
	// waiting holds the watches whose cursor is ahead of the dispatcher, by cursor.
	waiting    *btree.BTreeG[waitingWatch]
	streams    map[*Stream]struct{}
	watchCount uint64
	// totalWeight sums GetWeight over the attached watches.
	totalWeight, maxTotalWeight int

	// The dispatcher reuses these between batches.
	batch         []mvcc.Change
	matchedGroups []*group
	readyStreams  []*Stream
}

type waitingWatch struct {
	cursor kv.Revision
	watch  *watch
}

func isWaitingLess(a, b waitingWatch) bool {
	return cmp.Or(cmp.Compare(a.cursor, b.cursor), cmp.Compare(a.watch.serial, b.watch.serial)) < 0
}

// NewHub returns a Hub over store. It delivers nothing until Run and Advance are called.
func NewHub(store History) *Hub {
	h := &Hub{
		maxTotalWeight:   MaxWatchesPerNode,
		advanced:         make(chan struct{}, 1),
		compacted:        make(chan struct{}, 1),
		catchUpQueue:     catchUpQueue{streams: map[catchUpLane][]*Stream{}, available: make(chan struct{}, 1)},
		fanOut:           fanOutQueue{available: make(chan struct{}, 1)},
		maxQueueBytes:    1 << 20,
		maxRevisionBytes: kv.MaxWatchRevisionBytes,
		index:            rangeIndex{singleKeys: map[string]*group{}},
		waiting:          btree.NewBTreeGOptions(isWaitingLess, btree.Options{NoLocks: true}),
		streams:          map[*Stream]struct{}{},
	}
	h.source.Store(&source{store: store})
	return h
}

// Run dispatches events and catches watches up until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	var workers sync.WaitGroup
	// One worker for each kind bounds the cores that a herd of attaches can take from commits.
	for kind := range scanKindCount {
		worker := &catchUpWorker{hub: h, preferredKind: kind}
		workers.Go(func() { runSteps(ctx, h.catchUpQueue.available, worker.runSlice) })
	}
	workers.Go(func() { runSteps(ctx, h.compacted, func() bool { h.cloneQueuedChanges(); return false }) })
	workers.Go(func() { h.fanOut.run(ctx) })
	runSteps(ctx, h.advanced, h.dispatchBatch)
	workers.Wait()
}

// cloneQueuedChanges runs after each compaction, so that a stream that
// is not polled does not keep the slabs that the store frees in memory.
func (h *Hub) cloneQueuedChanges() {
	for _, stream := range h.listStreams() {
		stream.cloneQueuedChanges()
	}
}

func (h *Hub) listStreams() []*Stream {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Keys(h.streams))
}

// runSteps calls step until it reports that there was no work, and then waits for wake.
func runSteps(ctx context.Context, wake <-chan struct{}, step func() bool) {
	for ctx.Err() == nil {
		if !step() {
			select {
			case <-wake:
			case <-ctx.Done():
			}
		}
	}
}

// Advance lets the hub deliver and report revisions up to visible, which the store must
// have reached, and sets the oldest StartRevision of a watch without Resume. It never
// blocks. Calls of Advance and ReplaceStore must not be concurrent with each other.
func (h *Hub) Advance(visible, compaction kv.Revision) {
	if h.compaction.Swap(int64(compaction)) != int64(compaction) {
		wakeup.SendSignal(h.compacted)
	}
	if int64(visible) > h.visible.Load() {
		h.visible.Store(int64(visible))
		wakeup.SendSignal(h.advanced)
	}
}

// ReplaceStore switches to store, which may start or end elsewhere than the last one. Each revision of the last
// one must be the same in store, uncertain, or inside a gap. Watches continue from their cursors after the next
// Advance.
func (h *Hub) ReplaceStore(store History) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.visible.Store(0)
	h.restart(store)
}

// restart makes every watch wait at its cursor for a new source. The caller holds mutex.
func (h *Hub) restart(store History) {
	previous := h.source.Swap(&source{store: store})
	dispatched := previous.getDispatched()
	for stream := range h.streams {
		stream.mutex.Lock()
		for _, w := range stream.watches {
			if w.live {
				stream.suspend(w, max(w.cursor, dispatched))
			}
			if w.cursor != w.firstCursor {
				w.firstCursor, w.gapEnd = w.cursor, previous.store.FindEventGapEnd(w.cursor)
			}
			w.lastMatch = 0
			w.moveTo(nil)
			h.waiting.Set(waitingWatch{w.cursor, w})
		}
		stream.mutex.Unlock()
	}
}

// dispatchBatch dispatches the next visible revisions, and reports whether there were any.
func (h *Hub) dispatchBatch() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.source.Load()
	after, last := current.getDispatched(), min(kv.Revision(h.visible.Load()), current.store.GetRevision())
	if last <= after {
		return false
	}
	if after > 0 && !h.index.isEmpty() {
		var err error
		if h.batch, last, err = current.store.ScanChanges(h.batch, kv.Prefix(""), after, last,
			maxBatchBytes); err != nil {
			// The history lower bound has passed the dispatcher; catch-up decides each watch's outcome.
			h.restart(current.store)
			return true
		}
		h.deliverBatch(after)
	}
	current.dispatched.Store(int64(last))
	// Streams are signalled last, so that their Progress covers the events that they poll.
	h.fanOut.notifyStreams(h.readyStreams)
	h.readyStreams = resetBuffer(h.readyStreams)
	h.releaseWaiting(last)
	return true
}

func (h *Hub) deliverBatch(after kv.Revision) {
	matchCount := 0
	for _, change := range h.batch {
		h.index.visitMatches(change.GetKey(), func(g *group) {
			if len(g.matches) == 0 {
				h.matchedGroups = append(h.matchedGroups, g)
			}
			matchCount++
			if matchCount > maxMatchCount && len(g.matches) >= minGroupMatchCount {
				g.omittedThrough = change.GetRevision()
			} else {
				g.matches = append(g.matches, change)
			}
		})
	}
	for _, g := range h.matchedGroups {
		if len(g.matches) >= mvcc.LargeRevisionLength && len(g.matches)*len(g.watches) > maxMatchCount {
			// Merely measuring the revision for each watch would delay every other.
			g.omittedThrough = max(g.omittedThrough, g.matches[len(g.matches)-1].GetRevision())
		}
		for _, w := range g.watches {
			if g.omittedThrough != 0 {
				w.stream.deferToCatchUp(w, after, g.omittedThrough)
			} else if w.stream.deliver(w, g.matches) {
				h.readyStreams = append(h.readyStreams, w.stream)
			}
		}
		if cap(g.matches) > minGroupMatchCount {
			g.matches = nil
		}
		g.matches, g.omittedThrough = resetBuffer(g.matches), 0
	}
	h.batch, h.matchedGroups = resetBuffer(h.batch), resetBuffer(h.matchedGroups)
}

// releaseWaiting starts the catch-up of the watches whose cursor the dispatcher has reached.
func (h *Hub) releaseWaiting(dispatched kv.Revision) {
	for next, found := h.waiting.Min(); found && next.cursor <= dispatched; next, found = h.waiting.Min() {
		h.waiting.PopMin()
		stream := next.watch.stream
		stream.mutex.Lock()
		next.watch.moveTo(&stream.unscanned)
		stream.scheduleCatchUp()
		stream.mutex.Unlock()
	}
}

// resetBuffer empties buffer so that it retains nothing, and frees it after an unusually large use.
func resetBuffer[T any](buffer []T) []T {
	const maxRetainedLength = 1 << 14
	if cap(buffer) > maxRetainedLength {
		return nil
	}
	clear(buffer)
	return buffer[:0]
}
