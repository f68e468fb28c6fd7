package watch

import (
	"bytes"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

const (
	// MaxWatchesPerStream is the most watches that a Stream holds at once.
	MaxWatchesPerStream = kv.MaxWatchesPerClient
	// MaxWatchesPerNode is the number of watches at which a Hub refuses new ones. A watch counts
	// once more for each bytesPerWatch in its keys, which bounds their memory too.
	MaxWatchesPerNode = 2_000_000
	bytesPerWatch     = 1 << 10
	// A Hub exceeds its limit by up to 1/reserveDivisor for watches that another node or a gateway has accepted.
	reserveDivisor = 2
	// maxUnpolledEnds bounds the refusals that wait for Poll.
	maxUnpolledEnds = 2 * MaxWatchesPerStream
	// watchesPerLock is how many watches are added or removed before the dispatcher may run.
	watchesPerLock = 128
)

// Attach adds watches, and copies their keys. One that is refused appears in Ended; a
// duplicate ID leaves the first watch running. Attach returns an error only if 200,000 ends
// are waiting for Poll: the remaining requests get no answer, so close the session.
func (s *Stream) Attach(requests []kv.WatchRequest) error {
	var err error
	for chunk := range slices.Chunk(requests, watchesPerLock) {
		s.updateWatches(func() { err = s.attachWatches(chunk) })
		if err != nil {
			break
		}
	}
	return err
}

// Cancel removes watches and discards their queued events. It ignores unknown IDs.
func (s *Stream) Cancel(ids []kv.WatchID) {
	for chunk := range slices.Chunk(ids, watchesPerLock) {
		s.updateWatches(func() {
			for _, id := range chunk {
				if w := s.watches[id]; w != nil {
					s.removeWatch(w)
					s.dropOutput(w)
				}
			}
		})
	}
}

// Close cancels every watch. Later calls of Attach have no effect.
func (s *Stream) Close() {
	s.mutex.Lock()
	s.closed = true
	ids := make([]kv.WatchID, 0, len(s.watches))
	for id := range s.watches {
		ids = append(ids, id)
	}
	s.mutex.Unlock()
	s.Cancel(ids)
	s.buffer.Close()
}

// RemoveWatchLimit leaves only MaxWatchesPerNode, for a stream that carries the watches that a gateway has accepted
// from many clients. They may use the Hub's reserve. It must precede Attach.
func (s *Stream) RemoveWatchLimit() { s.maxWatchCount, s.isGateway = MaxWatchesPerNode, true }

// CheckWatchLimits returns the error with which a limit would now refuse a new watch of keys, or nil.
func (s *Stream) CheckWatchLimits(keys kv.KeyRange) (refusal *kv.Error) {
	s.updateWatches(func() { refusal = s.checkLimits(keys, false) })
	return refusal
}

// updateWatches calls update with the locks that the methods below need.
func (s *Stream) updateWatches(update func()) {
	s.hub.attachMutex.Lock()
	defer s.hub.attachMutex.Unlock()
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
}

func (s *Stream) attachWatches(requests []kv.WatchRequest) error {
	if s.closed {
		return nil
	}
	for _, request := range requests {
		if len(request.Keys.Key) == 0 {
			request.Keys.Key = []byte{0} // As in etcd, an empty key means the lowest key.
		}
		switch refusal := s.checkRequest(&request); {
		case refusal == nil:
			s.addWatch(&request)
		case len(s.ended) < maxUnpolledEnds:
			s.reportEnd(request.ID, refusal)
		default:
			return kv.NewError(kv.CodeLimitExceeded, "%d ended watches have not been received; the limit is %d",
				len(s.ended), maxUnpolledEnds)
		}
	}
	s.scheduleCatchUp()
	return nil
}

func (s *Stream) checkRequest(request *kv.WatchRequest) *kv.Error {
	keys, compaction := request.Keys, kv.Revision(s.hub.compaction.Load())
	switch {
	case s.watches[request.ID] != nil:
		return kv.NewError(kv.CodeInvalidRequest, "duplicate watch ID %d", request.ID)
	case !keys.IsSingleKey() && !keys.IsUnbounded() && bytes.Compare(keys.Key, keys.End) >= 0:
		return kv.NewError(kv.CodeInvalidRequest, "watch range [%.64q, %.64q) is empty", keys.Key, keys.End)
	case request.StartRevision < 1:
		return kv.NewError(kv.CodeInvalidRequest, "watch StartRevision is %d; it must be at least 1",
			request.StartRevision)
	case !request.Resume && request.StartRevision < compaction:
		return kv.NewCompactedError(request.StartRevision, s.hub.source.Load().store.SkipGap(compaction))
	}
	return s.checkLimits(keys, request.Resume || s.isGateway)
}

func (s *Stream) checkLimits(keys kv.KeyRange, canUseReserve bool) *kv.Error {
	maxWeight := s.hub.maxTotalWeight
	if canUseReserve {
		maxWeight += maxWeight / reserveDivisor
	}
	switch {
	case len(s.watches) >= s.maxWatchCount || len(s.ended) >= maxUnpolledEnds:
		return kv.NewError(kv.CodeLimitExceeded, "session has %d watches; the limit is %d", len(s.watches),
			s.maxWatchCount)
	case s.hub.totalWeight+GetWeight(keys) > maxWeight:
		return kv.NewError(kv.CodeLimitExceeded, "the node has reached its limit of %d watches", s.hub.maxTotalWeight)
	}
	return nil
}

// GetWeight returns how often a watch of keys counts toward MaxWatchesPerNode.
func GetWeight(keys kv.KeyRange) int { return 1 + (len(keys.Key)+len(keys.End))/bytesPerWatch }

func (s *Stream) addWatch(request *kv.WatchRequest) {
	h := s.hub
	h.watchCount++
	w := &watch{
		id:           request.ID,
		stream:       s,
		serial:       h.watchCount,
		withPrevious: request.WithPrevious,
		skipPuts:     request.SkipPuts,
		skipDeletes:  request.SkipDeletes,
		// Revision 1 has no events, and the lowest history lower bound is 1.
		cursor:      max(1, request.StartRevision-1),
		outputIndex: noOutput,
	}
	w.firstCursor, w.gapEnd = w.cursor, request.GapEnd
	w.maxRevisionBytes = h.maxRevisionBytes
	if request.MaxRevisionBytes > 0 {
		w.maxRevisionBytes = int(min(request.MaxRevisionBytes, int64(h.maxRevisionBytes)))
	}
	if len(s.watches) == 0 {
		s.watches = map[kv.WatchID]*watch{}
		h.streams[s] = struct{}{}
	}
	s.watches[w.id] = w
	h.index.add(w, request.Keys)
	h.totalWeight += GetWeight(w.group.keys)
	if w.cursor > h.source.Load().getDispatched() {
		h.waiting.Set(waitingWatch{w.cursor, w})
	} else {
		w.moveTo(&s.unscanned)
	}
}

func (s *Stream) removeWatch(w *watch) {
	s.hub.totalWeight -= GetWeight(w.group.keys)
	s.hub.index.remove(w)
	s.hub.waiting.Delete(waitingWatch{w.cursor, w})
	w.moveTo(nil)
	delete(s.suspended, w)
	delete(s.watches, w.id)
	if len(s.watches) == 0 {
		delete(s.hub.streams, s)
	}
}

func (s *Stream) reportEnd(id kv.WatchID, cause *kv.Error) {
	s.ended = append(s.ended, kv.WatchEnd{ID: id, Error: *cause})
	s.onReady()
}
