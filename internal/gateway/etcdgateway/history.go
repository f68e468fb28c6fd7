package etcdgateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxHistoryBytes bounds the events in memory, apart from the segments that still grow.
	maxHistoryBytes = 128 << 20
	// segmentsPerHistory and loadsPerHistory divide it into units of eviction, and of reading from the past.
	segmentsPerHistory = 32
	loadsPerHistory    = 4
	// minSegmentBytes is what a smaller segment counts, which bounds their number.
	minSegmentBytes = maxHistoryBytes / 1024
	// maxRangeLoadCount bounds the concurrent loads of single ranges. Further watches share a load of all keys.
	maxRangeLoadCount = 128
	// maxScanCount bounds the changes that one scan examines.
	maxScanCount = 1 << 16
)

// segment holds the changes of clients' keys in the revisions (after, last].
type segment struct {
	// keys is nil for all keys.
	keys        *kv.KeyRange
	after, last kv.Revision
	hasPrevious bool
	// changes only grows, so a copy of the slice needs no lock.
	changes []mvcc.Change
	size    int
	// skips holds the ends of each run of revisions that the upstream omitted, and that is long enough for a gap of v2.
	skips [][2]kv.Revision
	// isGrowing protects the segment from eviction, and promises revision last+1.
	isGrowing bool
	// useSerial is history.useCount at the last use.
	useSerial int64
}

// hasKeys reports whether the segment has every change of keys, which is nil for all keys.
func (s *segment) hasKeys(keys *kv.KeyRange) bool {
	return s.keys == nil || keys != nil && bytes.Equal(s.keys.Key, keys.Key) && bytes.Equal(s.keys.End, keys.End)
}

// mayBeInGap reports whether only the upstream can tell if a watch may continue after cursor.
func (s *segment) mayBeInGap(cursor kv.Revision) bool {
	return slices.ContainsFunc(s.skips, func(skip [2]kv.Revision) bool { return skip[0] < cursor && cursor < skip[1] })
}

// history is a watch.History that caches parts of the site's history. One watch of the primary appends the current
// revisions. A watch that needs others waits while they are loaded.
type history struct {
	upstream upstream
	hub      *watch.Hub
	maxBytes int
	// revision is the last that the current watch has appended.
	revision atomic.Int64
	// missSignals wakes the loader of each element of misses.
	missSignals [2]chan struct{}
	// rangeLoads holds the empty, growing segment of each range that waits for its load.
	rangeLoads chan *segment
	// withoutPrevious ends, under mutex, when the first watch needs the previous values. Until then none is loaded,
	// because each costs etcd a read. See journal/etcd-gateway-overload.md.
	withoutPrevious    context.Context
	endWithoutPrevious context.CancelFunc

	// advanceMutex orders the calls that advance the hub. It guards compaction, the last through this gateway.
	advanceMutex sync.Mutex
	compaction   kv.Revision

	mutex    sync.Mutex
	segments []*segment
	useCount int64
	// rangeLoadCount includes rangeLoads.
	rangeLoadCount int
	// firstRevision is the lowest that may still be loaded.
	firstRevision kv.Revision
	// misses holds the lowest and the highest cursor that a scan has not found since their last load began, or 0.
	misses [2]kv.Revision
}

func newHistory(source upstream) *history {
	h := &history{upstream: source, maxBytes: maxHistoryBytes, rangeLoads: make(chan *segment, maxRangeLoadCount)}
	h.hub, h.missSignals = watch.NewHub(h), [2]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}
	h.withoutPrevious, h.endWithoutPrevious = context.WithCancel(context.Background())
	return h
}

// requirePrevious makes every later scan return previous values.
func (h *history) requirePrevious() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.endWithoutPrevious()
}

func (h *history) needsPrevious() bool { return h.withoutPrevious.Err() != nil }

// GetRevision implements watch.History.
func (h *history) GetRevision() kv.Revision { return kv.Revision(h.revision.Load()) }

// SkipGap implements watch.History. A segment covers a gap of v2 like any revisions without events.
func (h *history) SkipGap(revision kv.Revision) kv.Revision { return revision }

// FindEventGapEnd implements watch.History.
func (h *history) FindEventGapEnd(kv.Revision) kv.Revision { return 0 }

// CheckGapEnd implements watch.History.
func (h *history) CheckGapEnd(_, _ kv.Revision) error { return nil }

// ScanChanges implements watch.History. A page ends with its segment.
func (h *history) ScanChanges(buffer []mvcc.Change, keys kv.KeyRange, after, through kv.Revision, maxBytes int,
) ([]mvcc.Change, kv.Revision, error) {
	if after >= through {
		return nil, after, nil
	}
	changes, last, err := h.useSegment(keys, after)
	if err != nil {
		return nil, after, err
	}
	through = min(through, last)
	size := 0
	for count, change := range changes {
		if change.GetRevision() > through {
			break
		}
		if keys.Contains(change.GetKey()) {
			buffer, size = append(buffer, change), size+change.GetSize(false)
		}
		if size >= maxBytes || count >= maxScanCount {
			through = change.GetRevision()
		}
	}
	return buffer, through, nil
}

// HasLargeRevision implements watch.History.
func (h *history) HasLargeRevision(keys kv.KeyRange, after, through kv.Revision) bool {
	changes, _, _ := h.useSegment(keys, after) // The scan that follows reports an error.
	return mvcc.SampleLargeRevision(len(changes), through, func(index int) (kv.Revision, bool) {
		return changes[index].GetRevision(), keys.Contains(changes[index].GetKey())
	})
}

// useSegment returns the changes of a segment from revision after+1 on, or else requests that revision.
func (h *history) useSegment(keys kv.KeyRange, after kv.Revision) (changes []mvcc.Change, last kv.Revision, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch found := h.findSegment(&keys, after); {
	case found == nil && after+1 < h.firstRevision:
		return nil, 0, kv.NewCompactedError(after+1, h.firstRevision)
	case found == nil && h.rangeLoadCount < maxRangeLoadCount && !isAllKeys(keys) && h.upstream.CanWatchRanges():
		h.rangeLoadCount++
		h.rangeLoads <- h.addSegment(new(keys), after)
	case found == nil:
		h.misses = [2]kv.Revision{min(cmp.Or(h.misses[0], after), after), max(h.misses[1], after)}
		wakeup.SendSignal(h.missSignals[0])
		wakeup.SendSignal(h.missSignals[1])
	case found.last > after:
		h.useCount++
		found.useSerial = h.useCount
		start := sort.Search(len(found.changes),
			func(index int) bool { return found.changes[index].GetRevision() > after })
		return found.changes[start:], found.last, nil
	}
	return nil, 0, watch.ErrNotLoaded
}

func isAllKeys(keys kv.KeyRange) bool { return keys.IsUnbounded() && string(keys.Key) == "\x00" }

// findSegment returns a segment that has revision after+1, or else one that promises it, or nil. It needs h.mutex.
func (h *history) findSegment(keys *kv.KeyRange, after kv.Revision) (promising *segment) {
	needsPrevious := h.needsPrevious()
	for _, candidate := range slices.Backward(h.segments) {
		switch {
		case needsPrevious && !candidate.hasPrevious:
		case after < candidate.after || after > candidate.last || !candidate.hasKeys(keys):
		case candidate.mayBeInGap(after):
		case after < candidate.last:
			return candidate
		case candidate.isGrowing:
			promising = candidate
		}
	}
	return promising
}

// addSegment returns an empty, growing segment. It evicts those that were used longest ago. It needs h.mutex.
func (h *history) addSegment(keys *kv.KeyRange, after kv.Revision) *segment {
	totalSize := 0
	slices.SortFunc(h.segments, func(a, b *segment) int { return cmp.Compare(b.useSerial, a.useSerial) })
	h.segments = slices.DeleteFunc(h.segments, func(candidate *segment) bool {
		totalSize += max(candidate.size, min(minSegmentBytes, h.maxBytes/segmentsPerHistory))
		return !candidate.isGrowing && (totalSize > h.maxBytes || candidate.last == candidate.after)
	})
	added := &segment{keys: keys, after: after, last: after, hasPrevious: h.needsPrevious(), isGrowing: true}
	h.segments = append(h.segments, added)
	return added
}

// closeSegment ends the growth of a segment. It needs h.mutex.
func (h *history) closeSegment(closed *segment) {
	h.useCount++
	closed.isGrowing, closed.useSerial = false, h.useCount
}

// appendRevisions continues the growing segment. It returns the one that grows next, and the size of revisions.
func (h *history) appendRevisions(growing *segment, revisions []protocol.Revision) (_ *segment, totalSize int) {
	for _, revision := range revisions {
		// Only this goroutine changes the segment, and a reader uses no element past the length that it has seen.
		changes, size := growing.changes, 0
		for _, event := range revision.Events {
			change := mvcc.NewChange(etcdapi.DecodeEvent(event))
			changes, size = append(changes, change), size+change.GetEventSize(true)
		}
		totalSize += size
		h.mutex.Lock()
		if kv.Revision(revision.Number)-growing.last >= replication.MinBumpLength {
			growing.skips = append(growing.skips, [2]kv.Revision{growing.last, kv.Revision(revision.Number)})
		}
		growing.changes, growing.last, growing.size = changes, kv.Revision(revision.Number), growing.size+size
		if growing.size >= h.maxBytes/segmentsPerHistory {
			h.closeSegment(growing)
			hasPrevious := growing.hasPrevious
			growing = h.addSegment(growing.keys, growing.last)
			growing.hasPrevious = hasPrevious
		}
		h.mutex.Unlock()
	}
	return growing, totalSize
}

// advanceRevision lets the hub deliver the revisions through last. followsSkip means that some may not be in memory.
func (h *history) advanceRevision(last kv.Revision, followsSkip bool) {
	h.advanceMutex.Lock()
	defer h.advanceMutex.Unlock()
	if followsSkip {
		// The hub's scan of all keys would start a load of them, for which each watch would then wait.
		h.hub.ReplaceStore(h)
	}
	h.revision.Store(int64(last))
	h.hub.Advance(last, h.compaction)
}

// recordCompaction refuses new watches before revision, as etcd does, even while those events are in memory.
func (h *history) recordCompaction(revision kv.Revision) {
	h.advanceMutex.Lock()
	defer h.advanceMutex.Unlock()
	h.compaction = max(h.compaction, revision)
	h.hub.Advance(h.GetRevision(), h.compaction)
}
