package watch

import (
	"errors"

	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// History is where a Hub reads events. The methods are those of mvcc.Store, except that ScanChanges may also return
// ErrNotLoaded.
type History interface {
	GetRevision() kv.Revision
	ScanChanges(buffer []mvcc.Change, keys kv.KeyRange, after, through kv.Revision, maxBytes int,
	) (changes []mvcc.Change, last kv.Revision, err error)
	HasLargeRevision(keys kv.KeyRange, after, through kv.Revision) bool
	SkipGap(revision kv.Revision) kv.Revision
	FindEventGapEnd(revision kv.Revision) kv.Revision
	CheckGapEnd(cursor, gapEnd kv.Revision) error
}

// ErrNotLoaded makes a watch wait at its cursor until the next Hub.RetryScans.
var ErrNotLoaded = errors.New("the revision is not in memory")

// RetryScans continues the watches whose scan got ErrNotLoaded.
func (h *Hub) RetryScans() {
	h.retryCount.Add(1)
	for _, stream := range h.listStreams() {
		stream.mutex.Lock()
		for stream.unloaded.Len() > 0 {
			stream.unloaded.Front().Value.(*watch).moveTo(&stream.unscanned)
		}
		stream.scheduleCatchUp()
		stream.mutex.Unlock()
	}
}

// deferScan leaves the watch in its list if RetryScans has run during the scan.
func (s *Stream) deferScan(deferred scan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isScanCurrent(deferred) && deferred.retryCount == s.hub.retryCount.Load() {
		deferred.watch.moveTo(&s.unloaded)
	}
}
