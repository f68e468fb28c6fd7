package watch

import (
	"container/list"
	"errors"

	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// scansPerSlice is how many small scans one stream gets before the next stream's turn.
const scansPerSlice = 16

// findCatchUpWatch returns the next watch that a scan of kind can advance, or nil. It needs s.mutex.
func (s *Stream) findCatchUpWatch(kind scanKind) *watch {
	// While both lists have watches, the updates alternate between them.
	prefersLarge := s.large.Len() > 0 && (s.backlog.Len() == 0 || !s.hadLargeRevision)
	var next *list.Element
	switch {
	case kind == smallScan && s.unscanned.Len() > 0:
		next = s.unscanned.Front()
	case s.isFull():
	case kind == largeScan && prefersLarge:
		next = s.large.Front()
	case kind == smallScan && !prefersLarge:
		next = s.backlog.Front()
	}
	if next == nil {
		return nil
	}
	return next.Value.(*watch)
}

// scheduleCatchUp queues s for a worker if it has work for one. It needs s.mutex.
func (s *Stream) scheduleCatchUp() {
	for kind := range scanKindCount {
		if !s.scheduled[kind] && s.findCatchUpWatch(kind) != nil {
			s.scheduled[kind] = true
			s.hub.catchUpQueue.push(s, kind)
		}
	}
}

// scan is one read of a watch's history. It runs without any lock.
type scan struct {
	watch          *watch
	kind           scanKind
	source         *source
	after, through kv.Revision
	maxBytes       int
	// firstCursor and gapEnd are the watch's, which Hub.restart may replace during the scan.
	firstCursor, gapEnd kv.Revision
	// retryCount is the hub's before the scan.
	retryCount int64
}

// catchUpWorker brings watches from their cursors to the dispatcher's revision.
type catchUpWorker struct {
	hub           *Hub
	preferredKind scanKind
	buffer        []mvcc.Change
}

// runSlice serves the next stream, and reports whether there was one.
func (c *catchUpWorker) runSlice() bool {
	stream, kind := c.hub.catchUpQueue.pop(c.preferredKind)
	if stream == nil {
		c.buffer = resetBuffer(c.buffer)
		return false
	}
	for range scansPerSlice {
		next, found := stream.beginScan(kind)
		if found {
			c.runScan(next)
		}
		if !found || kind == largeScan {
			break
		}
	}
	stream.endSlice(kind)
	return true
}

func (c *catchUpWorker) runScan(next scan) {
	w := next.watch
	if next.kind == smallScan && !w.group.keys.IsSingleKey() && next.after < next.through &&
		next.source.store.HasLargeRevision(w.group.keys, next.after, next.through) {
		w.stream.deferToLargeScan(next)
		return
	}
	changes, last, err := next.source.store.ScanChanges(c.buffer, w.group.keys, next.after, next.through, next.maxBytes)
	if err == nil && next.after == next.firstCursor {
		err = next.source.store.CheckGapEnd(next.firstCursor, next.gapEnd)
	}
	if err == nil {
		err = w.stream.finishScan(next, changes, last)
	}
	if errors.Is(err, ErrNotLoaded) {
		w.stream.deferScan(next)
	} else if err != nil {
		w.stream.failScan(next, kv.ConvertError(err))
	}
	// A large buffer is kept until the worker is idle, because other watches may be about to scan the same revision.
	clear(changes)
	c.buffer = changes[:0]
}

func (s *Stream) beginScan(kind scanKind) (scan, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w, current := s.findCatchUpWatch(kind), s.hub.source.Load()
	// A source without a revision means that restart is about to empty the stream's lists.
	if w == nil || current.getDispatched() == 0 {
		return scan{}, false
	}
	room := max(1, s.hub.maxQueueBytes-s.queuedBytes)
	// Including the batch in progress lets a frequently matched watch overtake a busy dispatcher.
	through := max(current.getDispatched(), w.lastMatch)
	return scan{watch: w, kind: kind, source: current, after: w.cursor, through: through, maxBytes: room,
		firstCursor: w.firstCursor, gapEnd: w.gapEnd,
		retryCount: s.hub.retryCount.Load()}, true
}

// isScanCurrent reports whether neither a cancel nor a restart has overtaken finished.
func (s *Stream) isScanCurrent(finished scan) bool {
	return finished.watch.list != nil && finished.source == s.hub.source.Load()
}

func (s *Stream) deferToLargeScan(deferred scan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isScanCurrent(deferred) {
		deferred.watch.moveTo(&s.large)
	}
}

// finishScan queues the watch's changes up to last. An error must end the watch.
func (s *Stream) finishScan(finished scan, changes []mvcc.Change, last kv.Revision) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isScanCurrent(finished) {
		return nil
	}
	w := finished.watch
	queuedBytes := s.queuedBytes
	rejected, rejectedBytes := s.enqueue(w, changes, s.hub.maxRevisionBytes)
	s.hasLargeRevision = s.hasLargeRevision || finished.kind == largeScan && s.queuedBytes > queuedBytes
	if rejected != 0 {
		w.cursor = rejected - 1
		if finished.kind == smallScan || s.queuedBytes > queuedBytes {
			w.moveTo(&s.backlog)
		}
		return s.checkRevisionSize(w, rejected, rejectedBytes)
	}
	w.cursor = last
	// The watch was in the index before the scan began, so lastMatch shows
	// whether the dispatcher has passed one of its events since.
	if last == finished.through && w.lastMatch <= last {
		s.resume(w)
	} else {
		w.moveTo(&s.unscanned)
	}
	return nil
}

func (s *Stream) checkRevisionSize(w *watch, revision kv.Revision, size int) error {
	switch {
	case size > s.hub.maxRevisionBytes:
		err := kv.NewError(kv.CodeCompacted,
			"the watch's events of revision %d exceed the limit of %d bytes; read the keys again and watch from a "+
				"later revision",
			revision, s.hub.maxRevisionBytes)
		err.CompactRevision = revision + 1
		return err
	case size > w.maxRevisionBytes:
		err := kv.NewError(kv.CodeReplyTooLarge,
			"the watch's events of revision %d have %d bytes; its MaxRevisionBytes is %d", revision, size,
			w.maxRevisionBytes)
		err.RevisionBytes = int64(size)
		return err
	}
	return nil
}

// failScan ends the watch, after the events that are already queued.
func (s *Stream) failScan(failed scan, cause *kv.Error) {
	// The client restarts without Resume, which needs a revision at or past the compaction.
	if compaction := kv.Revision(s.hub.compaction.Load()); cause.Code == kv.CodeCompacted &&
		cause.CompactRevision < compaction {
		cause = kv.NewCompactedError(failed.after+1, failed.source.store.SkipGap(compaction))
	}
	s.updateWatches(func() {
		if s.isScanCurrent(failed) {
			s.removeWatch(failed.watch)
			s.reportEnd(failed.watch.id, cause)
		}
	})
	// Without watches, the stream is no longer among those that the hub visits after a compaction.
	s.cloneQueuedChanges()
}

func (s *Stream) endSlice(kind scanKind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduled[kind] = false
	s.scheduleCatchUp()
	if len(s.outputs) > 0 {
		s.onReady()
	}
}
