package mvcc

import (
	"slices"
	"sort"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Jump raises the revision to revision without an event, and has no effect if it is not higher.
// The skipped revisions may have been assigned in a history that was lost, so they read as compacted.
// firstUncertain is that of replication.Gap. It does not reach back past the previous gap, which has its own.
func (s *Store) Jump(revision, firstUncertain kv.Revision) {
	w := s.beginWrite()
	defer s.writeMutex.Unlock()
	if revision > w.base {
		s.addGap(replication.Gap{From: w.base, To: revision, FirstUncertain: firstUncertain})
	}
}

// addGap publishes gap before its revision, so a reader that sees the revision also sees the gap.
func (s *Store) addGap(gap replication.Gap) {
	s.gaps.Store(new(append(slices.Clip(s.GetGaps(0)), gap)))
	s.revision.Store(int64(gap.To))
}

// GetGaps returns, in order, the gaps that end after revision and after the history floor.
func (s *Store) GetGaps(revision kv.Revision) []replication.Gap {
	gaps := *s.gaps.Load()
	first := sort.Search(len(gaps), func(index int) bool { return gaps[index].To > revision })
	if first == len(gaps) {
		return nil
	}
	return gaps[first:]
}

// SkipGap returns the end of the gap that revision is inside, or else revision.
func (s *Store) SkipGap(revision kv.Revision) kv.Revision {
	if gaps := s.GetGaps(revision); len(gaps) > 0 && gaps[0].From < revision {
		return gaps[0].To
	}
	return revision
}

// checkRevision returns kv.CodeCompacted if revision is inside a gap, or is uncertain.
func (s *Store) checkRevision(revision kv.Revision) error {
	if end := s.SkipGap(revision); end != revision {
		return newGapError(revision, end)
	}
	return s.CheckCertain(revision)
}

// CheckCertain returns kv.CodeCompacted if a lost history may have had another state at revision, which a client names.
// The events of that revision are still delivered to a watch that starts earlier.
func (s *Store) CheckCertain(revision kv.Revision) error {
	if end := s.FindUncertainGapEnd(revision); end != 0 {
		return newGapError(revision, end)
	}
	return nil
}

// FindUncertainGapEnd returns the end of the gap after revision if revision is uncertain, or else 0.
func (s *Store) FindUncertainGapEnd(revision kv.Revision) kv.Revision {
	gaps := s.GetGaps(revision - 1)
	if len(gaps) > 0 && gaps[0].FirstUncertain != 0 && gaps[0].FirstUncertain <= revision && revision <= gaps[0].From {
		return gaps[0].To
	}
	return 0
}

// checkCursor returns kv.CodeCompacted if a reader that has every event up to cursor got them from
// a lost history. The cursor just before a gap's end is valid: it is that of a watch that starts there.
func (s *Store) checkCursor(cursor kv.Revision) error {
	if end := s.SkipGap(cursor); end > cursor+1 {
		return newGapError(cursor+1, end)
	}
	return nil
}

func newGapError(revision, end kv.Revision) error {
	err := kv.NewError(kv.CodeCompacted, "revision %d is not in this history: the cluster restarted and continued at revision %d", revision, end)
	err.CompactRevision = end
	return err
}
