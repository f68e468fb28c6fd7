package mvcc

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Loader builds a Store from an image: the keys at the history lower bound in key
// order, then the later revisions in order. After an error it must be discarded.
// It searches no index: Finish sorts the history by key. See journal/parallel-load.md.
type Loader struct {
	// RunSteps runs the work of Finish. By default it uses every processor.
	RunSteps StepRunner

	store         *Store
	base, history []*record
	// gaps holds the gaps that the store has not reached.
	gaps []replication.Gap
}

// NewLoader starts a Store whose history lower bound is lowerBound, or 1 if that is higher.
// gaps are those of its history, in order.
func NewLoader(lowerBound kv.Revision, gaps ...replication.Gap) *Loader {
	store := New()
	store.revision.Store(int64(max(1, lowerBound)))
	store.lowerBound.Store(int64(max(1, lowerBound)))
	return &Loader{RunSteps: runInParallel, store: store, gaps: gaps}
}

// AddPage takes over page. Base keys must increase across all calls, and revisions must be consecutive, apart from
// the gaps. continuesRevision lets the history start inside the last revision of the previous call.
func (l *Loader) AddPage(page *Page, continuesRevision bool) error {
	if len(page.base) > 0 {
		if len(l.history) > 0 {
			return fmt.Errorf("base key %.64q follows history", page.base[0].getKey())
		}
		if err := checkKeyOrder(l.base, page.base[0]); err != nil {
			return err
		}
		l.base = append(l.base, page.base...)
	}
	if page.skippedRevision != 0 && len(l.history) > 0 {
		return l.beginRevision(page.skippedRevision)
	}
	offset := firstPosition + logPosition(len(l.history)) - 1
	for index, r := range page.history {
		mayContinue := index > 0 || continuesRevision && len(l.history) > 0
		if !mayContinue || r.modRevision != l.store.GetRevision() {
			if err := l.beginRevision(r.modRevision); err != nil {
				return err
			}
		}
		r.position += offset
	}
	for _, filled := range page.slabs {
		if filled.lastPosition > 0 {
			filled.lastPosition += offset
		}
	}
	l.history = append(l.history, page.history...)
	l.store.allocator.unregistered = append(l.store.allocator.unregistered, page.slabs...)
	return nil
}

func (l *Loader) beginRevision(revision kv.Revision) error {
	l.passGaps()
	if expected := l.store.GetRevision() + 1; revision != expected {
		return fmt.Errorf("history has revision %d where revision %d is expected", revision, expected)
	}
	l.store.revision.Store(int64(revision))
	return nil
}

// Finish returns the Store. The Loader must not be used afterwards.
func (l *Loader) Finish() *Store {
	l.store.hasBase = len(l.base) > 0
	l.store.buildIndex(l.base, l.history, l.RunSteps)
	l.base, l.history = nil, nil
	l.passGaps()
	return l.store
}

// passGaps adds the gaps that the store's revision has reached. The lower bound may be inside one.
func (l *Loader) passGaps() {
	for ; len(l.gaps) > 0 && l.gaps[0].From <= l.store.GetRevision(); l.gaps = l.gaps[1:] {
		if l.gaps[0].To > l.store.GetRevision() {
			l.store.addGap(l.gaps[0])
		}
	}
}
