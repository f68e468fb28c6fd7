package watch

import (
	"errors"
	"sync"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const (
	// catchUpWorkerCount bounds the cores that a herd of attaches can take from commits.
	catchUpWorkerCount = 2
	// scansPerSlice is how many history scans one stream gets before the next stream's turn.
	scansPerSlice = 16
)

// streamQueue is a FIFO queue that holds each stream at most once.
type streamQueue struct {
	mutex     sync.Mutex
	streams   []*Stream
	available chan struct{}
}

func (q *streamQueue) push(stream *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.streams = append(q.streams, stream)
	wakeup.SendSignal(q.available)
}

// pop returns nil if the queue is empty.
func (q *streamQueue) pop() *Stream {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.streams) == 0 {
		return nil
	}
	stream := q.streams[0]
	q.streams[0], q.streams = nil, q.streams[1:]
	if len(q.streams) > 0 {
		wakeup.SendSignal(q.available)
	}
	return stream
}

// findCatchUpWatch returns the next watch that a scan can advance, or nil. It needs s.mutex.
func (s *Stream) findCatchUpWatch() *watch {
	next := s.unscanned.Front()
	if next == nil && !s.isFull() {
		next = s.backlog.Front()
	}
	if next == nil {
		return nil
	}
	return next.Value.(*watch)
}

// scheduleCatchUp queues s for a worker if it has work for one. It needs s.mutex.
func (s *Stream) scheduleCatchUp() {
	if !s.scheduled && s.findCatchUpWatch() != nil {
		s.scheduled = true
		s.hub.catchUpQueue.push(s)
	}
}

// scan is one read of a watch's history. It runs without any lock.
type scan struct {
	watch          *watch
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
	hub    *Hub
	buffer []mvcc.Change
}

// runSlice serves the next stream, and reports whether there was one.
func (c *catchUpWorker) runSlice() bool {
	stream := c.hub.catchUpQueue.pop()
	if stream == nil {
		c.buffer = resetBuffer(c.buffer)
		return false
	}
	for range scansPerSlice {
		next, found := stream.beginScan()
		if !found {
			break
		}
		c.runScan(next)
	}
	stream.endSlice()
	return true
}

func (c *catchUpWorker) runScan(next scan) {
	w := next.watch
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

func (s *Stream) beginScan() (scan, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w, current := s.findCatchUpWatch(), s.hub.source.Load()
	// A source without a revision means that restart is about to empty the stream's lists.
	if w == nil || current.getDispatched() == 0 {
		return scan{}, false
	}
	room := max(1, s.hub.maxQueueBytes-s.queuedBytes)
	// Including the batch in progress lets a frequently matched watch overtake a busy dispatcher.
	through := max(current.getDispatched(), w.lastMatch)
	return scan{watch: w, source: current, after: w.cursor, through: through, maxBytes: room,
		firstCursor: w.firstCursor, gapEnd: w.gapEnd,
		retryCount: s.hub.retryCount.Load()}, true
}

// isScanCurrent reports whether neither a cancel nor a restart has overtaken finished.
func (s *Stream) isScanCurrent(finished scan) bool {
	return finished.watch.list != nil && finished.source == s.hub.source.Load()
}

// finishScan queues the watch's changes up to last. An error must end the watch.
func (s *Stream) finishScan(finished scan, changes []mvcc.Change, last kv.Revision) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isScanCurrent(finished) {
		return nil
	}
	w := finished.watch
	if rejected, rejectedBytes := s.enqueue(w, changes, s.hub.maxRevisionBytes); rejected != 0 {
		w.cursor = rejected - 1
		w.moveTo(&s.backlog)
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

func (s *Stream) endSlice() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduled = false
	s.scheduleCatchUp()
	if len(s.outputs) > 0 {
		s.onReady()
	}
}
