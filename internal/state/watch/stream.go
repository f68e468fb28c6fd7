package watch

import (
	"container/list"
	"slices"
	"sync"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxEndedPerUpdate keeps an Update that ends many watches near 1 MiB.
	maxEndedPerUpdate = 8192
	// maxDispatchedBytes holds the largest put and its previous value. The dispatcher leaves a larger
	// revision to the catch-up workers, so that its copies for some watches do not delay all the others.
	maxDispatchedBytes = 4 << 20
)

// output is what the next Poll returns for one watch.
type output struct {
	watch    *watch
	changes  []mvcc.Change
	size     int
	caughtUp bool
	// gapEnd is kv.WatchEvents.GapEnd.
	gapEnd kv.Revision
	// The first clonedCount changes refer to no slab of the store.
	clonedCount int
}

// Stream is the watches of one session and their queue of events.
// Its methods are safe for concurrent use.
type Stream struct {
	hub     *Hub
	onReady func()
	// group, maxWatchCount, isGateway and buffer do not change after the first Attach.
	group         string
	maxWatchCount int
	isGateway     bool
	buffer        *budget.Buffer
	// isDeferred is true while the stream is in Hub.fanOut, whose mutex guards it.
	isDeferred bool

	mutex   sync.Mutex
	closed  bool
	watches map[kv.WatchID]*watch
	outputs []output
	// queuedBytes is the sum of the sizes of outputs.
	queuedBytes int
	ended       []kv.WatchEnd
	// suspended holds the announced watches that are not live. Their cursors limit Progress.
	suspended    map[*watch]struct{}
	lastProgress kv.Revision

	// unscanned holds the watches that may have no events to catch up on. They are served
	// even while the queue is full, so that a quiet watch never falls behind the history lower bound.
	unscanned list.List
	// backlog holds the watches that need room in the queue.
	backlog list.List
	// large holds those that also need a largeScan. hasLargeRevision says that one has added to the queue since the
	// last Poll, and hadLargeRevision that one added to the last update with events.
	large                              list.List
	hasLargeRevision, hadLargeRevision bool
	// unloaded holds the watches that wait for Hub.RetryScans.
	unloaded list.List
	// scheduled is true while the stream is in Hub.catchUpQueue or with a worker.
	scheduled [scanKindCount]bool
}

// NewStream returns a stream without watches. The hub calls onReady, which must not block,
// when Poll has something other than Progress to return.
func (h *Hub) NewStream(onReady func()) *Stream {
	return &Stream{hub: h, onReady: onReady, maxWatchCount: MaxWatchesPerStream}
}

// SetGroup names the clients with whose streams this one shares its turns to catch up. It must precede Attach.
func (s *Stream) SetGroup(group string) { s.group = group }

// SetAccount implements budget.Session. Events for which account has no room stay in the store's history.
func (s *Stream) SetAccount(account *budget.Account) {
	s.buffer = account.NewBuffer(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.scheduleCatchUp()
	})
}

// GetWatchCount returns the number of watches that are neither cancelled nor ended.
func (s *Stream) GetWatchCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.watches)
}

// Poll returns what is queued: whole revisions, of at most 1 MiB plus one revision, with
// one element of Watches for each watch. Progress is 0 only while the hub has no visible
// revision or is behind an earlier Progress, while more of Ended remains, and if the first one would be uncertain.
func (s *Stream) Poll() kv.Update {
	var update kv.Update
	s.mutex.Lock()
	outputs := s.outputs
	for i := range outputs {
		outputs[i].watch.outputIndex = noOutput
	}
	if s.queuedBytes > 0 {
		s.hadLargeRevision, s.hasLargeRevision = s.hasLargeRevision, false
	}
	s.outputs, s.queuedBytes = nil, 0
	s.buffer.Flush(s.backlog.Len()+s.large.Len()+s.unscanned.Len() > 0)
	if len(s.ended) > maxEndedPerUpdate {
		update.Ended, s.ended = s.ended[:maxEndedPerUpdate:maxEndedPerUpdate], s.ended[maxEndedPerUpdate:]
		s.onReady()
	} else {
		update.Ended, s.ended = s.ended, nil
		update.Progress = s.advanceProgress()
	}
	s.scheduleCatchUp()
	s.mutex.Unlock()

	update.Watches, update.CaughtUp = convertOutputs(outputs)
	return update
}

// advanceProgress returns the Progress that holds once the queue is empty.
func (s *Stream) advanceProgress() kv.Revision {
	current := s.hub.source.Load()
	progress := current.getDispatched()
	for w := range s.suspended {
		progress = min(progress, w.cursor)
	}
	if progress < s.lastProgress {
		return 0
	}
	// Progress carries no GapEnd, so a watch could not attach again after an uncertain one.
	if progress > s.lastProgress && current.store.FindEventGapEnd(progress) == 0 {
		s.lastProgress = progress
	}
	return s.lastProgress
}

func convertOutputs(outputs []output) (watches []kv.WatchEvents, caughtUp []kv.WatchID) {
	eventCount := 0
	for i := range outputs {
		eventCount += len(outputs[i].changes)
	}
	events := make([]kv.Event, eventCount)
	for _, queued := range outputs {
		if count := len(queued.changes); count > 0 {
			for i, change := range queued.changes {
				events[i] = change.GetEvent(queued.watch.withPrevious)
			}
			watches = append(watches,
				kv.WatchEvents{ID: queued.watch.id, Events: events[:count:count], GapEnd: queued.gapEnd})
			events = events[count:]
		}
		if queued.caughtUp {
			caughtUp = append(caughtUp, queued.watch.id)
		}
	}
	return watches, caughtUp
}

// deliver takes the dispatcher's changes for w, and reports whether they made the queue nonempty.
func (s *Stream) deliver(w *watch, changes []mvcc.Change) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.lastMatch = changes[len(changes)-1].GetRevision()
	if !w.live {
		return false
	}
	wasEmpty := len(s.outputs) == 0
	if rejected, _ := s.enqueue(w, changes, min(maxDispatchedBytes, w.maxRevisionBytes)); rejected != 0 {
		s.suspend(w, rejected-1)
		w.moveTo(&s.backlog)
		s.scheduleCatchUp()
	}
	return wasEmpty && len(s.outputs) > 0
}

// deferToCatchUp replaces deliver for the changes after the revision after, of which the last is at lastMatch.
func (s *Stream) deferToCatchUp(w *watch, after, lastMatch kv.Revision) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.lastMatch = lastMatch
	if w.live {
		s.suspend(w, after)
		w.moveTo(&s.unscanned)
		s.scheduleCatchUp()
	}
}

func (s *Stream) cloneQueuedChanges() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range s.outputs {
		for queued := &s.outputs[i]; queued.clonedCount < len(queued.changes); queued.clonedCount++ {
			queued.changes[queued.clonedCount] = queued.changes[queued.clonedCount].Clone()
		}
	}
}

// The remaining methods need s.mutex.

func (s *Stream) isFull() bool { return s.queuedBytes >= s.hub.maxQueueBytes || s.buffer.IsWaiting() }

// enqueue queues whole revisions of changes for w until the queue is full, or one is too large for w or
// exceeds maxMeasuredBytes. It returns the first revision that it rejected, or 0, and the size that it measured of
// that.
func (s *Stream) enqueue(
	w *watch, changes []mvcc.Change, maxMeasuredBytes int,
) (rejected kv.Revision, rejectedBytes int) {
	for len(changes) > 0 {
		count, revisionBytes := w.measureRevision(changes, maxMeasuredBytes)
		if revisionBytes > 0 {
			if revisionBytes > min(maxMeasuredBytes, w.maxRevisionBytes) || s.queuedBytes >= s.hub.maxQueueBytes ||
				!s.buffer.TryAdd(revisionBytes) {
				return changes[0].GetRevision(), revisionBytes
			}
			s.appendChanges(w, changes[:count])
		}
		changes = changes[count:]
	}
	return 0, 0
}

func (s *Stream) appendChanges(w *watch, changes []mvcc.Change) {
	queued := s.getOutput(w)
	if !w.skipPuts && !w.skipDeletes {
		queued.changes = slices.Grow(queued.changes, len(changes))
	}
	for _, change := range changes {
		if !w.isFiltered(change) {
			size := change.GetSize(w.withPrevious)
			queued.changes = append(queued.changes, change)
			queued.size += size
			s.queuedBytes += size
		}
	}
	queued.gapEnd = max(queued.gapEnd, s.hub.source.Load().store.FindEventGapEnd(changes[0].GetRevision()))
}

// getOutput returns w's element of outputs, and adds it if necessary.
func (s *Stream) getOutput(w *watch) *output {
	if w.outputIndex == noOutput {
		w.outputIndex = len(s.outputs)
		s.outputs = append(s.outputs, output{watch: w})
	}
	return &s.outputs[w.outputIndex]
}

// dropOutput discards what is queued for w.
func (s *Stream) dropOutput(w *watch) {
	if w.outputIndex == noOutput {
		return
	}
	last := len(s.outputs) - 1
	s.queuedBytes -= s.outputs[w.outputIndex].size
	s.outputs[last].watch.outputIndex = w.outputIndex
	s.outputs[w.outputIndex] = s.outputs[last]
	s.outputs[last] = output{}
	s.outputs, w.outputIndex = s.outputs[:last], noOutput
	s.scheduleCatchUp()
}

// suspend takes the live watch w from the dispatcher, with its events queued up to cursor.
func (s *Stream) suspend(w *watch, cursor kv.Revision) {
	w.live, w.cursor = false, cursor
	if s.suspended == nil {
		s.suspended = map[*watch]struct{}{}
	}
	s.suspended[w] = struct{}{}
}

// resume hands w to the dispatcher, and announces it the first time.
func (s *Stream) resume(w *watch) {
	w.live = true
	w.moveTo(nil)
	delete(s.suspended, w)
	if !w.announced {
		w.announced = true
		s.getOutput(w).caughtUp = true
	}
}
