package watch

import (
	"container/list"

	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// watch is one attached watch. It is live, or in Hub.waiting or one of the lists of its Stream.
type watch struct {
	id     kv.WatchID
	stream *Stream
	// serial is unique in the hub.
	serial                              uint64
	withPrevious, skipPuts, skipDeletes bool
	// maxRevisionBytes is at most Hub.maxRevisionBytes.
	maxRevisionBytes int
	// firstCursor is the cursor that the client named, and gapEnd its kv.WatchRequest.GapEnd.
	// Hub.restart replaces them with what the client would name in a new attach.
	firstCursor, gapEnd kv.Revision

	// group never changes. Hub.mutex guards groupIndex, and Stream.mutex the fields after it.
	group      *group
	groupIndex int

	// live is true if the dispatcher queues the watch's events after cursor.
	live bool
	// announced is true once the watch has been, or is about to be, listed in CaughtUp.
	announced bool
	// cursor is the revision up to which events are queued. It does not advance while live.
	cursor kv.Revision
	// lastMatch is the last revision that the dispatcher matched to the watch.
	lastMatch kv.Revision
	// outputIndex is the watch's element of Stream.outputs, or noOutput.
	outputIndex int
	// list and element place the watch in one of the lists of Stream.
	list    *list.List
	element *list.Element
}

const noOutput = -1

func (w *watch) isFiltered(change mvcc.Change) bool {
	if change.IsDelete() {
		return w.skipDeletes
	}
	return w.skipPuts
}

// measureRevision returns how many of changes are in the first revision, and the size of w's events among them.
// It stops once that exceeds maxBytes.
func (w *watch) measureRevision(changes []mvcc.Change, maxBytes int) (count, size int) {
	for revision := changes[0].GetRevision(); count < len(changes) && size <= maxBytes &&
		changes[count].GetRevision() == revision; count++ {
		if !w.isFiltered(changes[count]) {
			size += changes[count].GetEventSize(w.withPrevious)
		}
	}
	return count, size
}

// moveTo puts w at the back of destination, or in no list if that is nil.
func (w *watch) moveTo(destination *list.List) {
	if w.list != nil {
		w.list.Remove(w.element)
	}
	w.list, w.element = destination, nil
	if destination != nil {
		w.element = destination.PushBack(w)
	}
}
