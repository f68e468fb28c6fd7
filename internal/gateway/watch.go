package gateway

import (
	"container/list"
	"slices"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxPendingBytes is the size at which a session's next update takes no further events. A node
	// sends a larger revision only when the session has reserved room for it, and has asked again.
	maxPendingBytes = 4 << 20
	// maxClonedBytes is the size of a node's update without its last revision. Events alias the
	// update that brought them, so a smaller batch would keep more memory in use than it is charged for.
	maxClonedBytes = 1 << 20
)

// sessionWatch is one watch of a session, whose mutex guards it. The functions in this file need that mutex.
type sessionWatch struct {
	// request says where the next library watch starts.
	request kv.WatchRequest
	// source is nil while the watch is in session.suspended.
	source *subscription
	// cursor is a revision through which the watch has had every event.
	cursor kv.Revision
	// droppedBytes is the size of the events that had no room, until they arrive.
	droppedBytes int
	// isCaughtUp is true once the watch has been listed in CaughtUp.
	isCaughtUp bool
	list       *list.List
	element    *list.Element
}

// getCursor returns 0 if the cursor may be uncertain, because a stock client could not resume after it.
func (w *sessionWatch) getCursor() kv.Revision {
	if w.source != nil {
		w.cursor = max(w.cursor, w.source.feed.getCursor())
	}
	if w.cursor < w.request.GapEnd {
		return 0
	}
	return w.cursor
}

// limitRevisionBytes lowers size to the client's own kv.WatchRequest.MaxRevisionBytes.
func (w *sessionWatch) limitRevisionBytes(size int64) int64 {
	if w.acceptsRevision(size) {
		return size
	}
	return w.request.MaxRevisionBytes
}

func (w *sessionWatch) acceptsRevision(size int64) bool {
	return w.request.MaxRevisionBytes <= 0 || size <= w.request.MaxRevisionBytes
}

// moveTo puts w at the back of destination, or in no list if that is nil.
func (w *sessionWatch) moveTo(destination *list.List) {
	if w.list != nil {
		w.list.Remove(w.element)
	}
	w.list = destination
	if destination != nil {
		w.element = destination.PushBack(w)
	}
}

func (w *sessionWatch) closeSource() {
	if w.source != nil {
		w.source.setFeed(nil)
		w.source = nil
	}
}

func (s *session) addWatch(request kv.WatchRequest) {
	refusal := s.checkLimits(request.Keys)
	if s.watches[request.ID] != nil {
		refusal = kv.NewError(kv.CodeInvalidRequest, "duplicate watch ID %d", request.ID)
	}
	if refusal != nil {
		s.pending.Ended = append(s.pending.Ended, kv.WatchEnd{ID: request.ID, Error: *refusal})
		return
	}
	request.StartRevision = max(request.StartRevision, 1)
	w := &sessionWatch{request: request, cursor: request.StartRevision - 1}
	s.watches[request.ID] = w
	totalWeight.Add(int64(watch.GetWeight(request.Keys)))
	s.openSource(w)
}

// reportCaughtUp follows the events that w's feed had when it caught up.
func (s *session) reportCaughtUp(w *sessionWatch) {
	if !w.isCaughtUp {
		w.isCaughtUp = true
		s.pending.CaughtUp = append(s.pending.CaughtUp, w.request.ID)
	}
}

func (s *session) removeWatch(w *sessionWatch) {
	w.closeSource()
	w.moveTo(nil)
	delete(s.watches, w.request.ID)
	totalWeight.Add(-int64(watch.GetWeight(w.request.Keys)))
}

func (s *session) endWatch(w *sessionWatch, cause error) {
	s.removeWatch(w)
	s.pending.Ended = append(s.pending.Ended, kv.WatchEnd{ID: w.request.ID, Error: *kv.ConvertError(cause)})
}

func (s *session) openSource(w *sessionWatch) {
	var err error
	w.source, err = s.openFeed(w, client.WatchOptions{
		StartRevision: w.request.StartRevision, Resume: w.request.Resume, GapEnd: w.request.GapEnd,
		WithPrevious: w.request.WithPrevious, SkipPuts: w.request.SkipPuts, SkipDeletes: w.request.SkipDeletes,
		MaxRevisionBytes: w.limitRevisionBytes(int64(max(maxPendingBytes, w.droppedBytes))),
	})
	if err != nil {
		s.endWatch(w, err)
	}
}

// handleFeedError applies the end of w's feed, which has delivered every event through cursor.
func (s *session) handleFeedError(w *sessionWatch, cursor kv.Revision, cause error) {
	if converted := kv.ConvertError(cause); converted.Code == kv.CodeReplyTooLarge &&
		w.acceptsRevision(converted.RevisionBytes) {
		w.request.Resume = true
		s.suspendWatch(w, cursor+1, int(converted.RevisionBytes))
		return
	}
	s.endWatch(w, cause)
}

// queueEvents does not modify the events of batch, whose sizes add up to size.
func (s *session) queueEvents(w *sessionWatch, batch kv.WatchEvents, size int) {
	events := batch.Events
	w.request.Resume, w.request.GapEnd = true, batch.GapEnd
	if s.pendingBytes >= maxPendingBytes || !s.buffer.TryAdd(size) {
		s.suspendWatch(w, events[0].KV.ModRevision, size)
		return
	}
	w.cursor = events[len(events)-1].KV.ModRevision
	if w.droppedBytes > maxPendingBytes {
		// The next library watch has the usual MaxRevisionBytes again.
		s.suspendWatch(w, w.cursor+1, 0)
	} else {
		w.moveTo(nil)
	}
	w.droppedBytes = 0
	s.pendingBytes += size
	s.pending.Watches = append(s.pending.Watches,
		kv.WatchEvents{ID: w.request.ID, Events: events, GapEnd: w.request.GapEnd})
	s.progressDue = s.progressDue || w.request.GapEnd != 0
}

// suspendWatch leaves the events of w from startRevision on in the store's history.
func (s *session) suspendWatch(w *sessionWatch, startRevision kv.Revision, droppedBytes int) {
	w.closeSource()
	w.request.Resume = w.request.Resume || startRevision > w.request.StartRevision
	w.request.StartRevision, w.cursor, w.droppedBytes = startRevision, startRevision-1, droppedBytes
	w.moveTo(&s.suspended)
}

// resumeWatches reopens as many suspended watches as one update has room for, since each costs a node's resending its
// events.
func (s *session) resumeWatches() {
	for size := 0; size < maxPendingBytes/2 && s.suspended.Len() > 0 && !s.buffer.IsWaiting(); {
		w := s.suspended.Front().Value.(*sessionWatch)
		if w.droppedBytes > maxPendingBytes && (s.resumed.Len() > 0 || !s.buffer.TryPrepare(w.droppedBytes)) {
			return
		}
		size += w.droppedBytes
		w.moveTo(nil)
		if w.droppedBytes > 0 {
			w.moveTo(&s.resumed)
		}
		s.openSource(w)
	}
}

// cloneEvents copies events, whose sizes add up to size.
func cloneEvents(events []kv.Event, size int) []kv.Event {
	storage := make([]byte, 0, size-len(events)*kv.KeyValueOverheadBytes)
	cloneKeyValue := func(pair *kv.KeyValue) {
		for _, field := range [...]*[]byte{&pair.Key, &pair.Value} {
			if len(*field) > 0 {
				storage = append(storage, *field...)
				*field = slices.Clip(storage[len(storage)-len(*field):])
			}
		}
	}
	events = slices.Clone(events)
	for index := range events {
		event := &events[index]
		cloneKeyValue(&event.KV)
		if event.Previous != nil {
			event.Previous = new(*event.Previous)
			cloneKeyValue(event.Previous)
		}
	}
	return events
}
