package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// loadedFanOut leaves room in loaded nodes, so that the first inserts do not split them all.
const loadedFanOut = maxFanOut * 7 / 8

// Loader builds a Store from an image: the keys at the history floor in key
// order, then the later revisions in order. After an error it must be discarded.
type Loader struct {
	store *Store
	// base holds the records of AddBase until the index is built.
	base    []*record
	indexed bool
	// gaps holds the gaps that the store has not reached.
	gaps []replication.Gap
}

// NewLoader starts a Store whose history floor is floor, or 1 if that is higher.
// gaps are those of its history, in order.
func NewLoader(floor kv.Revision, gaps ...replication.Gap) *Loader {
	store := New()
	store.revision.Store(int64(max(1, floor)))
	store.floor.Store(int64(max(1, floor)))
	return &Loader{store: store, gaps: gaps}
}

// AddBase copies keys as they were at the floor. Keys must increase across all calls.
func (l *Loader) AddBase(kvs []kv.KeyValue) error {
	floor := l.store.GetHistoryFloor()
	for i := range kvs {
		keyValue := &kvs[i]
		switch {
		case l.indexed:
			return fmt.Errorf("base key %.64q follows history", keyValue.Key)
		case len(l.base) > 0 && bytes.Compare(l.base[len(l.base)-1].getKey(), keyValue.Key) >= 0:
			return fmt.Errorf("base key %.64q is not after key %.64q", keyValue.Key, l.base[len(l.base)-1].getKey())
		case keyValue.ModRevision > floor:
			return fmt.Errorf("base key %.64q has revision %d, which is after the history floor %d", keyValue.Key, keyValue.ModRevision, floor)
		}
		if err := checkEvent(kv.EventPut, keyValue); err != nil {
			return err
		}
		r := l.store.allocator.newRecord(keyValue, 0)
		l.store.addLive(r)
		l.base = append(l.base, r)
	}
	return nil
}

// AddHistory copies events, whose revisions must be consecutive across all calls, apart from the gaps.
// It skips those at or below the floor.
func (l *Loader) AddHistory(events []kv.Event) error { return l.addEvents(events, false) }

// ContinueHistory is AddHistory for events that start inside the last revision of the previous call.
func (l *Loader) ContinueHistory(events []kv.Event) error { return l.addEvents(events, true) }

func (l *Loader) addEvents(events []kv.Event, continuesRevision bool) error {
	for len(events) > 0 {
		revision, count := events[0].KV.ModRevision, 0
		for ; count < len(events) && events[count].KV.ModRevision == revision; count++ {
			if err := checkEvent(events[count].Type, &events[count].KV); err != nil {
				return err
			}
		}
		if continuesRevision && l.indexed && revision == l.store.GetRevision() {
			// Nothing reads the store yet, so the revision may grow after it was published.
			(&write{store: l.store, base: revision - 1}).applyEvents(events[:count])
		} else if l.indexed || revision > l.store.GetHistoryFloor() {
			l.passGaps()
			if expected := l.store.GetRevision() + 1; revision != expected {
				return fmt.Errorf("history has revision %d where revision %d is expected", revision, expected)
			}
			l.buildIndex()
			l.store.Apply(events[:count])
		}
		events = events[count:]
	}
	return nil
}

// Finish returns the Store. The Loader must not be used afterwards.
func (l *Loader) Finish() *Store {
	l.buildIndex()
	l.passGaps()
	return l.store
}

// passGaps adds the gaps that the store's revision has reached. The floor may be inside one.
func (l *Loader) passGaps() {
	for ; len(l.gaps) > 0 && l.gaps[0].From <= l.store.GetRevision(); l.gaps = l.gaps[1:] {
		if l.gaps[0].To > l.store.GetRevision() {
			l.store.addGap(l.gaps[0])
		}
	}
}

func checkEvent(eventType kv.EventType, keyValue *kv.KeyValue) error {
	switch {
	case len(keyValue.Key) == 0:
		return fmt.Errorf("revision %d has an empty key", keyValue.ModRevision)
	case eventType > kv.EventDelete:
		return fmt.Errorf("key %.64q has unknown event type %d", keyValue.Key, eventType)
	case eventType == kv.EventPut && keyValue.Version < 0:
		return fmt.Errorf("key %.64q has negative version %d", keyValue.Key, keyValue.Version)
	}
	return nil
}

// buildIndex builds the tree from the leaves up, once.
func (l *Loader) buildIndex() {
	if l.indexed {
		return
	}
	var level []*node
	var lowerBounds [][]byte
	for records := range slices.Chunk(l.base, loadedFanOut) {
		level = append(level, new(node).spliceLeaf(0, 0, records...).summarize())
		lowerBounds = append(lowerBounds, records[0].getKey())
	}
	for len(level) > 1 {
		var parents []*node
		var parentBounds [][]byte
		for start := 0; start < len(level); start += loadedFanOut {
			end := min(start+loadedFanOut, len(level))
			parent := newInner(level[start:end], lowerBounds[start+1:end])
			parents = append(parents, parent.summarize())
			parentBounds = append(parentBounds, lowerBounds[start])
		}
		level, lowerBounds = parents, parentBounds
	}
	if len(level) == 1 {
		l.store.index.root.Store(level[0])
	}
	l.base, l.indexed = nil, true
}
