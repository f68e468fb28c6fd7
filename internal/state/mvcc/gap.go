package mvcc

import (
	"slices"
	"sort"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Bump raises the revision to revision without an event, and has no effect if it is not higher.
// The skipped revisions may have been assigned in a history that was lost, so they read as compacted.
// firstUncertain is that of replication.Gap. It does not reach back past the previous gap, which has its own.
func (s *Store) Bump(revision, firstUncertain kv.Revision) {
	w := s.beginWrite()
	defer s.writeMutex.Unlock()
	if revision > w.base {
		s.addGap(replication.Gap{From: w.base, To: revision, FirstUncertain: firstUncertain})
	}
}

// addGap publishes gap before its revision, so a reader that sees the revision also sees the gap.
func (s *Store) addGap(gap replication.Gap) {
	s.gaps.Store(new(append(slices.Clip(s.GetGaps(0)), gap)))
	s.announcedGap.Store(nil)
	s.revision.Store(int64(gap.To))
}

// GetGaps returns, in order, the gaps that end after revision and after the history lower bound.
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

// CountBackAcrossGaps returns revision if it is in no gap. Otherwise it returns the revision that is as
// far before the end of that gap if only assigned revisions are counted, which may be below 1.
func (s *Store) CountBackAcrossGaps(revision kv.Revision) kv.Revision {
	gaps := s.GetGaps(0)
	if s.SkipGap(revision) == revision {
		return revision
	}
	for _, gap := range slices.Backward(gaps[:len(gaps)-len(s.GetGaps(revision))+1]) {
		if revision < gap.To {
			revision -= gap.To - gap.From
		}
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
	return s.FindUncertainGap(revision).To
}

// FindUncertainGap returns the gap after revision if revision is uncertain, or else the zero Gap.
func (s *Store) FindUncertainGap(revision kv.Revision) replication.Gap {
	if gaps := s.GetGaps(revision - 1); len(gaps) > 0 && isUncertain(revision, &gaps[0]) {
		return gaps[0]
	}
	return replication.Gap{}
}

func isUncertain(revision kv.Revision, gap *replication.Gap) bool {
	return gap.FirstUncertain != 0 && gap.FirstUncertain <= revision && revision <= gap.From
}

// AnnounceGap records that the history which this store mirrors has gap, which the store has not reached.
// It affects reads and watches, but not Execute, whose replay must give the results that feature version 2 gave.
func (s *Store) AnnounceGap(gap replication.Gap) { s.announcedGap.Store(&gap) }

// GetAnnouncedGap returns the gap of AnnounceGap until the next revision bump, or nil.
func (s *Store) GetAnnouncedGap() *replication.Gap { return s.announcedGap.Load() }

// FindEventGapEnd is FindUncertainGapEnd, but includes an announced gap.
func (s *Store) FindEventGapEnd(revision kv.Revision) kv.Revision {
	if gap := s.announcedGap.Load(); gap != nil && isUncertain(revision, gap) {
		return gap.To
	}
	return s.FindUncertainGapEnd(revision)
}

// CheckGapEnd returns kv.CodeCompacted if the cursor that a watch or a read names is uncertain, unless gapEnd shows
// that it is of this history.
func (s *Store) CheckGapEnd(cursor, gapEnd kv.Revision) error {
	if end := s.FindEventGapEnd(cursor); end != 0 && end != gapEnd {
		return newGapError(cursor, end)
	}
	return nil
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
	err := kv.NewError(kv.CodeCompacted,
		"revision %d is not in this history: the cluster restarted and continued at revision %d", revision, end)
	err.CompactRevision = end
	return err
}
